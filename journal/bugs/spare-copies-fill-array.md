# spare-copies-fill-array

**Found** by a model, as a tester. One host loses its path, and its guests keep overwriting a few blocks. Their peers write a new spare copy every 7 s, and none is deleted.
For 16 MiB of disks the array soon holds 122 MiB, and other hosts' flushes hang. It stays full when the path is back. Before [lost-path-keeps-writes-unlogged](lost-path-keeps-writes-unlogged.md) was fixed it held 7 MiB. This breaks P29 and P37.

**Cause.** A copy that a later one has replaced stays, and `delete_unneeded` removes no spare copy of the present epoch. The copies take all room down to the reserve, so no batch fits.

**Fix.** The peer deletes the copies that a whole later one has replaced, and all of them once its mark has their writes. It first reads the head, since a reopen's base may be a copy.

**Tests.** The script of this name, which failed before, and `spare_copies_take_room_only_while_they_are_needed`.

**Cost.** A listing and a few deletes for each copy. The copies that are needed take up to about three times the log's size.

**The wrong guess** was that copies grow only with the log. A guest that overwrites its blocks has a short log, and gets a whole copy each time.
