# A cut copy of a linked clone's volume is taken for a whole disk (in part open)

**How it shows.** A copy that has been cut to the disk's size is adopted or imported, with zeros where the image should show. So was a copy that had been grown, once its image was gone.

**Cause.** Only the label tells such a file from a disk. Cutting removes it, and in a grown copy it was looked for only beyond the sizes of the cluster's images.

**Fix, for a copy that was grown by a hole.** The label is also looked for in the last block before the file's final hole.

**Test.** `linked_clones::nor_is_a_copy_that_has_been_grown_by_a_hole_once_its_image_is_gone`.

**Cost.** Adopting a file that ends in a hole takes up to about 40 seeks, and reads 1,000 bytes more. One test that counts those bytes has the new figure.

**Fix, for a cut copy and for one that was grown without a hole.** No check of the old format could tell: a blank disk with the same writes had the same bytes. So a new linked clone's volume has *marks*, which are labels in the last block of its first
16 KiB, 64 KiB, 256 KiB and so on (`array/src/label.rs`). The places don't depend on the file's size, and two lie in the usual gap before the first partition. The map doesn't list them, so no guest reads one.
Whatever took a linked volume's unwritten blocks for zeros now knows marks: the search for leftovers, the map that a reopen or a restore makes anew, and a restore's new volume.

**Tests.** `cut-linked-clone-is-taken`, which used to compare the copy with a blank disk's volume and now demands that this volume is taken, `nor_is_a_copy_that_has_been_cut_…` and `no_mark_is_ever_taken_for_a_block_of_the_disk`.
The checkers that read a linked volume directly take a mark in its own place for an unwritten block.

**Cost.** The format has changed. A linked clone of 10 GiB takes ten more small writes and 40 KiB, and an adoption as many reads of 1,000 bytes. That was not timed. An earlier version's `--volume-only` would take marks for data.
Zeros that were logged for a marked block and never drained are lost if a damaged redo log's writes can't be carried over, as other writes are then.

**What is left** (`known_issues/cut-clone-without-marks-is-taken`, which is expected to fail): a volume whose guest has written all those blocks, or that an earlier version made. Its cut copy has the same bytes as a blank disk's volume with the same writes,
so one of the two is judged wrongly. A mark that moves would be found only by reading the whole file at every adoption, and a mark in every unwritten block takes the space of a whole clone. A command can't be fenced, so it can't add marks to a volume in use.
