# The audits of the redo log

This was docs/audit.md until 2a92fa1d, which is the last commit with `audit/`. [check/](../check/README.md) has [taken its place](checking-the-new-store.md).

The audit checks blockpool's promises from outside. Clients record all that they send and get back while parts of a real cluster
fail, and a checker judges that record. Its tools are in audit/. Their author wrote none of blockpool, and they share no
code with it or with torture: they use only the two programs' commands, NBD, the hosts' metrics, and the lab's folder.
The reader of block maps and the streams were added later, by a developer of the lab.

## Repeat it

```sh
make audit                                                  # each back end with N = 1 and 2, about 35 minutes
make audit DURATION=60 SEED=7 BACKENDS=mount REPLICAS=2
python3 audit --programs target/release --backend files --episodes old_copy --seconds 0
python3 audit --programs target/release --backend mount --hosts 6 --episodes unfenced_in_a_row --seconds 0
```

It needs root. Each run prints a table by promise, and exits with 1 if one is broken. It then keeps the record and the lab's logs, and
`python3 audit --check RECORD` judges that record again. The seed picks the faults and the requests, but not how the machine interleaves
them, so a failure is a bug even if the next run passes. A run needs about twelve minutes to play every episode. `make test` runs the checker's own tests and one short audit,
in which no owner stays unfenced.

## The promises

| Promise | Made in | What is checked |
|---|---|---|
| 1. An acknowledged write survives N crashes, and reaches the array | README | A volume has every write that was acknowledged before a drain began, and in write-through mode every write. The block map or the chain names its block. At the end the origin, overlaid by those blocks of the volume, is exactly the disk, though the array loses power as the drain returns. A write that a crash has lost shows under promise 2 |
| 2. A read returns the latest acknowledged write, also after a move | README | Each sector of each read. An open write may show, and must then stay. An abandoned write may not land on a later one |
| An earlier attachment writes nothing after `attach` has returned | promises | Guests write through the connections that they have left. No such write may succeed or be seen. EPERM is allowed only once a later attach has begun |
| 3. The array never goes back | README | Volumes are read all through the run. No sector may be older than at an earlier look, unless the array has lost power since |
| 4. No unsafe acknowledgement | README | While only N hosts can reach each other, they answer no write that was sent to them since |
| 5. Losing clean cached data costs only speed | README | The image is read through every fault. At the end all hosts lose their memory, and every disk is read again |
| Faults cost time, and nothing else | guarantees | No request of the current attachment fails, and no daemon ends by itself. Within 90 s of each episode every guest writes, and every disk has its copies |
| Beyond N, a disk never silently serves older data | guarantees | After a power cut and before the reopen, each disk is read and drained. It must give the latest data or nothing |
| A reopened disk is as it really was at some moment | guarantees | One moment must fit every sector, after a power cut with or without the loss of etcd |
| That moment is no older than a drain, a durable flush, a FUA write or a write in write-through mode | power cuts | From the same record |
| It is at most 10 s old while the array keeps up | power cuts | If there was no fault in the 12 s before the cut |
| Losing etcd loses no write while the daemons run | recovery | etcd is emptied under load. `recover` must succeed without `--abandon-hosts`, and every disk must have every acknowledged write |
| A snapshot of the array's folder is the disk as after a power cut | power cuts | Disks are restored from a copy that was made under load, and judged as reopened ones are |
| An old copy of the array is refused, and nothing is lost if it is put right | power cuts | The files are overwritten in place with a copy from before a drain. Each disk must give the latest data or nothing, and all of it once the files are back |
| A dead or hung owner's disks are served within seconds, with no fence | README, operations | Each takes a write within 20 s, and gets all its copies back, for three owners in a row. Only write-through disks are excused |
| Until the fence their volumes are left alone, and drains and reopens wait | guarantees | No volume shows a write that was first sent after its owner had gone. No drain succeeds, and no reopened disk is served |
| The listing names the unfenced host | operations | Each of its disks is `dirty`, with that host among its `unfenced` |
| blockpool never cuts a host's power | guarantees | Only that a paused or cut-off host is still running afterwards. No fence agent is set up |
| A released volume is the disk | README | After each late fence on files, a stream's disk is released, and its volume alone is judged as a read |

## The method

