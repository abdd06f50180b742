# recover-forgets-what-saved-vm-reads

**Found** by a model that tested the site's procedures. After `recover`, `image delete` removed an image that a saved VM read.

**Cause.** Only etcd had the list of what a save reads, and a missing list passed for an empty one.

**Fix.** The array has a copy of each list, as notices, and `recover` reads them back. The copy is the last part of the save's detach, so it is repeated until it succeeds and holds up no restore.
`blockpool upgrade` copies the lists of 0.4.0's saves before it raises the floor.

| Option | Why not |
|---|---|
| Enter "unknown" for each head that is marked as saved | After a recovery one saved desktop would stop every delete and rollout of the site |
| Copy while the hook works out the save's name | That has 5 s, which a slow array misses when a whole site is saved |

**Test.** The script of this name, and `a_saved_vm_keeps_what_it_reads_through_a_recovery_with_or_without_a_disk_of_its_own`.

**Cost.** A few ops on the array for each save that reads something. A save that a host of 0.4.0 makes has no copy until the floor rises.
