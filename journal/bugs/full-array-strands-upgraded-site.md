# A full array stranded an upgraded site

**Found by** a model, as the tester `tools`.

**How it showed.** The upgrade locked 0.2.0 out and failed, and neither version could delete a disk.

**Cause.** It asked for room only for linked clones' blocks.

**Fix.** It also asks for bytes and inodes for each disk's folder and manifest, and for the clones' maps. It can't keep others from filling the array meanwhile.

**Test.** `upgrading::refusals::an_array_without_room_for_the_new_files_is_refused`, and the script [full-array-strands-upgraded-site](../../crates/lab/tests/regressions/proofs/full-array-strands-upgraded-site), which needs the programs of 0.2.0.

**Cost.** 256 KiB must be free for each disk.