A lab has N + 3 hosts, or `--hosts`, with 16 MiB each, in network namespaces. Thirteen guests use an image, six clones of it and six blank disks, of
8 MiB each. Two disks have durable flush, and two are write-through. A guest sends up to eight requests at once: reads, writes, trims, zeroes and flushes,
from one sector to 1 MiB, aligned or not, some with FUA and some with the image's content. Every sector names the write that it came from. Guests
move between hosts, each time with `disk attach --force`, and read and write through the host that they have left. When a host doesn't answer they send the same requests
again, through it with the same token or through another, and leave the old connection open. Meanwhile an operator drains four of the disks, and a watcher reads the volumes and the block maps.

Two to four more guests are *streams*. Each fills a clone or a blank disk with runs of 256 KiB or more, most of which go to the volume directly, and new
streams replace those whose disks are full. A run fails unless the hosts count direct writes in every minute or two of it.

A volume may differ from its disk only in blocks that the map doesn't list and that no drained write has changed. There a linked clone's volume may
still be empty, and a reopened disk's may still hold a write that was lost. All else is judged as a plain volume. `audit/block_map.py` reads the
map from the redo log, and follows the chain through its four rings. It checks no hashes, since Python has no BLAKE3.

The faults come in *episodes* (`audit/episodes.py`), and the cluster must recover after each:

| Episode | What happens |
|---|---|
| `crashes` | Up to N holders of one disk lose power, or only their daemons are killed, among up to two faults of `delays` |
| `delays` | Up to three at once: a host is paused, cut off, cut off one way or from etcd; etcd or the array stalls or is killed; a mount hangs |
| `orderly_restart` | N + 1 hosts get SIGTERM and restart, one straight after the other |
| `too_few_peers` | N hosts are cut off from the others, and their guests send their open requests again |
| `owner_cut_off`, `owner_paused` | The busiest owner is away until its guests have left. While it is cut off, other clients read through it |
| `etcd_lost`, `etcd_lost_while_disks_move` | etcd is emptied under load, and `blockpool recover` follows |
| `power_cut`, `power_cut_and_etcd_lost` | Every host and etcd are killed, and the array loses what wasn't flushed. Plain files lose nothing |
| `snapshot` | The array's folder is copied while the hosts stand still, and `disk restore` follows. Not on the stand-in |
| `old_copy`, `old_copy_under_running_hosts` | The array goes back and is put right, while the guests are off. Not on the stand-in |
| `unfenced` | An owner loses power, is paused or is cut off, and nobody fences it. Guests restart elsewhere, and their disks move on. On the mount its writes are held back, and land before or with the fence. Then it wakes, reboots or is reported off, all disks are drained, and one is released |
| `unfenced_in_a_row` | The same for each successor in turn, while N + 1 hosts are left. With N + 5 hosts that makes four, and the fourth's disks may wait |
| `unfenced_and_…` | Before the fence come `delays`, a `snapshot`, `etcd_lost`, a `power_cut`, or `power_cut_and_etcd_lost`. After the last three, the absent hosts come back only once the disks have been reopened |

## Results

On 046fc06, each back end ran for 240 s with N = 1 and 2 (seeds 151 to 156), **without the two episodes that were known to fail** (below).
In those 271 faults and 2,588,931 answered requests, no promise was broken. The programs were of the dev profile.

| Promise | Checks |
|---|--:|
| 1 and 3 | 17,904 looks at volumes |
| 2 | 1,053,321 reads of disks |
| 4 | 385 writes to a host with too few peers |
| 5 | 277,905 reads, nearly all of the image |
| Recovery | 176 waits for the cluster to get back to work |
| No older data before a reopen | 300 disks |
| A real moment, no older than a drain or durable write | 444 disks |
| At most 10 s old | 132 disks |
| Losing etcd alone, with guests that stay on their hosts | 144 disks |
| Snapshots | 42 disks |
| An old copy, with the hosts off | 84 disks |

On 1e55ed9, with every episode, each back end ran for 150 s with N = 1 and 2 (seeds 701 to 706). No promise was broken.

### What it found

The first three have fixes, and **the fourth has only a fix for its likeliest cause.** With 7f25211 and db7ff39 added to 046fc06, all episodes ran (seeds 161 to 166 and
171 to 174, 283 faults). The second and third findings did not recur, and the fourth showed. [The journal](audit.md) has the runs.

