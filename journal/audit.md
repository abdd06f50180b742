# An audit that anyone can repeat

**The problem.** The checker of [the third audit](earlier-audits.md) was kept outside the repository, so nobody could repeat it. This one is
in `audit/`, and [docs/audit.md](audits-of-the-redo-log.md) describes it. Only the chosen options were built, so the others have reasons and no figures.

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| What to build on | Python, on the programs' commands | More of torture | Shared code would share its blind spots. It needs no build, and takes any version's programs |
| The client | 100 lines on a socket | libnbd | It needs no package, and a connection can be abandoned with requests open |
| The order of writes | Rounds whose writes don't overlap, sent again until they are answered | A search for a linearization | Each sector's writes then have one known order, so "the disk at some moment" is an intersection of intervals. The price is that no write stays in doubt, except at a power cut |

## The first runs

These were on a build of about 6997261, two at a time on machines with 8 cores. Each back end ran with N = 1 and 2.

| Seeds | Seconds | Faults | Outcome |
|---|--:|--:|---|
| 101 to 106 | 150 | 175 | The stand-in passed. All four runs on files and the mount failed in `old_copy_under_running_hosts`. The first two on files had ended at once through a mistake in the driver, and were started again |
| 111 to 116, without that episode | 240 | 269 | Four passed. 115 found the clone's old bitmap, and 111 the writes that are lost with etcd in a handover |

`old_copy_under_running_hosts` fails on 2db79e1 too (seeds 203 and 204). The first two findings were then repeated with no load, in ten seconds each.
The clone's cause is that a takeover reads the bitmap once, and only the chain again while it waits.

On 22e37fd, seeds 141 to 146 passed 269 faults without the three episodes that had failed.

With 7f25211 and db7ff39 added to 046fc06, nine runs of ten passed. They had 70 losses of etcd while disks moved, and 23 old copies under running hosts.
In the tenth (seed 165), a disk waited for good after `old_copy`. Its takeover was due to read the chain again just as the files were put back, and it
succeeded as the hosts woke. So it may have read a part of each version, and then written to the redo log. That is a guess, and the run was not repeated.

## Where the audit was too weak

Each change made it stricter.

- **The clone's bitmap showed in one `old_copy` of nine.** Random writes soon touch every window of an 8 MiB clone, and then any bitmap is right. The
  written part now grows all through a run (242ebef), and four runs of four failed.
- **The handover showed once.** Guests now move twenty times as often in an episode of its own (242ebef). It then showed in two of eight episodes.
- **`NoLease` and `GhostsMayWrite` went unnoticed** in 75 s of random faults. Few cuts and pauses outlasted a guest's patience, and nobody read through a
  host that was cut off. `owner_cut_off` and `owner_paused` (24d96d1) noticed both at once.

## Judging a loosened oracle

Reading could not tell which of the simulator's exceptions for [going back](going-back.md) were needed, so each was switched off in turn, on the suite's 3,000 seeds.

| Without the exception for | Seeds that fail |
|---|--:|
| Any failed request while a ring is overwritten | 5 |
| Only those that can't need the ring | 0 |
| Too few copies | 0 |
| A drain from before the copy | 0 |
| The array's content | 6 |
| The exact state after a power cut, when there was no copy at the cut | 4 |
| The same, but dropping that demand once a later copy is put in place | 0 |

The three of those four that were replayed had each accepted a later copy of the whole array, which R25 allows to be older.

## Owners that nobody fences

The audit's guests used to wait out their patience at a dead host, which would have hidden a slow failover. They now leave a host that is known to be away, as under a VM
manager, and the time to each disk's first write comes from the record. [The results](audits-of-the-redo-log.md#serving-before-the-fence-5-january-2027) have no violation, but
five early runs failed, all by wrong guesses in the audit:

- `disk reopen` fails while a former owner is unfenced, and I took that for a refusal. It has reopened the disks, so a second run fails too, and nothing has drained them. That cost four runs. Two of them compared undrained volumes with their disks, and so reported promise 1 as broken. The guides now say to drain.
- I expected a killed host on plain files to be fenced by its lock. It isn't, so a write-through guest rightly waited (seed 902). The audit now expects every absent host on files to be unfenced, which checks more.

The simulator's exceptions for provisional batches were switched off in turn:

| Without the exception for | Seeds that fail |
|---|---|
| A write that a read has shown to be gone | 59 of 500 in `DoubtWithoutEtcd`, and none of the 3,000 failover seeds |
| The same, but only beyond the first acknowledged write of the guest's next life | None of 8,000, so it was narrowed to that |
| Damage to the newest note | 10 of 500 in `HandoverWithoutEtcd` |
| A note whose other slot was torn | None of 1,500 failover seeds |

After the last fix to the product, the audit ran again on all three back ends with N = 1 and 2, for 300 s each, with seeds 71 and 72. Its 161 faults broke no promise.
