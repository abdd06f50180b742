# slow-delete-misses-later-reader

**Found** by a model that followed other testers' leads. A delete that was held up took a disk from a backup that had begun meanwhile, and from a VM that had been saved meanwhile.

**Cause.** The guard asked for saves and readers once, as the command began. Neither changes a head, so neither voided the permission.

**Fix.** The guard's answers expire after 0.3 s, and a delete asks again just before the last head, after the folder's reads and the fence. Resets and reverts ask for the saves again in the same way. A reader can still come while the rename itself is on its way. To rule that out, readers would have to be refused first, as they are for a withdrawn image, which needs a new stage in etcd.

**Test.** The script of this name.

**Cost.** A long command lists the saves, and a delete asks the hosts for their readers, up to three times a second. A member that is silent holds a delete up at each of those questions.
