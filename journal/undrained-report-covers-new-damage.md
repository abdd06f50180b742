# A report of damage that was put right covered new damage until the next drain

**How it showed.** A drain told of an old copy of a redo log. That was put right, and the disk was served, but not drained. Later a still older copy turned up, and the first reopen went back to it, although no command had told of that one (R28).

**Found by** the author of [the fix that ends such a report with a drain](stale-report-covers-new-damage.md), as what it left.

**Cause.** The note in etcd had only the kind of damage and the disk's last reopen. Only a drain, a reopen or a removal ended it.

**Fix** (R28). A disk comes to be sound again in one of two ways, and each now ends the note.

- A takeover ends, on any host. The note has the epoch of the last one that did, so it no longer matches.
- Its owner finds the damage gone. A host that has told a command of damage looks at that disk four times a second, and deletes the note once it serves the disk without damage (`daemon/reported_damage.rs`).

The logged mark was not made part of the note. It moves while a guest writes beside a bad block, and doesn't move if nothing is written.

**Tests.** `regressions/operating/undrained-report-covers-new-damage` for a takeover, and `owners-report-covers-new-damage` for an owner that stays.

**Cost.** If a damaged disk changes its owner between the report and the reopen, the reopen reports it again and must be repeated. A host takes a snapshot of its status four times a second while it has such a disk.

**Limits.** Damage that gives way to other damage of its kind before any host has seen the disk sound counts as the same, as R28 says. So it does if the owner ends before it could reach etcd, and the next takeover finds new damage.
