# stopping-holders-wait-for-etcd

**Found** by a model, from an admission in the journal. While etcd was down, an owner and its peer both got SIGTERM. Both stayed, since a guest still ran, but its reads and writes waited until etcd was back. Nothing was lost.

**Cause,** inferred and not traced. Holders that stop without etcd seal the disk to save its log, and a sealed disk goes on only under a new head, which etcd must witness.

**Open.** No fix was built.

**Tried in 959864db, and taken back.** The owner did not seal while a stopping peer still mirrored, so the guest went on. But a guest that stays connected until the power goes then leaves a disk that needs a reopen,
against P43: lingering-hosts-need-reopen and open-connection-needs-reopen failed. A seal can't be undone without etcd, so one of the two must give way until a rescue can stand in for a log that may still grow.

**Tried again,** on a review's advice: `only_waits_for_etcd` asked whether the peer is silent or gone, and not whether it is failing. This script then passed, and the same two failed.
