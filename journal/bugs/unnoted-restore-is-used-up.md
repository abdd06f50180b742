# unnoted-restore-is-used-up

**Found** by a model, as the fixer of [interrupted-restore-is-used-up](interrupted-restore-is-used-up.md), whose page admitted it. A restore's hook can't read the array, or that takes over 20 s.
Its host then crashes between `started` and the guest's first write. The save is refused for good. The disk loses nothing.

**Cause.** `started` in libvirt/arrival.rs uses the save up without the note by which a later restore could tell that the disk is unwritten.

**Open.** The script of this name shows it. These were weighed, and none was built:

| Option | Why not |
|---|---|
| Fail the restore if there is no note | A disk whose folder can't be counted could never be restored, which loses the save with one fault and not two. A slow array would fail the restores after a site's reboot |
| Note the count at the save | libvirt waits for that hook too, and a save must succeed while etcd or the array is down |
| Have the owner mark its first write in the head | That is the missing fact. But it takes a new field in the head's name, and makes each restored guest's first write wait for etcd and the array |
