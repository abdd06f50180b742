# A review of the risky code

By someone who wrote none of it: the log, the host, the pool's maps, the content store, the daemon's clients and links, and
the array's back ends, read against R1 to R12 and the five promises. The aim was what the simulator and torture can't see:
real sizes, long lives, and faults that last. `crates/log/tests/corners` has a small rig for such cases.

No way was found to lose an acknowledged write within N crashes, and no panic that a guest can reach. That is the result
of reading, and no proof.

## Fixed

| What was wrong | How it showed | The fix |
|---|---|---|
| A read could return another disk's data. The array knows volumes by name, and a host that is cut off retries a read for as long as it takes. Desktop pools delete disks and reuse their names daily | A read was answered after its disk had been deleted | A read that had to wait needs a lease, or a read of the record, at its end too. With a lease that costs nothing (a563fd4) |
| One disk with a missing volume stopped all destage on its host. Its takeover's flush failed, and gave the session up twenty times a second; each new session restarts every pass | Another disk's 200 blocks were all still dirty after 120 s | Only a fenced session is given up there, and the flush backs off (a563fd4) |
| An array that hung for longer than the grace got a healthy host powered off, although it had had no chance to answer. All hosts feel such a hang at once, so this could pass N | The agent ran after a hang of 3 s, with a grace of 2 s | The grace is counted in looks at the array, not by the clock (2e046a0) |
| Each of a dead host's disks ran its own fence, holding one of the 128 threads that all file I/O needs, and ran a failing agent once more | Three disks, three runs of the agent | They share one try (fb60f0d) |
| A daemon that started before its array was mounted opened its session on the bare mount point. Nobody could fence it, not even the daemon, which then never destaged or ended | The session took writes with its folder gone | Such a session is given up (fb60f0d) |
| One volume that hung, such as a dead LUN, filled the pacer's window and stopped its host's destage | Another disk's 200 blocks were all still dirty after 100 s | After 3 s without an answer, a pass and its writes no longer count against the others. That holds for two hung volumes a host |
| An owner never learned that an idle disk was deleted. It stepped it every tick for ever, and its map kept an equal share of the room for maps | Still listed after an hour | An unused disk's record is read every 10 minutes (a563fd4) |
| Trims cost so little memory that a log could reach 8 million entries on a host of 8 GiB | Taking over 31 GiB of trims stalled the new owner for 4.1 s, and 1.4 GiB of data for 0.36 s (one run, busy machine, test profile) | A disk's log stops at 2^19 entries (a563fd4) |
| An owner forgot what it had spent when a peer's membership lapsed, and the peer didn't. Credit then no longer bound that pair | By reading | It is forgotten only when the peer has restarted (a563fd4) |

## Judged harmless

- **A stale invitation.** It names an epoch, so it ends with the next takeover by anyone. At worst a disk is taken from an
  owner that has just got a client, whose next write takes it back.
- **Tables that grow for the life of a process.** `Holder::seen` keeps one record for each disk that the host has met, and
  R4 needs it. At a few hundred bytes each, a hundred new disks a day make some 10 to 20 MB a year, outside `--memory`.
  Routes are dropped when idle, and addresses take one small entry for each restart in the cluster.
- **Message sizes.** The largest, a writer's page with a full share of blocks, runs and fingerprints, comes to 1.8 MB of the 2 MiB.
- **Addresses.** A disk's 16 TiB fit the bitmap's 32 bits exactly, and a test trims the last 4 GiB of one.

## Known, and not fixed

- **A takeover indexes its logs in one step.** By the figure above that is about 0.25 s for each GiB, and a dead host's disks
  may all come in one turn. With hosts much larger than 8 GiB it can pass the 0.7 s after which others replace a peer. It
  costs copies and time, never data.
- **A trim is logged block by block,** 192 bytes for each 4 KiB on every copy, and the disk's later writes queue behind it.
  Discarding a whole disk of terabytes, as `mkfs` does, is slow. Entries for ranges would end that.
- **A volume that refuses writes** costs its host a session every 5 s (R6), and the host's passes begin again each time.
  Several such disks on one host can keep long passes from ending.
- **Reads of a client that has hung up** go on, outside the budget. Only something that reconnects in a loop while the array
  is stopped could make much of that, and a guest can't.
- **The folders of fenced sessions** were never removed. They are now ([fencing-files.md](fencing-files.md)).

