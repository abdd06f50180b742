# A last host's batch gets no note if etcd stops meanwhile

**How it showed.** A disk's owner dies unfenced, and the only other host logs the inherited writes in a new ring. etcd stops, or that host loses it, during that batch. The batch is flushed, and the array is healthy.
A power cut 15 s later, or any time before etcd is back, loses those writes. Before [the flag was set later](last-hosts-flag-stops-disk.md) it lost nothing. The window is the batch, and so as long as the array is slow, hung or full.

**Found by** a tester of that fix, which brought it.

**Promise.** P35: a power cut loses at most 10 s while the array keeps up.

**Cause.** A new ring's batch is in no chain without its note, and the note needed the flag *fence first*, whose swap came only after the batch (`Owner::step_replication`). It used to come before, so that batch and note needed no more of etcd.
By reading, the same holds for a disk that outruns its batches.

**Fix.** That change is undone, so the flag is set before the batch again.

**Cost.** The bug that this brings back only makes a disk wait. To keep both, a host that has flushed the batch and can't reach etcd would have to post its log in a file, as a leaving host does.

**Test.** `regressions/without_etcd/last-batch-gets-no-note-without-etcd`.
