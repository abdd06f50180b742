# A deleted disk came back without its last writes

**How it showed.** `disk delete` was killed after its swap, and etcd was lost. `recover` brought the disk back without acknowledged writes, and said that every daemon had logged all.

**Cause.** Hosts dropped their logs as soon as they saw the tombstone, and the manifest was retired only after that.

**Fix.** The command tells the hosts only once the manifest is retired. A host that reads the tombstone by itself, while the claim stands and the manifest is there, first posts a notice for its cluster.
`recover` retires the manifests that those notices name, before it replaces the marker. So either the hosts still have the log and save it, or the disk stays deleted. A notice that comes late is in a folder that no later recovery reads.

**What failed.**

- *Daemons retire the manifest* (9905b61, undone in 232fe2b). They raced with the command, whose read of a manifest then failed with "Stale file handle". Now no daemon opens or removes one.
- *Only ordering the command's steps* was argued and not built. A mark before the swap outlives a delete that is refused, and a later `recover` would leave a live disk out.

**Tests.** `deleted-disk-comes-back`, and `a_disk_whose_writes_an_interrupted_delete_has_discarded_is_not_recovered`, in which the hosts have dropped the log. `interrupted_commands` has lost its exception.

**Cost.** For each deleted disk, each holder of its log reads one more key, looks the manifest up twice, and flushes the folder. After an interrupted delete, a host that can't write to the array keeps the log until the command is run again.
A notice is an empty file that is never removed. As after any delete that is cut short by the loss of etcd, the disk's files stay, and `recover` warns of its redo log.
