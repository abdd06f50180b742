# One old member of etcd gave a disk two owners

**How it showed.** One of three members came back with an old folder, beside one that had been cut off. The two elected a leader. A host on their side found a disk clean, took it over with
no seal and no fence, and served older data while the real owner went on acknowledging writes.

**Cause.** A process compared etcd only with the revisions that it had seen itself. This one had seen none that were lost.

**Fix** (R35). Each host writes a key of its own with each swap, and leaves that key's revision on the array before it acts on the swap. After each break in its talk with etcd, it compares etcd with what
all have left there. An etcd that lacks any of it loses its identity, so it is down for everyone, and `recover` saves the daemons' logs as after any loss.

| Option | Why not |
|---|---|
| A takeover compares its epoch with the redo log's | The redo log hears of an epoch seconds after its first write is acknowledged, and never of a new segment at the same epoch |
| One key for all hosts | A host on the wrong side that can't reach the array would raise it, and so cover up the others' notices |
| etcd's own revision | [It can be raised](bumped-etcd-loses-writes.md), and leases raise it on both sides |
| No swap counts until it is on the array | Writes would stop with the array, whenever a peer fails or a clean disk is opened |

A daemon that passed parting logs (R29) on wrote its key too, even before its first check, and so could cover up what its last run had posted. Those swaps now write no key: any host makes them again.

**Tests.** `regressions/without_etcd/etcd-member-old-in-partition`, and `recovery::old_etcd`, which also has a former owner whose successor is forgotten, the parting logs, and the false alarms that must not be.

**Cost.**

- A swap waits for a notice, a listing and a read of etcd: four round trips to the array, shared by all of a host's swaps at that moment. It waits 0.5 s at most. So a
  takeover can take a second longer on an overloaded array, and a writer whose peer has failed half of one. The storm model doesn't have this. [A move takes twice as long](handover-waits-for-notices.md).
- After a break, a host that the array doesn't answer begins no takeover, also none from itself in order to leave. All else that it asks of etcd waits up to 2 s, once.
- Each host lists one folder and reads a few keys every 10 s. Old notices go only once there are over 24, since a file that vanishes can fail a backup by `cp -a`.
- One member that forgets can end etcd's identity, although the others had everything. The cluster then needs `recover`.

**What is left.** Changes of which the array has no notice: it was down, full, or over 0.5 s late, or has gone back too. The host posts the notice as soon as it can, and refuses the old etcd itself as soon as it reaches it.
Until then another host believes that etcd. So does a former owner that gets no answer from the array.

No fix is possible while writes go on without the array. Take a clean disk that is written while the array is down, and then a power cut and a copy of etcd from before. No memory, no file and no key
differs from the case in which nothing was written, and there the disk must be served (P36). In a partition, a host on the far side is in the same position. `regressions/without_etcd/etcd-goes-back-while-array-is-down` shows it.
A notice on the host's own disk wouldn't do: another host may start first, and a clean disk is served without its last owner. So the write itself would have to wait for the array, against P45.
[Commands](failed-command-leaves-no-notice.md) now post each change as they make it.

Two etcds with one cluster id can also run side by side, as after `--force-new-cluster` on one member. The second side to change a record finds the first before it acts. The former owner's reads are [another matter](etcds-side-by-side.md).