| Episode | What happens |
|---|---|
| `old_copy` | A clone rightly waits on an old copy. When the files were put right it went on with the copy's bitmap, and served the image's blocks in the place of its own. Fixed in 87b93f2 |
| `old_copy_under_running_hosts` | The disk's last owner served the old data, even if the disk was clean, and `drain` then succeeded. Fixed for a drain and for a disk's first client (31c8f14). A guest that stays connected is not covered, by the fix or by this episode |
| `etcd_lost_while_disks_move` | If etcd was lost in the middle of a handover, nobody could log that disk's writes. `recover` refused although every daemon ran, and `--abandon-hosts` lost acknowledged writes. Fixed in 1aa63a2 |
| `old_copy`, once, on the mount with seed 165 | After the files were put right, one disk's takeover succeeded, and from its next move on **the disk waited for good,** as if its redo log were an old copy. No read was wrong. It was not reproduced. A takeover may have read the chain across the repair, so it now reads it once more (03ea22b) |

### Can it fail?

Besides those findings, `audit/test_checker.py` has a doctored record for each kind of violation. The audit was also run on hosts with
eleven of the simulator's planted bugs, once or twice each in short runs, on the stand-in with N = 1:

| Outcome | Bugs |
|---|---|
| Wrong data | `CommitWithoutPeers`, `FlushDoesNotWait`, `GhostsMayWrite`, `LoggedWithoutFlush`, `NoBitmap`, `NoFlush`, `NoLease`, `PoolMapsWrongAddress`, `ReopenIgnoresChain` |
| Only a disk that never recovered | `NoFence` |
| Not noticed | `LateBatches` |

Two bugs of R24 have been run since. `NoteKeepsOldMap`, on files, broke promises 1, 2 and 5. `ListedIsFresh`, on the mount, broke promise 2, and left a
reopened disk in a state that it never had.

## Changed tests

Every test that was changed or removed from 2db79e1 to 808ca27 was compared with its earlier form. So were the new fault tests that were
eased after they had failed.

| Change | Verdict |
|---|---|
| The simulator's going-back seeds excused every failed request while a ring was overwritten, didn't count copies meanwhile, and never demanded the exact state after a power cut | **Was weaker without need,** and is mended (3f87b5c). The narrower checks pass 20,000 seeds |
| The same seeds don't check the array's content while a copy is in place, and excuse requests that read an overwritten ring | Needed: 6 and 5 of 3,000 seeds fail otherwise. Reads that succeed are still checked |
| They skip the check of a drain that was asked for before the copy arrived | The reasoning holds, though 20,000 seeds pass without this exception |
| `a_chain_that_ends_before_a_known_mark_is_damaged` expects `Broken` for a missing batch that a note vouches for | As strict. It is still damage, and the case that the test is named for is unchanged |
| Counts of files and bytes are higher by the remembered names of images, and by one read of an index's header | As strict: they are still exact. Tests that use a name again now pass `--reuse-name` |
| `array_alone.rs` is gone, with `adopt --apply-redo-log` | As strict, in `recovery/` and `redo_logs/restoring.rs`, with one gap: no test restored a redo log whose last batch is torn. One has been added since |
| `restoring_etcd.rs` is gone, since a restored etcd is now refused | As strict, in `recovery/restored_etcd.rs`. Two of its four tests were of using such an etcd, and have no successor |
| Each planted bug must be found by three of the suite's own seeds, not by one in 100,000 | Stricter |
| The pool's tests of R13 demand that a changed block is refused only once its piece of the index is there | **Weaker,** as R13 itself was. [Since undone](changed-image-served.md) |
| The simulator no longer changes images behind blockpool's back | **Weaker,** more than R13 needs. [Since undone](changed-image-served.md) |
| Two tests of boot traces bound reads of the image and of its index separately, and warming has 6 s, not 3 | As strict, now that they also run without an index, at the old limits |
| The failure detector's tests allow more late rounds and stalls before a host is slow | Looser, as the rule now is, and still exact |
| The two tests that no host serves twice the mean are gone, with relays | **Weaker.** No test of the pool bounds the busiest host |
| The tests of the daemon's helper threads are gone, with those threads | As strict. Whole replies, ordered writes and dropped ghosts keep their tests |
| The stopped commands don't count notices, files that a command names as kept, or blocks that hosts have left unflushed | Sound |
| They flush the drafts in a volume's bin before they count unflushed blocks | **A little weaker** than need be: a draft may be a hard link to a file that is in use |
| They cut only the operator's mount during `recover`, and drain before they lose etcd | **Weaker.** A host that has lost both etcd and its mount can't log its writes. Mended with saved logs: every mount is cut again, and nothing is drained first |
| They let a clone come back without its unlogged writes, if its `delete` was killed and etcd was then lost | **Weaker,** by exactly that state. Such a disk is neither whole nor gone |

## Direct writes and linked clones (5 January 2027)

