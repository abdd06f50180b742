# Damage to batches that no guest had waited for passed for a torn write

**How it showed.** A review of [the fix for durable flushes](last-batch-lost-silently.md) found it. A batch got its note only once it was applied, after 30 s or so. Until then,
damage that reached the chain's end and a power cut lost it without a word, where the cut alone may cost 10 s.

**Cause.** Only a note or a later header shows that a batch was flushed whole.

**Fix (R32).** The owner knows the age of the oldest logged write that no note vouches for (`destage/unvouched.rs`). From one interval on, a note goes beside the next batch.
At 1.6 intervals, which is 8 s, it goes alone. A new owner can't know that age, and vouches at once.

| Tried first | What came of it |
|---|---|
| The note's round takes the next batch along | Batches were cut early, and an array that had become slower got a write after 11.2 s |
| The note is paced | Its answer disturbed the pacer: 12.3 s on an array that jitters. There is at most one such note for each batch, so it now goes unpaced |
| Busy disks get the note too | In `blockpool-sim burst --seconds 20` the slowest writer got a third less, the longest write took 0.8 s and not none, and the p99 of reads rose from 11 to 28 ms. With `--memory-mib 8` and a killed host, Jain's index fell below 0.9 |

**Tests.** In `corners/damage.rs`: `damage_to_a_last_batch_that_no_guest_has_waited_for_is_reported`, `the_end_of_a_chain_is_never_lost_without_a_word_…` and `a_new_owner_vouches_for_what_it_finds_logged`.

**Cost.** Each batch of a quiet disk takes one more write, one more flush and up to two more reads for the checks of R34. So does a takeover that finds such a batch.

## A trickle counted as busy

**How it showed.** A disk that was being written with a backlog of 128 entries got no such note. A tester of the fix showed that little is enough for that: 512 KiB and then 10 KiB a second.

**Cause.** The disk's backlog says nothing of whether the array can spare a note.

**Fix (R32).** Such a disk does without only during a peak: for one interval after its host's buffers were so full that batches had to be cut early. A host that has just started assumes one.

| Busy disks go without their notes | Longest write in a tenfold burst of 20 s (bound 0.05 s) | Fairness in `a_killed_hosts_logs_do_not_stop_…`, seeds 5 and 8 (bound 0.9) |
|---|--:|--:|
| Always, as before | 0 s | 0.906 and 0.902 |
| Only with 128 entries unlogged | 1.5 s | 0.896 and 0.907 |
| Only while writers are slowed for the array | 2.2 s | 0.891 and 0.908 |
| Only without those that would go alone, also while writers are slowed | 3.7 s | 0.882 and 0.906 |
| For an interval after their own batch was cut early | 0.3 s | 0.903 and 0.898 |
| For an interval after their host's buffers were filling (chosen) | 0 s | 0.906 and 0.902 |

**Tests.** `damage_to_all_the_last_batches_of_a_busy_disk_is_reported`, which was expected to fail, and `a_peak_that_has_passed_…`.

**Cost.** Outside a peak a busy disk writes two notes every 5 to 8 s. In `hosts_on_long_and_noisy_paths_keep_up`, which has no fault, the oldest dirty block is 67.8 s old, and the bound has moved from 65 s to 70 s.

## During a peak

**How it showed.** The fix above left it: during a peak a busy disk gets no such notes, nor does any while writers are slowed for the array. Damage to all its last batches and a power cut lost up to 30 s without a word.

**Fix (R32).** Once a logged write has lacked its notes for 8.5 s, the daemon posts the logged marks of all such disks in one key of etcd's. A reopen puts that mark in the record, so a chain that ends before it is reported.

A swap of each disk's record would have been simpler. But each swap leaves a notice on the array (R35), so it costs more than the note that it saves, and 9,600 busy disks would fill etcd within the hour. The record's
mark also makes a reopen [give up all before a lost header](carried-writes-undo-a-drain.md). So the reopen leaves the posted mark out if the chain shows its damage anyway.

**Test.** `busy-disk-loses-batches-silently`.

**Cost.** Nothing for the array. A daemon takes its own status once a second. During a peak it writes up to 40 bytes for each such disk to etcd every 4 s, which would be 350 MB of history an hour for 9,600 disks; that was not measured.
A daemon that dies during a peak leaves its key behind, and a reopen reads the chains of its disks once more. A disk's status has one more field. The report is the one for an old copy of the redo log.

**Left.** The loss is still silent if etcd was down during the peak, or is lost with the power. `damage_to_all_the_last_batches_of_a_disk_that_fills_its_hosts_buffers_is_reported` has only the array and the record, and is expected to fail.
One file on the array for each host could take the key's place. An owner that has neither a lease nor etcd sends one note, and no other until that counts.
