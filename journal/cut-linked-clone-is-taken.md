# A cut copy of a linked clone's volume is taken for a whole disk (in part open)

**How it shows.** A copy that has been cut to the disk's size is adopted or imported, with zeros where the image should show. So was a copy that had been grown, once its image was gone.

**Cause.** Only the label tells such a file from a disk. Cutting removes it, and in a grown copy it was looked for only beyond the sizes of the cluster's images.

**Fix, for a copy that was grown by a hole.** The label is also looked for in the last block before the file's final hole.

**Test.** `linked_clones::nor_is_a_copy_that_has_been_grown_by_a_hole_once_its_image_is_gone`.

**Cost.** Adopting a file that ends in a hole takes up to about 40 seeks, and reads 1,000 bytes more. One test that counts those bytes has the new figure.

**Fix, for a copy that was grown by zeros** (`Search` in `commands/formats.rs`). The file is read backwards, skipping holes, to its last block that is not all zeros, and the label is looked for there too. An adoption, an import
and a restore without a manifest all do so. A guest can write a label there, and that gets it no more than before: a refusal that `--as-is` overrides. A restore follows only a label with the volume's own identity.

**Test.** `linked_clones::nor_is_a_copy_that_has_been_grown_by_zeros_once_its_image_is_gone`, and those of `formats.rs`.

**Cost.** A file that ends in data costs one more block, and the two tests that count an adoption's bytes have the new figures. Otherwise all the zeros at its end are read, 4 MiB at a time: all of a blank LUN, or of a blank file
where holes don't show, as on NFS before 4.2. A blank loop device of 8 GiB took 9 and 14 s on a busy machine, and terabytes take hours. A terminal shows the progress, and after 5 s an adoption or an import says that `--as-is` skips the search.
It would override whatever that finds, since the label of an image in use is found by the image's size. So `upgrade` doesn't search, and `lun-trim-stalls-writes` now adopts its blank LUN of 768 GiB with that option.

**What is left.**

- *A cut copy* (`known_issues/cut-linked-clone-is-taken`, which is expected to fail). No check of the file can tell: the script makes a blank disk with the same write, and shows that its volume has the same bytes.
  One of the two must be taken and the other refused. Only another format would help, with marks in the blocks that the guest has not written. Those would have to move as it writes,
  and would do nothing for the volumes that exist.
- *A copy with other bytes than zeros after it,* as on a used LUN, once its image is gone (`known_issues/linked-clone-on-used-lun`, which is expected to fail). Finding its label would mean reading every volume whole at its adoption.
  That has not been tried.

**Why marks would not close it.** The guest may write any block. A mark at a few fixed places is gone once it has written those, and the cut copy is then a blank disk's volume again. A mark that moves is found only by reading
the whole file at every adoption. A mark in every unwritten block takes the space of a whole clone. And a reopen without the map, which takes every block that is not zeros for the guest's, would have to tell marks from data.

**Marks at fixed places were built, and taken out again.** A new linked clone's volume got a label in the last block of its first 16 KiB, 64 KiB, 256 KiB and so on. A cut copy was then refused, unless its guest had written all those blocks
or an earlier version had made it. But the disk's own blocks then hold bytes that nobody wrote. The audit, the check and the lab's scenarios each had to be taught to pass over them. And by reading there were new ways to a wrong answer:
an earlier version's `--volume-only` serves the marks, a reopen without the map drops a guest's block that looks like one, and zeros that were logged for a marked block can be lost with a damaged redo log.
