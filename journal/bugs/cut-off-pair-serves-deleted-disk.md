# cut-off-pair-serves-deleted-disk

Found by a model, as tester core.

**How it showed.** When a disk's owner and peer are cut off together, `disk delete --force` succeeds, but they keep acknowledging its VM's writes and serve its data under the reused name.

**Cause.** A delete passed holders that were only silent, and those renewed each other's leases.

**Fix.** It refuses while the attachment's host is silent, and unless one holder answers or is known to have ended. See [who uses a disk](../who-uses-a-disk.md).

**Test.** [The script](../../crates/lab/tests/regressions/in_use/cut-off-pair-serves-deleted-disk).

**Cost.** A disk whose holders have all died is deleted only once one is back or reported off.
