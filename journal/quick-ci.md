# CI whose parts run side by side

## The problem

At d766f73 CI took 76 of its 90 minutes on 32 cores, and twice a test that fails now and then refused finished work. Its parts ran one after another, and most of them wait more than they compute.
These figures were estimated from samples, on an overloaded machine.

| Part | Minutes | CPU-seconds |
|---|--:|--:|
| Lint and build | 6 | 2,200 |
| The simulator | 12 | 18,000 |
| `interrupted_commands` | 11 | 14,000 |
| `end_to_end` | 12 | 4,200 |
| `known_issues` | 9 | 1,800 |
| `torture` | 6 | 4,600 |
| The scoreboard | 5 | 2,400 |
| Others | 8 | 1,500 |

Even perfectly packed, that is 25 minutes. So some work had to get cheaper too.

## What was done

| Change | What it gains by itself |
|---|---|
| A redo log's header is compared by position before it is hashed, and the last search for a bad bit is remembered | BLAKE3 had taken 89% of the simulator's time. Most kinds of seed ran 3 to 5 times faster, with the same digest |
| P-256 certificates in the place of rcgen's default, P-384 | ring has no fast code for P-384, which took about a fifth of the CPU of `interrupted_commands` in a profile. The gain was not timed alone |
| X25519 for the key exchange, where rustls begins with P-384 | That still took 7% of the same test's CPU in a later profile. The gain was not timed alone |
| nextest, with a process for each test and a limit for each kind | Test programs no longer wait for each other's slowest test |
| Parts side by side (`scripts/run-tests`). What has no clock runs at idle priority | Most of the rest |
| One and a half labs for each core in `interrupted_commands` | 862 s against 929, in one run each. The guess was that it would fill the quarter of the machine that was idle, but that stayed idle |

The order was then: the build; then torture beside all other tests on real processes; then NFS beside `interrupted_commands`, which is niced; and last the three timed tests, alone.
The locks that kept those three alone hold only within one process, so the order takes their place. No check was dropped, and nothing is retried.

## Runs

Seconds from the start, in a fresh clone, with the crates already downloaded.

| | Build | Lint | Scoreboard | No clock | Torture | Others | NFS | Commands | Timed | In all |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| One lab for each core, beside other builds | 124 | 540 | didn't compile | 548 | 580 | 733 | 975 | 1,509 | 1,566 | 26 min 18 s |
| One and a half, on a quiet machine | 131 | 490 | 837 | 603 | 544 | 741 | 1,059 | 1,406 | 1,462 | 24 min 38 s |

The load reaches 300 while torture runs. `make quick` took 2 min 39 s, of which 87 s were the build. On a machine without nextest, building it adds about 6.5 minutes of CPU.

## Options that lost

- **Fewer seeds, series or scenes.** Each has found bugs.
- **Retries.** A fault test that fails once has found a bug, in the product or in itself.
- **etcd's files in memory.** An fsync takes 0.3 ms here.
- **Two threads for each etcd** (`GOMAXPROCS`). It took 2,002 samples of a profile in place of 2,112.
- **Starting `interrupted_commands` at once.** The machine has no idle time while torture runs, so it would only crowd the tests that go by the clock. Not tried.

Going under 20 minutes needs a cheaper `interrupted_commands`. Half of its time is the kernel's, in starting processes and in FUSE.

## Tests that were at risk

| Test | Finding |
|---|---|
| Torture, which left three of its own preconditions to chance | [It now plays on until each is met](attachments-tests-lab.md) |
| Torture's drains on a starved machine | [Not reproduced](attachments-tests-lab.md#drains-on-a-starved-machine), so the cause is not established |
| `floods::abusive_nbd_clients…` | [Its peak is 101 to 103 MiB of 112](attachments-tests-e2e.md). What varies is the program's own pages |
| `half-certificates-outgrow-memory` | [The flood adds 17 to 19 MiB of 23](attachments-tests-known.md), and less when it is starved |
| `handover-waits-for-notices` | Still the likeliest to fail. One move in five may take a second. The first takes 0.99 s and the others 0.8, and one that meets the disk's first batch 0.5 s more. The cause is R35's notices, which go with the redo log |

## Halves of the machine

By 183ea040 CI had grown to 57 minutes. The order above has changed in four ways, and no check was dropped.

- `interrupted_commands` starts at once, with 32 labs on the lower half of the cores. `nice` could not hold it back, since each of a lab's processes is a session. NFS has the upper half.
- 22 scripts run at once.
- The timed tests wait until the idle parts have ended.
- The run has a pid namespace of its own, so no pid comes round to a stranger's process.

