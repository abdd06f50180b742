# raw-disk-is-imported-decompressed

**Found** by a model, as tester newtools. A raw disk in vm.raw whose guest has written a gzip or xz stream to its start is imported as the content of that stream, with no word.

**Cause.** `unpack` in crates/blockpool/src/commands/unpack/mod.rs decompresses by the first bytes, and only then looks at the name. `gzip::Members` now allows zeros after the last member.

**Fix.** A file that ends in `.raw` and looks compressed is refused, with the advice to add `--as-is`. A fixed VHD in a file is told by its footer first, so it is never decompressed, but its content is still refused for looking compressed.
Under another name, or through a pipe, such a disk still can't be told from a padded stream.

**Cost.** A compressed file that ends in `.raw` must be renamed.

**Test.** The script of this name, and `a_stream_that_a_guest_has_compressed_is_not_taken_for_its_disk`.
