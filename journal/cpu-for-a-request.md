# The CPU for a request

**The problem.** 0.4.0's daemons took 252 µs for a request in `login`, against 0.3.0's 197, and 362 against 306 in `cold` ([the runs](what-slows-logins.md)). Nobody had traced that.

All figures here are from a virtual machine with 32 cores of a Xeon, no counters of instructions, and a load average of 45 to 130. Runs in turn meant nothing there.
So the builds of a comparison ran **at the same time**, each with its own lab. Two runs of one build then differ by 1 to 3%.
Such a machine has no idle cores. So these runs understate what polling and wake-ups cost.

## Where it goes

The first profile was of 0.4.0, with some cores idle. **A fifth of it was [polling](polling.md)**, which 0.3.0's driver didn't do: `sched_yield`, `epoll_pwait` and the clock. That is about the whole difference.

This is the rest. It is `login --hosts 4 --desktops 133 --array-write-cost 4` at 20b9247e, with no core to poll on. A request took 118 µs, read 22 KiB, and moved five blocks between hosts.

| | Share | Needed |
|---|--:|---|
| Encrypting and decrypting | 9% | yes |
| Hashing | 6% | yes |
| The kernel: links | 12% | yes |
| The kernel: guests' sockets | 7% | yes |
| The kernel: sleeping, waking and the rest | 7% | about half |
| Copying a block out of the store, and into it on the other host | 7% | yes, and it waits for memory |
| Other copies, above all four for TLS and frames | 6% | no |
| Allocating, half of it for those | 5% | no |
| The store's tables | 10% | three or four cache misses for each block |
| Trying to compress | 2% | yes |
| The logic of the pool, the disks, the hits and the daemon | 29% | no part has over 3% |

**The limit** is what is marked as needed: 55 to 60% of this, or about 68 µs. Half of all the CPU is spent for each block that moves, so moving fewer gains more than anything below.

## What was changed

| Change, by itself | Gain | Cost |
|---|--:|---|
| No polling while the host's requests take over 0.5 ms on average | up to that fifth, by the profile | a wake-up for some requests, of 10 to 40 µs |
| Thin LTO | 4% in `login`: 108.5 to 104.2 µs | a release build took 40 minutes of CPU, against 28. CI makes none but the model's, which had LTO |
| Stocked blocks are not cleared | 4% in `cold`: 269 and 261 to 259 and 250 µs | two `unsafe` blocks |

Polling asked only whether work would soon come. With a dozen guests it nearly always does, though each of them is waiting for the array. The mean latency says whether a wake-up matters to them.
It is about 2 ms in `login`, 0.9 ms in `cold`, and 0.1 ms in a warm boot, where polling gains a tenth. At 0.5 ms it would gain 2%.

The driver allocates the blocks that its workers fill, so that all lie in one arena. It also filled them with zeros. That lasts only until the cache is full, but a large host fills through a whole storm.

These are one pair of runs each, of 20b9247e against the first two changes. Cores were seldom idle, so they say little about polling.

| | p99 wait, s | CPU for a request, µs |
|---|--:|--:|
| `morning-alike` | 1.42, 1.25 | 57.0, 55.9 |
| `boots-vhost` | 3.68, 3.69 | 25.8, 25.3 |
| A small `login` with `host.clock_may_stop` | 29.5, 28.6 | 181, 173 |

## What failed

The first row is [one patch](trials/load-blocks-ahead.patch), and the next three are [another](trials/cpu-switches.patch).

| Trial | Result |
|---|---|
| Prefetch instructions for spare blocks, the next victim and the next block to be sent | In a loop over a store of 1 GiB: making a block 1,263 to 1,233 ns, inserting it 434 to 423, and copying it out 221 to 215 |
| Sending a whole message at once, and not in bursts of 48 KiB | The bulk threads woke 7% less often. 120.4 against 121.2 µs |
| Publishing nothing ahead of reads | It saves 2%, and 30% more requests go to the `Host`. 120.3 against 119.5 µs |
| No threads for hits while requests are slow | 264,000 wake-ups in place of 577,000, but 120.3 µs against 117.7, and a p99 wait of 62 s against 56 |
| One codegen unit | 2% alone, and nothing beside LTO. The build takes 1.7 times as long |
| A longer cache for each thread in glibc | nothing |

The threads for hits may be worth another trial on a quiet machine, where a wake-up costs more. Those runs were short of CPU, which favours more threads.

**Wrong guesses.** I expected scans of all disks, or slow maps. There are none to speak of. I took the stall at a new block's reference count for a cache miss that could be started early.
It seems to be the wait for the previous block's 4 KiB to reach memory. And an insert waits for the index and the ghosts, not for the block.

## What stands in the way

- **rustls copies each record** once to send it and twice to receive it, and allocates for each. A record layer of our own on its keys would save about 6%. It would have to follow key updates too, and a mistake would be one of security.
- **ring has no AES for AVX-512.** Another library might save 3%.
- **54% of a login's requests go to the `Host`,** and only about half of those reads miss. The others are of blocks that were fetched ahead and not yet published. Publishing each as it arrives would waste the work on the 43% that nobody reads.
