# A linked clone without its block map had no way out

This page also covers `linked-clone-has-no-way-out`.

**How it showed.** A drained linked clone lost both its notes, or one bit of its map. Its volume had all its guest's data, and reopen, restore, release and adopt all refused it.

**Cause.** Without the map, blocks that the guest has set to zeros become the image's again. The commands refused that, and offered nothing else.

**Fix.** `disk reopen --volume-only` and `disk restore --volume-only` lay the volume's blocks that are not zeros over the image, add whatever the redo log still lists, and say that
zeros may be lost (R18). Without the option, reopen still refuses, and names it. An old copy of the redo log can be set aside in the same way.

**Tests.** `a_linked_clone_that_does_without_its_block_map_loses_only_zeros_and_says_so` and `a_linked_clone_that_sets_an_old_redo_log_aside_keeps_its_newer_volume`.
Two older tests asked that `--volume-only` be refused. They now ask that only of the commands without it.

**Cost.** None.

**What is left.** The map's records have one copy and one hash. So one bad bit there costs every block of zeros that they listed, with the operator's consent, and not just one block.
A second copy would change the format, and has not been tried. The known issue `clone-without-map-loses-zeros` shows the loss, with both notes gone. The volume then has a hole
where the guest has written zeros, just as where it has written nothing. So a fix needs a copy of the map outside the redo log, or zeros that take space on the volume.

**No reopen can mend it.** Take two linked clones of one image. One guest sets block 1 to zeros, the other block 2, and both are drained. Both volumes are one hole and a label. The records and the manifests
name no block but the witnesses, which later writes replace. So once the redo logs are gone, or their rings have come round, the two disks are the same but for their identities, and should read differently. Whatever a reopen does is wrong for one.

That covers every disk that exists. A new format could avoid it. These were weighed, and none was built:

| Option | Why not |
|---|---|
| Zeros take space on the volume, and what is allocated counts as listed | Storage may allocate more than was written, or drop zeros, and NFS 3 reports no holes. The image's blocks would then read as zeros |
| Search the ring's old headers for zeros | It would pass the test, and help only until the ring comes round, and only if the file is there |
| Each drain copies the map to etcd | A map has no bound, and a full etcd stops every disk |
| Each drain copies the map to a file of its own | The most promising. It is one more file for each clone, which every removal, restore and recovery must know. A volume that has gone back without that file would read zeros for later writes, unless the copy lists only zeros, which the owner doesn't track |
