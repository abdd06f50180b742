# A linked clone without its block map had no way out

This page also covers `linked-clone-has-no-way-out`.

**How it showed.** A drained linked clone lost both its notes, or one bit of its map. Its volume had all its guest's data, and reopen, restore, release and adopt all refused it.

**Cause.** Without the map, blocks that the guest has set to zeros become the image's again. The commands refused that, and offered nothing else.

**Fix.** `disk reopen --volume-only` and `disk restore --volume-only` lay the volume's blocks that are not zeros over the image, add whatever the redo log still lists, and say that
zeros may be lost (R18). Without the option, reopen still refuses, and names it. An old copy of the redo log can be set aside in the same way.

**Tests.** `a_linked_clone_that_does_without_its_block_map_loses_only_zeros_since_its_last_drain_and_says_so` and `a_linked_clone_that_sets_an_old_redo_log_aside_keeps_its_newer_volume`.
Two older tests asked that `--volume-only` be refused. They now ask that only of the commands without it.

**Cost.** None.

## It still lost its drained zeros

**How it showed.** In `clone-without-map-loses-zeros`, a guest sets blocks to zeros, the disk is drained, and both notes go bad. After `--volume-only` those blocks were the image's again.

**Cause.** The map had one copy. The volume has a hole where the guest has written zeros, just as where it has written nothing.

| Option | Why not |
|---|---|
| Zeros take space on the volume, and what is allocated counts as listed | Storage may allocate more than was written, or drop zeros, and NFS 3 reports no holes. The image's blocks would then read as zeros |
| Search the ring's old headers for zeros | It would help only until the ring comes round, and only if the file is there |
| Each drain copies the map to etcd | A map has no bound, and a full etcd stops every disk |
| Each drain copies the map to a file of its own | Every removal, restore and recovery must know that file. A volume that has gone back without it would read zeros for later writes |
| **Each drain copies the map into the volume's file, beyond the disk** | Chosen. The copy goes back, is backed up and is deleted with the blocks that it lists |

**Fix** (R24, `array/src/map_copy.rs`). `blockpool drain` writes the noted map to two slots behind the label, and repeats the label at the file's new end. `--volume-only` lists the copy's blocks too.
A reopen that goes back to an old redo log makes the map smaller, so the search for leftovers replaces the copy before it has any block of it erased.

**Tests.** That script, the first test above, which now demands the drained zeros, and `the_copy_of_a_block_map_forgets_the_blocks_that_a_reopen_gives_up`.

**Cost.** The format of a linked clone's file has changed: at its first drain it grows by about 28 KiB and 1/16,000 of the disk, mostly as a hole. A file without a copy is read as before.
A drain reads each linked clone's map and copy, and if they differ makes three flushed writes, or six for a busy disk. That was not timed. The command's machine must be able to write the volume.

**Limits.** Zeros since the last `blockpool drain` can still be lost, with the operator's consent. Hosts make no copy when they drain by themselves. A drain that can't write the copy, as on a full array, warns and succeeds.
The command can't be fenced, so it [claims its slots](older-drain-replaces-map-copy.md#if-two-slow-drains-are-killed). A file whose blocks go back while its end does not reads zeros in the blocks that were written in between.
