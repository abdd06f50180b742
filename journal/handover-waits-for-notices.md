# A move took four times as long as it did

**How it showed.** The check found it. In its `shutdown_beside_dead_host`, on an array of 20 ms and a very busy machine, guests that try another host after a second of silence were not served in 30 s. Each handover
ended just after its guest had gone on. Nothing was lost or wrong.

**Cause.** A move has two swaps, and since [the fix for an old etcd](etcd-member-old-in-partition.md) each waits for a notice and a listing on the array, for up to 0.5 s (R35).

| A move's first write, on the slow mount | 20 ms for each op | 50 ms |
|---|---|---|
| Without R35 | 0.17 s | 0.39 s |
| With it | 0.9 s | 1.4 s |
| With each folder of notices flushed only once | 0.7 s | 1.4 s |
| Now | | 0.8 s |

**Fix.** The notice and the listing took thirteen round trips, and now take four (`files/notices.rs`). The marker is not read again, since a notice in an ended cluster's folder harms nobody. The folder is opened while
the notice is made, and asked about while it is flushed. So a swap also gets its check within the 0.5 s on an array of up to about 100 ms, and no longer only below 40.

The first swap can't simply go without the wait: its seals carry the record to other hosts, which drop logs by what a record says, so it must not come from a second etcd.

**Test.** `regressions/clients/handover-waits-for-notices`. It demands four of five moves within a second. For a while it demanded only one within 0.9 s, since a starved machine can miss the limit by itself. That eased it, so it was restored. Without the fix none takes less than 1.3 s.

**Cost.** A move still takes twice as long as it did without R35. Later moves than the test's take longer: a tester measured on a very busy machine that from the seventh move on the quickest takes 0.87 s,
and 42 of 112 took a second or more, up to 1.6 s.
