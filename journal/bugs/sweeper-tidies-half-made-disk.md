# A host tidied a half-adopted disk

**Found** by `interrupted_commands`, in one of two runs. An adoption was killed, and etcd was lost. The repeated adoption was then refused, since the volume "may belong to a disk that this cluster doesn't know".

**Cause.** The command gives etcd the disk's head before it writes the manifest. The sweeper goes by those heads, and fingerprinted the disk, which gave it a second head. Only a first head counts as never used.
The failed run kept no heads, so that it met this race is inferred from its times. The script shows the race at f518cb3a too.

**Fix.** The sweeper passes over a disk in its first epoch that has no name.

**Test.** The script `sweeper-tidies-half-made-disk`.

**Cost.** A look reads etcd's names as well, if a new disk needs upkeep.
