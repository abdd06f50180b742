# Bytes beyond a disk's end made its volume look old

**How it showed.** A disk's size was no multiple of 4 KiB, and its guest had written its last sector. The volume was then grown by bytes that were not zeros, as a LUN may be. The disk waited because its volume
"lacks a block that was flushed there", and the only way out, a reopen, lost acknowledged writes. On Btrfs the same followed a release, a `truncate` and an adoption.

**Found by** a tester of the operator's tools, with random commands under load.

**Cause.** Direct I/O reads whole blocks, and the part of the last block that lies beyond the disk was passed on as it came. It entered that block's fingerprint, while writes are cut to the disk's size.

**Fix** (`files/direct.rs`). A read gives zeros beyond the volume's size, as the stand-in array's always has.

**Tests.** `what_a_file_has_beyond_its_volumes_end_reads_as_zeros`, and the known issues' script `bytes-past-the-end-stop-disk`.

**Cost.** None.
