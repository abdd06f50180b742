# The first three audits

This page is the record of the audits up to 2db79e1, as their authors left it. The third audit's tools were not kept.
[docs/audit.md](audits-of-the-redo-log.md) has the current audit.

Every promise that the README and the other documents make, and how it fared when checked from outside. There have been three
audits. The authors of the first two wrote the torture test and the lab's local clusters, and none of the daemon, its libraries or the
operator's commands. [The third](#the-third-audit-the-redo-log-the-index-and-the-file-back-end) is smaller, and is the only one of the
redo log and the index. [Its last run](#the-last-run) was on a95d84c.

The method is that of [guarantees.md](../docs/guarantees.md#the-tests-behind-them): real processes under load, faults, a record of
all that clients sent and got, and a checker that knows nothing of the design.

## The result

The second audit was of commit c255ba1. **In 2,328 faults no write was lost, no read was stale, no request failed, and the
cluster always recovered.** That commit fixes the one bug that the same audit had found in 07abbf4 (see the findings).

Each run was `blockpool-lab torture --seed S --seconds T` with the options below, on a virtual machine with 8 cores that up to
four runs shared. T was 540, but 600 for seed 2026, 200 for 3041 and 420 for 3042. N is 1 for an odd seed and 2 for an even one.
All seeds were new except 2026, the one that had failed.

| Options | Hosts | Seeds | Faults with N = 1 | With N = 2 |
|---|---|---|---:|---:|
| none | N + 4 | 3021 to 3024 | 407 | 406 |
| `--backend files` | N + 4 | 3031 to 3035, 2026 | 542 | 572 |
| `--crowd` | 15 | 3011, 3012 | 74 | 83 |
| `--crowd --backend files` | 15 | 3013, 3014 | 81 | 86 |
| `--crowd --hosts 36` | 36 | 3042 | | 49 |
| `--crowd --hosts 36 --backend files` | 36 | 3041 | 28 | |

The faults were 528 kills, 19 hung hosts that a fence agent ended, 270 orderly exits, 323 pauses of hosts, 564 cuts, 281
pauses or restarts of etcd or the array, and 343 scripted attacks on a former owner. Buffers were full in 240 episodes, and the
cluster was seen split into cells after 63 arrivals of extra members. Guests made 5,796 migrations, and the record has 43
million requests. Recovery took a median of 0.8 s after the faults ended, and at worst 5.6 s, in 914 episodes. Each of the
seven runs on the stand-in ended with the loss of N + 1 hosts, and in `waiting`.

| Promise | Checks | Broken |
|---|---:|---:|
| 1 | 96 million sectors read from the array | 0 |
| 2 | 173 million sectors read through hosts | 0 |
| 3 | 118 million sectors read from the array | 0 |
| 4 | 5,425 writes sent to a host with too few peers | 0 |
| 5 | 293 million sectors that nobody had written | 0 |

`run move` and `run backlog-crash` passed at full size, once on each commit, with such a machine to themselves:

| | 07abbf4, seed 2001 | c255ba1, seed 3001 |
|---|---|---|
| `backlog-crash`, N = 1: all of the dead owner's disks serve again, for each of two kills | 1.86 s, 1.73 s | 1.83 s, 1.66 s |
| The same with N = 2, from the kill of the successor | 1.62 s | 1.50 s |
| Copies restored, at worst | 2.01 s | 1.98 s |
| `move`: migrations in 56 s | 6,397 | 6,407 |
| The write that moves a disk: median, p99, worst | 8 ms, 10 ms, 264 ms | 8 ms, 11 ms, 28 ms |

The simulator passed the 1,000,000 seeds from 80,000,000 on (`blockpool-sim search`), with 184 million requests answered. That
was at 07abbf4; built at c255ba1, it is the same program byte for byte.

The one later fix, 264203d, lets a command wait out an election in etcd. There torture ran again for 150 s on each of six new seeds,
side by side on 16 cores: 7001 and 7002 with no options (65 and 50 faults), 7003 and 7004 with files (56, 63), 7005 with `--crowd`
and files (24), and 7006 with `--crowd` (24). **In those 282 faults no promise was broken**, and recovery took at worst 3.4 s.

Torture's earlier runs:

| The daemon of | Seeds | Runs | Faults | Outcome |
|---|---|---:|---:|---|
| 07abbf4 | 2012 to 2016, 2022 to 2026, 2033 to 2037, 2041 to 2044 | 19 | 2,827 | seed 2026 **failed** to recover, through a bug. No other promise was broken |
| 22448c2 | 27 from 1011 to 1067 | 27 | 3,716 | passed |
| 165e26c, the first audit | 201 to 209 | 9 | 538 | seed 203 **failed** to recover, through an error in the test, and passed once that was corrected |

## Checked against the record

The last column is the name under which a run counts the checks.

| Promise | Made in | How | Counted as |
|---|---|---|---|
| 1. An acknowledged write survives N crashes and reaches the array | README | Kills with N = 1 and 2, also of a disk's holders together, during takeovers and with buffers full. Every disk is read back through a host and from the array | `writes_survive` |
| 2. A read returns the latest write, also after a move | README | Every sector is linearizable over all hosts. Former owners are read while cut off and after a pause | `reads_are_latest` |
| 3. The array never goes back | README | The array is read all through the run. An old owner's write is held up in the network until its successor has flushed | `array_never_goes_back` |
| 4. No unsafe acknowledgement | README | A host is left with N - 1 others, by cuts and by pauses | `no_unsafe_acknowledgement` |
| 5. Losing clean data costs only speed | README | Disks twice the size of the pool; images read through every fault; all read again on empty hosts | `clean_data_is_expendable` |
| A drain covers all that was acknowledged before it | guarantees | Drains run during faults, and bound what the array may show from then on, through its crashes too | `writes_survive` |
| After a drain the volume is the disk | README | Compared byte for byte, after the array is crashed the moment the drain returns | `writes_survive` |
| In write-through mode the array is current, and a loss of all copies loses nothing | operations | Switched on and off during faults. One such disk shares the deliberate loss | `writes_survive` |
| An unanswered write never lands after the restarted VM's first write | guarantees | Guests crash or are abandoned with writes open; a write is left in a paused host | `no_ghost_writes` |
| Flush, FUA, trim, write-zeroes, parts of blocks, requests up to 32 MiB | design | Part of every guest's load | `reads_are_latest` |
| Writes wait, and faults cause no I/O errors | guarantees | No request may be answered with an error | `no_io_errors` |
| Live migration needs no command | README | Guests move as QEMU does, and back. See the findings | `reads_are_latest` |
| Disks are taken over, and copies restored, with no client and without the dead host | design | The dead stay down until the listing shows every copy; some guests are powered off meanwhile | `recovers` |
| A host that comes back empty answers nothing from before | design | It is restarted at once, while its disks are being recovered | `reads_are_latest` |
| Pauses, cuts and restarts of etcd or the array cost only time | guarantees | Up to three at once, on top of N crashes | all of the above |
| After SIGTERM or `evacuate`, nothing depends on the host | operations | Neither counts against N. All hosts are also terminated at once, under load | `leaves_cleanly` |
| Disks in use work while etcd is down | operations | Every guest must read and write after etcd has been dead for longer than any lease | `works_without_etcd` |
| Cached reads, and writes, go on while the array is down | operations | With the array paused | `works_without_array` |
| Beyond N, a disk waits and never serves older data; other disks go on | README | Its owner and all its peers are killed. No read, write or drain may succeed, before or after they restart | `waits_after_loss` |
| After a reopen, no block is older than the last drain. [R18 promises more](#promises) | guarantees | Read back after that loss | `reads_are_latest` |
| After stopping the VMs and draining, the site can be switched off | operations | Every process is killed at once, and everything read again | `reads_are_latest` |
| A reused name inherits nothing; a released volume is plain, and can be adopted again | operations | Between faults. The released volume is changed behind blockpool's back | `reads_are_latest` |
| With files and no fence agent, recovery follows `fence --powered-off` | operations | `--backend files` | `recovers` |
| With a fence agent, a hung host's disks recover unattended | operations | `--crowd --backend files`: an owner is paused, and only the agent, a script, may end it | `recovers` |
| Sharing never gives a clone another block, or the image's after it has written its own | README | `--crowd`: for each episode a new image under the old name, and clones that read it in one order, write the same content, and overwrite it here and there | `reads_are_latest`, `clean_data_is_expendable` |
| etcd's leases may be late or wrong | guarantees | `--crowd`: etcd stalls for 3 to 7 s just before other faults, and a host is cut off from it for longer than its reprieve | all of the above |
| Cells split and merge by themselves | operations | `--crowd`: 128 members with no daemon come and go all through the faults | all of the above |
| `host.memory` plus 48 MiB bounds the daemon | operations | Each host's peak RSS, after every episode and before every kill | `memory_is_bounded` |
| Copies lie in different failure domains | operations | The listing, before the first fault only | `copies_span_domains` |
| Nothing that a fault brings about ends a daemon | guarantees | No host may end by itself | `hosts_do_not_crash` |

## Checked by hand

Once, at c255ba1 and so before the redo log, with `qemu-io` on four idle hosts.

| Promise | What happened |
|---|---|
| The README's lab, write, read through another host, `status` and `drain` | They work |
| With fewer than N + 1 hosts, reads go on, dirty data is destaged, and writes wait | So it was, with three of the four killed |
| If the site loses power, disks that were not clean wait, until `disk reopen --all` | With all hosts killed and all restarted, the dirty disk waited and then held its last drain. The clean one was served |

## Not checked here

These rest on tests by the code's own authors, or on nothing but reasoning. `e2e` is `crates/lab/tests/end_to_end`.

| Promise | What stands behind it |
|---|---|
| Clocks may differ in rate by a tenth | The simulator. All of a lab's processes share one clock |
| An array's read error reaches the guest | The simulator, and the pool's tests. Torture on the mount allows such an error, but doesn't require it |
| Copies span failure domains after faults, or within a cell | Torture looks only before the first fault and the first split |
| With files, a hung host's disks are not served *before* the agent has succeeded, and no healthy host is powered off | e2e `file_back_end.rs`. At the time of these audits torture's agent refused all hosts but the hung one; [it now ends any](slow-mount.md). No real BMC, SAN or LUN has been tried, and NFS only by hand |
| A restored etcd is not believed | e2e `restoring_etcd.rs`, with no other fault |
| Real guests migrate, and outlive a restart of their daemon or every host's in turn | e2e `virtual_machines` and `outages.rs` |
| One client may use several connections; offsets need not be whole sectors | e2e `nbd_features.rs` and `clients.rs`, with no faults |
| Strangers get nothing, and bad input disturbs nothing else | e2e `security.rs` and `bad_input.rs`, and the fuzz targets |
| No guest can reach a block by its fingerprint | Reasoning: no NBD request carries one |
| A slow host, or one without the array, is passed by within seconds; a hung volume holds up no other disk | `isolation.rs` and `hung_volumes.rs` of the log, and `laggards.rs` of the pool. The third audit had such faults, but didn't time them |
| A removed, replaced or shrunk volume is noticed (R19); an interrupted delete leaves each disk whole or gone (R22) | e2e `identity.rs` and `deleting.rs`, and [the attack](#the-attack-on-the-file-back-end-and-the-commands), with no load |
| What a fault costs in time, and every other figure | The benchmarks in [results.md](results.md). Torture only demands recovery within 90 s |

Torture's hosts are 5 to 36 processes on one machine, with 16 or 48 MiB each. Its network loses packets or delivers them, and adds no
delay of its own. A cut takes all three lanes between two hosts, never one alone. A kill closes the process's connections, which
a power cut would not; only a kill behind a cut looks like one. There are never more than two cells. With files the volumes are
read only after drains, and not all the time. The test suite runs no `--crowd`.

## Findings

The second audit found one bug. With files, `fence HOST --powered-off` could report success and leave the host's disks waiting
(seed 2026). It took a host that had died less than a lease ago, and an earlier run of it whose session was still recorded: the
command fenced that run, and passed over the last one, which was still a member. No data was at risk, and giving the command
again would have ended the wait. It now refuses until the lease has lapsed (c255ba1). The test was not changed. A seed doesn't
repeat the timing, so the proof is the new test in `file_back_end.rs`, which the auditor saw fail without the fix and pass with it.

The first audit's findings:

| What | Outcome |
|---|---|
| With buffers full on a busy machine, destage fell to about 50 writes a second in all, on an array that could take 4,000. A write-through disk and a `disk release` made no progress in 90 s (seeds 30 and 31) | The pacer took every delay for its own. It now allows for noise and has a floor. Both seeds passed again, though on a machine that was less busy |
| With the file back end, a host of 48 MiB reached an RSS of 106 MiB (seed 40) | The allocator's arenas are now capped. The seed passed again |
| In 87 of 5,753 migrations with no fault, a connection was closed and the guest had to reconnect. R10 closes a destination if the source's first write comes after it connected | Safe, and not changed. The documents now say that migration needs `reconnect-delay` |
| The simulator's memory check had been loosened, to let a takeover exceed the limit by one disk's log | The check is strict again, and such a log is recovered in slices |
| Recovery has a long tail. In 478 episodes on earlier commits, all copies were back and all guests at work a median of 1.1 s after the faults ended, but three took 36, 53 and 73 s. Two of those were with N = 2 and full buffers, on an overloaded machine | A full log that kept moving was never destaged. That and three lesser causes are [fixed](recovery-tail.md). `move` has a p99 of 14 to 16 ms on a quiet machine |
| With files, while a disk waits for a fence, healthy hosts keep having their sessions fenced, and folders pile up in `.sessions`: 174 after three minutes (seed 203) | It cost no data, and is [fixed](fencing-files.md) |

Three failures were the test's own. One episode left fewer than N + 1 hosts and still demanded writes (seed 100). Another
counted a host as short of peers after one of its paused peers had been restarted (seed 107). Someone else reviewed both
corrections. In the third (seed 203), a killed host was restarted and then terminated as it started, so that nothing cleared
its last run. Its disks waited and named the command to give, as documented, and the test didn't give it. Now it does,
and that correction was reviewed too.

One real bug got past torture: `disk list` called a disk clean too early, so that a drain followed at once by a power cut
ended in `waiting`. An end-to-end test found it. Torture had waited for more than the guide tells an operator to, and no
longer does.

## The attack on the file back end and the commands

After R19, R20 and R22 were built, someone who wrote none of them attacked them as an operator might, on real processes. Each
defect below was reproduced first, and has a test. [The journal](operators-mistakes.md) has the choices.

| What was done | What happened | Now |
|---|---|---|
| etcd was restored from a backup taken during a `disk clone`, and the advised `disk delete` run | The finished disk's volume was deleted | The name is freed and the volume kept |
| The advised `fence --powered-off` ended the order of a host whose earlier writer still had a write in flight | Old data landed on newer | It ends only the order, and refuses while a writer answers |
| One host was started on an old copy of the array | `drain` succeeded, `status` was OK, and a read was stale | That host waits, and says why |
| `array init --take-over` on a bare mount point, then the mount came back | A clone's drained writes read as the image | The bitmap is written again in each session |
| A paused `disk delete` woke after the name was reused | It deleted the new disk | It keeps to the identity that it first found |
| A disk in a local folder was a link to a file on the lab's NFS-like mount, and the writer was killed | The session counted as fenced with a write in flight | Such a disk is not adopted |
| `disk release` of a half-deleted disk, or of a replaced file | It succeeded, and the name didn't hold the disk | It fails, and says where the content is |
| The writer was killed in a write | `status` was OK while `drain` hung, and the advised `evacuate` never ended | `status` and an alert name the disk, and `evacuate` says when to reboot |
| A command of 0.1.0 made a disk in an upgraded cluster | `status` and `disk list` failed for good | 0.1.0 can't connect |
| A paused host was forgotten, and woke | It served, but `status` left it out for good | It counts again |
| `disk delete` after empty folders were pruned | It succeeded, and left the file | It fails, and says what to do |

These did no harm: a LUN that was renumbered, made read-only or shrunk under dirty data; a paused writer; the metadata volume
removed; `release` and `forget` while a disk's holders were paused. With `.sessions` removed and then a daemon killed, the disk waits for
`blockpool fence`. Judged by reading only: a late discard of a bitmap's slot, whole or torn, fails the checksum and so marks every block
diverged; a cloned machine id matters only if the host's name is cloned too; R6's per-volume fence is safe, because a session's list of
unfinished volumes is taken after the session is closed, and can only shrink.

Still open:

- On a `soft` NFS mount, which the guide forbids, a disk moved while a timed-out write was still unsent. No wrong byte was seen. Such a mount has since been refused.
- A copy of the array that was made since the last daemon's start passes as the array, and running hosts don't notice one that starts on it.
- Not reproduced here: a delete that is killed while it races a create may leave an empty file under the name, which has to be removed by hand.
- If a writer dies in a write and its daemon is then restarted without a reboot, all of that daemon's disks wait for the reboot, and not just one.

**Changed tests.** Every test, check and planted bug that changed with that work was compared with its earlier form.

| Change | Verdict |
|---|---|
| Four checks of sessions were dropped: one shared try at a fence, a start before the mount, giving a session up during the search for earlier ones, and a host never powering itself off | Weaker. All four are back |
| Two checks that the metadata volume reads as zeros were dropped | Weaker. One test now checks both back ends |
| The list of rules that need a planted bug lacked R19 and R22 | Added |
| Adoption reads exactly 8,192 bytes, not 0; `image list` has one more field; overlays use the pinned name; a replaced volume is not reopened; the stand-in's folder keeps its marker | As strict, for behaviour that changed on purpose |
| The other tests of sessions were rewritten for the writer process. One asks again while the holder answers, and still accepts no silence | As strict |
| `OwnWritesOutstanding` now switches off two guards, since a pass has come to make the same check as a takeover | Finds the same harm. Neither guard is tested alone by it |
| The simulator excuses a failure only by the request's own read error, and finds a planted bug only by its harm | Stricter |
| Torture excuses a failed read while it makes that volume's mount fail | Excused only for that fault and a second after it, but through every host, even if only one host's mount fails |
| A connection beyond the write budget may hold 128 KiB, not 4 | Looser for one connection, on purpose. A new test holds the bound on all of them together |
| The crowd's fence agent may end any host, not only a chosen one | Stricter |

## The third audit: the redo log, the index and the file back end

Its author wrote none of blockpool, and used none of `torture`. A separate NBD client, recorder and checker, in Python, are kept
outside this repository. `blockpool-lab` only started and ended processes and broke mounts.

Three to six guests wrote sectors that name their disk, address and write. They trimmed, flushed, migrated, and gave silent hosts up with
writes open. Two disks were also read through every host at once, and all volumes were read on the array throughout. Hosts had 16 to 256 MiB.

### Promises

| Promise | Made in | Checked as |
|---|---|---|
| 1, 2 and 5. No acknowledged write is lost and no read is stale, with up to N crashes | README | Every sector read is the latest acknowledged write, or one that was open. Once seen, it stays |
| 3. The array never goes back | README | No sector of a volume is older than at an earlier look |
| 4. No unsafe acknowledgement | README | No write is both sent and answered while only N daemons run |
| An unanswered write never lands after the next VM's first write (R10) | guarantees | Its sectors are read after that write, and may not change to it later |
| A drain, and a write in write-through mode, are on the volume | guarantees | The volume is read afterwards, at times after a crash of the stand-in array |
| Faults cost time, and nothing else | guarantees | No error, unless the request had to read a volume that was made to fail. No daemon ends. Within 90 s of each episode all guests work and all copies are back |
| A node that comes back empty or old answers nothing from before | design | Hosts restart empty. A member of etcd comes back with an old folder, and is then replaced by an empty one |
| The fence agent spares hosts that answer, and a dead host needs no operator (R20) | guarantees | The agent really kills, and each of its runs is recorded |
| After all hosts are lost, a disk is as it was at some moment (R14 to R18) | guarantees | One moment must fit every sector, after `reopen` or after `adopt --apply-redo-log` with an empty etcd |
| That moment is no earlier than a drain, a durable flush, a FUA write or a write in write-through mode | guarantees | From the same record |
| It is at most 10 s old while the array keeps up, also beside a disk whose volume fails | guarantees | From the same record |
| A bad index costs only speed, and a changed image block is never served (R13) | design | With no other fault: indexes swapped, shifted, zeroed, scrambled, cut short and removed, each on cold hosts |
| A trim is a range | design | A terabyte trimmed, flushed, and brought back from the array alone |

### Runs

The faults were kills and pauses of whole hosts and of daemons alone, kills of writer processes, orderly exits, cuts, pauses and kills
of etcd and the array, the mount's faults on all of it or on one volume or redo log, and the loss of all hosts. Up to two were in force
at once. N was 1 or 2. Migrations and drains are not counted as faults. The builds were of the dev profile, on a busy machine.

| Commit | Back ends | Runs | Faults | Of those, all hosts lost | Requests answered |
|---|---|--:|--:|--:|--:|
| 6df43c3, before the redo log | stand-in, mount | 2 | 11 | 0 | 150,087 |
| 2f06b11 | stand-in, mount | 2 | 16 | 4 | 109,796 |
| cf97264 | files, mount | 3 | 45 | 7 | 346,997 |
| 283dfd8 | stand-in | 1 | 11 | 2 | 119,991 |
| 283dfd8 | Linux's NFS 4.2, emulated, with five times the time limits | 1 | 5 | 1 | 2,386 |
| 7007ec9 | stand-in, files, mount | 3 | 35 | 6 | 264,999 |
| 353de54 | stand-in, files, mount | 5 | 48 | 8 | 288,995 |
| f8e9563 | stand-in, files, mount | 6 | 54 | 10 | 382,280 |

**In these 225 faults no acknowledged write was lost within N crashes, and no read was stale.** All 213 disks that were brought back after a loss
of all hosts were in a state that they had had. Where the array kept up, the oldest of those states was 2.8 s old. The load often brings a
batch on early, so that says little about the timer.

The checker can fail. It noticed each of nine kinds of doctored record. On 6df43c3, which doesn't use redo logs, it found four of six
reopened disks in a state that they never had. The attack on the index fails on builds whose hosts don't check it.

Five runs failed through the audit's own mistakes. Two, which are not in the table, hung because its client didn't take replies while it
sent. One found no durable flush to doctor. One asked the stand-in array for more than 32 MiB at once, after its last drain. In the fifth, a write
of part of a block got `EIO` while its disk's redo log failed every request. The rest of that block could not be read, so the checker now allows
just that, and the same record then passed.

### What it found

| What was done | What happened at cf97264 | At 353de54 |
|---|---|---|
| A fully allocated disk was overwritten on ext4 with 24 MiB free | Its redo log took all the space and never gave back what was applied, so `drain` hung. Without a redo log it had needed none | The drain succeeds |
| One unapplied block in a ring was damaged, and the disk changed owner | Nothing more was applied. `drain` hung, a SIGTERM had not ended the owner after 180 s, `status` was OK, and `reopen` refused | `status` is critical, `drain` fails with the reason, and `reopen` gives the log up. For SIGTERM, see [the last run](#the-last-run) |
| A disk was overwritten on a full array | It could not be drained, where before the redo log it could | Still so, and [documented](../docs/power-cuts.md#space) |

### The last run

After the last fixes, a second auditor, who wrote none of blockpool either, ran the same checks once on **a95d84c**. The seeds and the
lists of faults were the first auditor's standard set, not new ones. The test suite ran on the machine meanwhile.
Two races in the writer process were fixed after that. The same script then passed on 1be520c and on b039b7a, once each, run by the author of those fixes.

| Back end | N | Seed | Faults | Of those, all hosts lost | Requests answered | Slowest recovery |
|---|--:|--:|--:|--:|--:|--:|
| stand-in | 1 | 101 | 12 | 2 | 45,928 | 0.6 s |
| files, with a fence agent | 2 | 102 | 9 | 1 | 46,198 | 16.9 s |
| mount, with a fence agent | 1 | 103 | 14 | 3 | 190,749 | 3.3 s |
| mount | 2 | 104 | 8 | 1 | 32,897 | 1.0 s |
| stand-in | 2 | 105 | 5 | 1 | 26,907 | 0.9 s |
| mount | 1 | 106 | 6 | 2 | 80,748 | 0.4 s |

**In these 54 faults and 423,427 requests no promise was broken.** All 57 disks that were brought back were in a state that they had had, and where
the array kept up it was at most 4.6 s old. The checker noticed all nine doctored records. The single attacks passed too: an odd size, a
nearly full array, a damaged block in a ring, and a bad index.

Three more things were tried by hand on that commit, with no load. None lost a write, except the damaged block that `reopen` gave up.

| What was done | What happened |
|---|---|
| SIGTERM to the owner of a disk with a damaged block in its ring | It handed the disk over, and ended in 1 s |
| SIGTERM to all three hosts, with such a disk | The owner and its peer were still running after 30 s, and `status` named the disk. The `reopen` that it advises had not returned after 20 s. Once the third host was started again, the disk was drained and both ended |
| 4 MiB were written to a sparse disk on a full ext4, and then 8 MiB were freed | **The drain stalls, and this is not fixed.** The ring held 4,148 KiB and the volume 4,064 of its 4,096, but the ring gave back nothing of what had been applied. `status` was critical. With 9 MiB, tried on 04d3c4e, the drain succeeds. See [space](../docs/power-cuts.md#space) |

### What it didn't check

- A power cut that loses unflushed data, except on the stand-in, from 7007ec9 on. Files and the mount keep all that was written.
- Torn writes, clocks, cells, more than five hosts, and memory limits. Whether any takeover went in slices is not known.
- On NFS: a fence agent, cuts, the 10 s, version 3, and any real load.
- A restore of etcd from a backup, snapshots on the array, and interrupted or racing commands.
- Boot traces, except that the loads ran with them. No target for speed.

### Changed tests

Every test, check and planted bug that changed from 224451c to f8e9563 was compared with its earlier form. Someone else, who also wrote
none of blockpool, did the same up to a95d84c, and checked the tests that were restored or replaced. The table shows where each ended.

| Change | Verdict |
|---|---|
| The simulator's two tests of equal shares give hosts 16 and 2 MiB, not 64 and 16. Their old loads are back in two more tests, where the slowest writer must get an equal share of the whole array | **Weaker.** The old loads have a fairness of 0.82 against the old limit of 0.9, and 0.70 against 0.95. The new check catches a starved writer, which the old one could miss, but not unequal shares: the slowest writers get 3 and 1.6 times what it asks. So shares are equal only once backlogs are full |
| Tests on a full array allocate the redo log first | **Weaker.** They no longer show that overwrites drain there, which is no longer true. A new test holds the new behaviour |
| In the NFS scene `the_export_fills_up`, the delete frees 9 MiB for a drain of 4, not 8 (2fcddea) | **Weaker.** The checks are the same, but the load was eased after it failed, and the old load was a fair one. It shows [a stall](#the-last-run) that is not fixed |
| Beside a copy that is beyond its peer's limit, all 1,500 writes must be answered. For a while it was 800 | As strict. The test has its old text again, and the system was fixed (e1f71b1) |
| Reading the next page must save a third of the time. For a while it was a fifth, under another load | Stricter. The old test has its old text again, the other load has the same limit, and the system was fixed (a8f7045) |
| Two tests of the pool ignore array reads beyond the blocks that they ask for | As strict for what must stay cached, which is what they are named for. They no longer bound the guesses: their old forms fail, with 32 and 128 blocks read |
| The pool's testbed gives a paused host its results from the array when it wakes, and doesn't drop them | A correction: a paused process does get them. The checks are the same. With the old testbed, the test of a paused host fails, since that host is not used again |
| The test of adoption without a copy adopts its image with `--no-index` | As strict for that option. By default an image is now read once, and a new test counts those bytes exactly |
| The new test of a patched guest read 23% from the array, against a limit of 15%. The guesses were then changed, and the guest also reads a file of 32 MiB (b4da229) | **Weaker** than its first form, with the same limit. It no longer shows that a boot of 2 MiB keeps to it |
| The rollout scenario's test also demands at most 15% from the array | Stricter. That figure now leaves out reads of indexes and traces before the start, as it did after |
| In the simulator, a failed read of a redo log excuses a request only if content that one of its blocks has had was once logged at that place (9b94521) | Much stricter than excusing every reader of the disk, as it first did. Still **a little looser** than for a volume: the content may be old, or another block's too |
| The simulator's check for N copies accepts a write that is flushed in the redo log | As strict. It counts only flushed blocks of a whole chain, and write-through must still be on the volume. It does trust the product's chain reader |
| `MarkBeforeDestage` counts as found when a disk is stuck, and bugs against fencing also by a bad redo log | The second is the same harm. The first is less specific than a lost write |
| `IgnoreMarks` and `DropSomeSegments` are no longer planted | The reasoning holds: the chain's end overrides every older version. The guards that drop older entries and erase a torn tail have no planted bug |
| `BareMountIsArray` swallows every write, not only the bitmap | Easier to find, so it shows less |
| The simulator's power cut leaves alone writes that were sent after it, and its operator asks again | Corrections of the checker. As strict |
| `backlog-crash` pauses the array to fill the buffers, since logging keeps up with its burst (5b6c369) | Still kills an owner whose buffers are full, but no longer while it is writing to a working array |
| `torture --slowdown` | As strict. It is 1 by default, and changes no check or time limit. A slowed run has less load and shows less |
| On real mounts, a host that the lab has killed whole comes back with a new boot id | As strict for the bytes, since late writes can only fail a run. `torture` no longer meets a dead writer without a reboot there |
| Exact counts of bytes and open files include the redo log; listings have new fields; unlogged bytes replace dirty bytes in one test; renames | As strict, for behaviour that changed on purpose |

## Can torture fail?

`scripts/torture-planted-bugs` runs torture on hosts with one of the simulator's planted bugs. Of the 43 that there were at the first audit,
40 were tried, each in one or two short runs, and **torture noticed 21 of those 40** by wrong data. It missed 15, and 4 runs got stuck,
which doesn't count. It noticed a missing fence and a missing read lease only once faults had been scripted for them.
[journal/torture.md](torture.md) names them all.

At 1d422ff six of the 21 were tried again, and were noticed again. `--crowd` noticed blocks swapped in deputies' answers, and in what is
fetched ahead. The journal also counts how often a crowd reaches each of the newer paths.