Somebody who wrote none of it reviewed all from 68e8248 to cbd57be. These promises are new, and the audit reaches only the first three:

| Promise | Checked by |
|---|---|
| A disk is its origin, the listed blocks of its volume, and the chain. A lost direct write is never served or restored | The audit |
| A linked clone is restored, reopened and recovered as any disk is, and refuses an old copy | The audit |
| A handover with a bookmark, or a restart of the ring, loses nothing | The audit's moves and drains, which count neither |
| The same holds for block maps that outgrow a note | By hand: 68 rounds of writes, trims, moves and kills on two disks of 128 MiB, then restore and release. An old redo log made a linked clone wait |
| A release leaves the whole disk, or changes nothing | By hand: after a cut with direct writes under way, after `recover`, and with an image that was cut short, removed, replaced or **changed** |
| `upgrade` can be repeated | By hand, on what 0.1.0 leaves: twice, and **after a release** |
| Overwrites that fit the reserve drain on a full array. Requests in flight are bounded | Only the project's own tests |

The audit ran for 150 s on cbd57be, on files with N = 1 and on the mount with N = 2 (seeds 801 and 802). With the fixes below it ran six episodes on the mount
with N = 1 (seed 803). In 41 faults, 520,754 answered requests and 29,642 directly written blocks, no promise was broken. The attacks by hand found three defects.
Each has a fix, and a test that fails without it:

- `disk release` filled a clone in from an image that had changed, although `image index` said so, and then removed the block map. It now checks the image.
- Zeros that a guest wrote over a lost direct write never reached a blank disk's volume. A backup of that volume was then older than the drain, and so was the disk if it lost its redo log.
- An upgrade that failed for one disk kept every bitmap. Once a released clone's tombstone had gone, the next run used its bitmap again, and served the image in the place of its writes.

Every test that was changed or removed was compared with its earlier form:

| Change | Verdict |
|---|---|
| `pacing.rs` asks for the old 0.9 and 0.95 only between hosts with equally many writers, and for a least share | Stricter than at 68e8248, but **not as strict as the index over all writers** that it replaces. It does forbid starving a few writers, which that index allowed. But unlike hosts may differ by any factor, even when both slow their writers, and the slowest writer could lose 40% or more before a test fails |
| The going-back seeds had stopped overwriting just the redo log during a reopen's takeover | **Weaker:** the fault was taken out after a seed had failed. Since this verdict the fault is back, and the takeover reads its notes once more (R25) |
| They don't ask that drained blocks are listed while a ring is overwritten | Asks of the volume what it did before. **For a linked clone that is less,** since an unlisted block is not the disk's |
| The simulator excuses a failed read of the image on disks that need filling, and their unlisted blocks | As R24 is. Other disks are judged as before, and each write that lands is now compared with the one before. Stricter |
| A damaged newest note must lose nothing, where it could be reported as damage | Stricter, in the unit test and on real processes |
| Torture's watcher | Unchanged, and still only on the stand-in, so it never sees a linked clone. The audit's watcher does. Drained disks are now read through the map, and whole ones also as before |
| `moves.rs` looks at a shrinking log every second, not every 100 ms, and a new test bounds the guest's stall at 1 s | Stricter: the log must now be short up to a second before the guest is done, as in 0.1.0 |
| `the_export_fills_up` frees 8 MiB again, and no test allocates a ring | Stricter |
| The full array's test of waiting writes 8 MiB, and asks for more than 1 MiB unlogged instead of an exact figure | A little weaker in that figure. What fits the reserve has new tests |
| The test of a direct write that a power cut keeps from being logged uses a new redo log, since the reserve took the batch | As strict about the lost write. Its disks no longer have an earlier drained block |
| Tests of adoption, of a volume alone and of a changed image use whole volumes where they had clones | As strict, and linked clones have tests of their own. A restore without a manifest now covers one of each |
| The tests of bitmaps, their slots and `--scan-against` are gone, with four planted bugs | Their code is gone. The block map has its own tests, a fuzzer and 26 planted bugs |
| The audit excuses unlisted blocks of a volume, if no drained write has changed them | As R24 is, with a doctored record for each way in which it can fail |
| The rest follow new signatures, or count one file less | As strict |

## Serving before the fence (5 January 2027)

Somebody who wrote none of R23 added the `unfenced` episodes. On e0aa6fe each back end played them with N = 1 and 2, among most of the others (seeds 902, 921 to 923, 925
and 926). The mount played four of them again on b612e8f (seed 931). **No promise was broken** in those 185 faults and 3,818,053 answered requests. The programs were release builds.
After the last fixes, on 16d8465, only two short runs followed: the mount with N = 1 and files with N = 2 (seeds 941 and 942, 13 faults). They broke none either.