A first try without the halves drove the load to between 300 and 800. The kernel killed a test for want of memory, and the run was given up. Each pacing test takes up to 8 GB.

At 779585e6 a run took 2,120 s. The parts ended after these many seconds: the build 192, NFS 623, the scoreboard 884, no clock 952, the check 1,062, the others 1,602, the commands 1,878, and the timed tests 2,120.
So `interrupted_commands` is still the longest part. Its last series run on a nearly idle machine.

## A crash at the end of a command

In the second run one of 231 series failed, because `blockpool drain` ended with SIGSEGV. The kernel's log had the instructions: a `lock cmpxchg`, and then a read of the same structure, which was unmapped by then.
That is the shape of glibc's `pthread_detach`, if the thread ends between the two. The fault was in the main thread. A command ended with tokio's `shutdown_background`, which wakes every idle blocking thread so that it ends, and
detaches them all at once. 0.2.0 did the same, and a crowded machine makes the gap longer. A command now leaves its runtime alone, since the process ends anyway. The crash was not reproduced, so the cause is inferred.

The daemon still ends with that call, after all its work is done. It could crash there in the same way.

## Linting scripts

`scripts/lint-scripts` runs ShellCheck, Ruff and mypy on every script that `scripts/unlinted` doesn't list. That list has the older files, less the shell scripts that passed as they were.
Asking git which files are new would fail in a shallow clone.

## A reopen that went back too far

At 15ace60d two series of `disk reopen … --accept-damage … of a half-written clone` failed in their first trial, at the same moment, while the machine's load was about 200.
The test copies a folder, writes the disk again, and puts the copy back. The reopen then found the folder ending at its first epoch, and said so, where the test expects the copy's drained write.

| Guess | Finding |
|---|---|
| A late copy of a delete removed a file that the test had put back | Not tried. It takes a late rename and a late delete of the same file, since a sweep renames first and a reopen undoes that |
| The files were put back amid the disk's upkeep | 64 folders were put back at random moments of their upkeep. Every reopen ended at the copy's write |
| **The drained write was in a rescue** | With both other hosts paused for 1 to 3 s during the detach, the owner finds no peer, and the disk closes on a rescue. Both series that were tried then failed with the same words |

Under a later head, nothing shows that an earlier epoch's rescue has counted, and it may hold writes that never committed. So the reopen rightly passes it over, says what is lost, and keeps the files (D4).
The test was wrong to expect more. It now writes the disk again until its base is no rescue. The failed labs' files were gone, so the match rests on the words and on the stall.

The same test took a slow copy for a snapshot, and copied over the remains of a failed try. It now begins anew unless the disk's head was the same throughout.

## A daemon that didn't end

At dc5e0330 one series failed at its end: `recover` had no answer from one host, and an old daemon was still there 90 s later. Its log was lost. Two causes were found that give just that, and both are mended.

- **Another test paused it.** The scripts' `power_cut` sent SIGSTOP to every host's last pid. `orphaned-mirror-is-never-logged` calls it 20 s after one host has ended, and never continues that pid.
  The machine has 32,768 pids, which come round within a minute, and a signal to any thread's number reaches its whole process. The scripts run beside the interrupted commands.
  The scripts' `pid` now gives no number that has passed to another process.
- **It took the array for a copy.** If the array loses a host's trial file before the others look for it, they deny it (R19). Without etcd such a verdict is never taken back, so the host can't answer, nor put its disks away.
  Removing the file by hand gave both symptoms, if that host owned a disk. A denial now counts only if the file is still there.

The first is the likelier: in 48 starved series of that kind no trial was denied. Neither is proven, so the test now prints the state and the log of a daemon that stays.

## Pausing hosts at random

Starving the labs found nothing, but pausing one or two of a lab's hosts for 0.5 to 2.5 s, about every 10 s, failed 9 of the first 34 series. It is what a crowded machine does, at no cost in CPU.

- **Eight were the product's.** The owner of a damaged disk replaces a silent peer, which changes the head. A reopen then said that two hosts find different things, or that the disk had changed.
  It now looks again if the head has moved on, and goes on if the loss is the one that the code stands for. `repairs/new-peer-stops-reopen` plays both moments.
- **One seems to be the test's.** A disk didn't wait after a power cut, as is right if its owner had gone on alone or rescued its log. The test now sets that scene anew if the head or the folder shows so.

Afterwards 1 of 18 such series failed, where a second host again found something else. Its new mount was unconfirmed just then, since the others were paused, so it may have taken failed reads for bad sectors. That was not shown, and is not mended. The reopen had changed nothing.
