# reopen-is-silent-without-own-record

**Found** by a model, as what the fix of [reopen-misses-last-flushes](reopen-misses-last-flushes.md) leaves. The array loses a durable flush in a power cut, etcd has not heard of it, and the owner comes back without its own note of it. The reopen says nothing of the loss.

**Cause.** The owner's own disk is the only other witness. A daemon goes on without it if it fails or takes over 1 s, and a host that is installed anew has lost it.

**Open.** The script of this name shows it. No fix can save the data, which the array has lost. Nor can a reopen always report it: take two runs in which the owner's disk stops just before the power cut. In one the guest then flushes and the array
loses that, and in the other it doesn't flush. They leave the same bytes on every disk, unless the flush waits for another witness. These were weighed, and none was built:

| Witness | Against |
|---|---|
| The own disk, however long it takes | That was the first fix, and it stalled guests ([slow-own-disk-stalls-durable-flush](slow-own-disk-stalls-durable-flush.md)) |
| etcd, while the own disk fails | One host's full disk would put each durable flush into etcd, and fill it for the whole site. It doesn't help a host that is installed anew |
| The peers' own disks | It adds their flush to each round trip, and the same loss then only takes more failed disks |

A daemon could tell etcd that it has not found its predecessor's file, so that the reopen says that it can't check. That leaves a disk which stops at the last moment, and was not tried.

**Later** it got [the safest behaviour that is possible](../limits-of-copies-and-witnesses.md).