## A second reading

Of all that changed in those crates up to a3a7ab6: recovery in slices, widened reads, extras, the reuse of blocks' memory, the
pacer, and the `unsafe` code of the courier and the heap. It found one thing, by reading, and no test was written for it. A
page with no entries didn't count as fitting while the logs were above their ceiling, so a clean disk's handover could wait
behind another disk's slice that was stuck on a fence (8f596b6).

## A third reading

Of the whole repository but the pool and the content store, as a newcomer, at 695fdb3. No way was found to lose a write or
to serve a stale one. Both of these have a test that failed first:

- **A host whose daemon started before the array was mounted never cleared its earlier run.** It looked for old sessions once,
  on the bare mount point. A takeover then waited out the grace and powered off a healthy host, or with no agent waited for
  the operator. The daemon now looks again whenever `.sessions` is another folder.
- **`status` said that draining 1 MiB would take 64 s,** in the README's own example. Until a host had destaged, it went by the
  throttle's floor of 16 KiB a second.

**A test that was changed after it failed** (695fdb3) was reviewed by measuring. It asks that `per-host` make fewer array reads
than no cache. With 18 desktops each host had one of each image, so the cache's only gain was reading whole windows, and
read-ahead was blamed for using that up. Array read ops, on busy cores:

| Desktops | No cache | `per-host`, no read-ahead | As built, six seeds | Read-ahead held at its boldest, three seeds |
|---:|---:|---:|---:|---:|
| 18 | 26,982 | 13,320 | 17,067 to 25,791 | 26,900, 27,031, 27,028 |
| 36 | 53,964 | 13,338 to 13,341 | 16,985 to 28,033 | 27,239, 27,642, 27,595 |

So the cause is real: an array that looks idle gets whole pages read, which is as many ops as no cache, and two runs of three
then fail the old test. But the new one allowed twice as many ops, and neither showed that a host's desktops share blocks.
It now also requires fewer than 4 reads of each image block by three hosts. That was 2.7 to 3.2, and is up to 6 with no sharing.

## A fourth reading

Of all product code and fault tests that changed from 695fdb3 to d536819: the log's credit and inheritance, cells, the bulk
thread, and the pool's hints. No way was found to lose a write or to serve a stale one. Both of these have a test that failed first:

- **A host that was searching for its earlier sessions didn't answer a request to give one up** (d80bde0). One thread did both, and
  the search opens every host's folders, so on a slow array the grace could run out and a healthy host be powered off. The test
  stands a pipe in for the slow array. Answering now has a thread of its own.
- **A block could stay kept on two hosts** (4189583). If a host passed a block on and then read it again, the heir's claim replaced
  its own in the directory, and it was never told. That only wasted memory. It is now told.

**A limit that was raised hid the second.** The test that two images share their blocks had allowed 384 more, for the pages that are
now read beyond the last one used. But only 256 more were read, and 121 were kept twice. It now counts the distinct blocks that the
array gave, and allows none beyond them.

**The simulator's new plans** took a tenth of all seeds from the ordinary plan. Those seeds still pass under the ordinary plan, and the
test now runs 11,200, so as to have as many ordinary ones as before. All 44 planted bugs are found within 3,300 seeds. At 879b5b6,
10,000 seeds sent 3,157 asks to deputies (1,296 at 695fdb3), but only 12 hints of a neighbour. So the pool has a new test of deputies
and absurd hints under faults (454af78).

That test at first never came to rest: while every message was doubled, full hosts passed evicted blocks round for ever, since a
pass may be larger than the room that it is sent to. The test was changed to stop doubling first, as no link repeats a message.
A second reader refused that, because the pool's messages are meant to bear repetition. The test is as it was, and a host now
takes each pass once.

## A command that gave up during an election

`requests_get_past_any_one_silent_or_dead_member_of_etcd` failed once in a full run, where it kills one member just after starting
another. A command is meant to wait 20 s for etcd, but also stopped after 40 rounds, so that a dead etcd is reported in 4 s. A member
with no leader refuses at once, so an election used those rounds up just as fast. Now, once a member has said that, only the time
counts. Hosts are not affected. The failed run's logs were gone, so the cause is inferred: a new test that keeps etcd without a
leader for nine seconds failed in the same way, and passes now. The old test is unchanged.