| What | Checks |
|---|--:|
| Owners that went away and were not reported. The stand-in array fenced 17 of them by itself | 66 |
| Disks that took a write meanwhile: after 1.1 to 2.3 s at a run's median, and 4.5 s at most | 293 |
| Volumes, drains and reopens that had to wait | 452 |
| Looks at volumes, of which 5,431 found a chain with stretches | 24,322 |
| Reads of disks | 1,554,917 |
| Reopened disks, restored ones and released ones | 470, 118, 18 |

Five planted bugs were each run once, and each was noticed:

| Bug | How it showed |
|---|---|
| `ApplyBeforeFence` | Drains succeeded before the fence, and a volume lacked acknowledged writes of a write-through disk |
| `EarlierStretchesDropped` | Stale reads, and reopened disks in states that they never had |
| `ContestedRingKept` | Reads failed, and a disk never recovered |
| `ReopenWithoutFence` | Disks were served before the fence |
| `AlwaysFencesFirst` | Guests never got back to work |

Following the guide by hand found that a switch of a disk's settings takes effect although the command fails. So `write-through on` hung the guest, and it is now refused.
A `disk reopen` that fails for want of a fence has reopened the disks too, and can't be repeated. The guides now say both. Three smaller things remain:

- A `disk delete` that is refused can leave an idle disk `waiting` and `short of copies`, until a client opens it.
- `status` gives a time for a drain that can't happen. For a write-through disk whose writes wait for the fence, it also advises checking the array.
- The time left is taken from the rate since the last move. One write of 1 MiB just after a move made it four minutes.

The tests that were replaced up to 2a37c4b were compared with their earlier forms. The mends are in 328d22f.

| Change | Verdict |
|---|---|
| A disk that had to wait is now served, while a drain waits and its volume stays as it is | As strict, with the same waiting times |
| The test that a writer fences its sessions once its mount is back | **Could no longer fail** for that, since a served disk was its only proof. Mended |
| The NFS scenes with late writes | **Were weaker:** a third host wrote again over all that the late writes could have harmed. Mended |
| The simulator lets a provisional batch hold a write that a read has shown to be gone | Needed, and allowed by R18. It **was wider than need be,** and allowed that write beside any later one. Mended |
| It doesn't ask that a provisional batch outlives damage to the newest note | **Was weaker.** Provisional batches are no longer written, and both exceptions are gone |
| It doesn't ask that of a ring's only whole note either, if the other slot was torn | Sound, since that takes two faults |
| Its seeds on a shared mount no longer had to reach a fence agent | **Was weaker.** Mended, but a report is now asked of a tenth of the mixed seeds, where half had to cut a host's power |
| Two planted bugs of R23 count as found when a ring isn't freed | Weaker evidence: no seed has to show that they harm data |
| `pacing.rs` measures shares of the array's ops, and not of writes | **Not as strict as 0.1.0's.** A system passed in which the slowest writers lost half. New floors catch that one, but they are 0.8 and 0.73, where the limits were 0.9 and 0.95 |
| Its load with a killed host slows no writer any more | **Weaker.** The load with less memory that does has a floor of 0.89, where the limit was 0.9 |
| Torture's hang until a power-off has become absences, and its seeds draw other faults | Stricter, but racing commands and write-through rest during an absence |
| The tests of power-offs are gone | Their code is gone. No test on real processes has a whole rack reported off |

## What it doesn't check

- A fence agent, real NFS or LUNs, clocks, cells, more than five hosts, and more than one member of etcd.
- Full buffers, a full or failing array, damaged redo logs, large disks, and rings that wrap round.
- The loss of N + 1 holders while other hosts live, a host that stays off after a power cut, and an etcd that was restored from a backup.
- Commands that race or are interrupted, and switching a disk's settings. The operator here only drains, restores, releases, deletes and recovers.
- Block maps that outgrow a note. A ring that fills before the fence, the loss of etcd in the middle of a failover, and whether rings give their space back.
- Indexes and boot traces (R13), beyond running with them.
- `attach --incoming` and `handover`.
- A write that is never sent again, except at a power cut. Several writing connections to one disk.
- Memory, and what a fault costs in time.

Torture, the simulator and the end-to-end tests cover most of these, and [the earlier audits](earlier-audits.md) covered some.
