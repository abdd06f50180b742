# migration-seals-disk-that-peer-cant-log

**Found** by a model, as a tester. During a migration the owner loses its path, and then its peer does. Once the guest's buffers are full, even reads of blocks that it has just written hang until a path is back.
They went on before [lost-path-pins-vm-with-full-buffers](lost-path-pins-vm-with-full-buffers.md) was fixed. This breaks P45.

**Cause.** `next_resignation` takes any peer that is not failing for an heir, and `resign` probes only etcd. The owner seals itself, and nobody can write the rescue.

**Fix.** An owner with a writer resigns only once the array has answered one of its peers. Resigning for a migration has since been undone, so this now guards only a durable flush. A path that is lost between that answer and the rescue still leaves the disk waiting, as any holder's loss does while the array is down.

**Tests.** The script of this name, which failed before, and `a_migration_seals_no_owner_whose_peer_has_lost_its_path_too`.

**Cost.** One more request to the array for each resignation.
