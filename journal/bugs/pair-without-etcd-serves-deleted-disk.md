# pair-without-etcd-serves-deleted-disk

**Found** by a model, as tester record. A disk was deleted while its owner and peer lacked only etcd. They went on serving it, also under its reused name, and acknowledged the old token's writes.

**Cause.** The delete went ahead because a holder answered. But it then told only members, and only to look, which needs etcd.

**Fix.** It hands the last head to each holder at its address. It frees the name only once one has confirmed that, or none answers any more.
A second run after an interruption no longer knows the holders, so it tells every host that answers.

**Test.** The script of this name.

**Cost.** One read of etcd for each holder of a disk that is deleted while it is open.
