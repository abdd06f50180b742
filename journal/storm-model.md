# The storm in virtual time, and the scoreboard

Between `5d7203d` and `2db79e1` the cold storm's p99 went from 171 to 328 s, and nobody saw it until 120 hosts ran it. Twelve hosts showed a
loss of 4% ([real-machines.md](real-machines.md)). `pool_model` couldn't show it either, since it had no index, no log and no machine that
stands still. So the project needed the whole site in one process, with figures that CI can hold a change to. [lab.md](../docs/storm-model.md)
says how to use it.

## Making it fit

**Blocks.** The six images' boots touch about 30 GB, and the desktops write 321 GiB. Real blocks would have to be held and hashed.

| Option | Why not, or why |
|---|---|
| Real blocks, shared between the hosts | Not built: the images alone don't fit |
| Blocks with a fingerprint and no bytes | Not built here. A partial write has to merge bytes, and the rows need such writes |
| A Cargo feature for small blocks | Cargo unifies features, so `--workspace` or `--all-features` could give them to the daemon and the safety simulator |
| **`--cfg compact_blocks`**, in a build of its own (`ddb763f`) | No dependency can set it. The daemon refuses to compile with it, and the simulator refuses every command but `storm` |

A compact block holds any bytes, and keeps the model's own content as eight bytes with no allocation. The model's tests run on real blocks.

**Time.** The storm's first 270 s are 120 million requests, and the model takes 10 to 40 µs for each, mostly in cache misses in the hosts' own
tables. Huge pages took off under a tenth. So the large rows replay a 1/16 sample in a sixteenth of the time, which keeps every rate as it is in the full
storm. A parallel simulation wasn't tried: the rows already fill the cores.

`storm-cold` took about 5 minutes of CPU and 3 GB, and the whole scoreboard 44 minutes of CPU and 10 GB on five threads. That was on a machine with
three to nine times as many busy threads as cores. I had aimed for a minute or two, and have no figure from an idle machine.

**Purposes** of the array's reads are judged from outside, by what guests wait for when a read is sent. A tag on each read would be exact, but
would change with every design. The price is that a guess and a read along a trace look alike.

## The constants

All were set before the first run, and none was changed after it. *Estimate* means that nothing measured it directly.

| Constant | Value | Source |
|---|---|---|
| The array | 5 ms, an op for each 64 KiB, first come first served | The lab's stand-in |
| Its link, on separate machines | 500 MB/s each way | The most writes that its machine took, in [results-fleet.md](results-fleet.md). It often took only 260 to 470 |
| Least round trip, noisy | 1.15 ms | "About 1.2 ms at best", there |
| Jitter, noisy | Log-normal, median 0.1 ms each way, σ 1.2 | Fitted in a throw-away model of the pool to round trips of 1.4 ms in the median and 3.7 ms at p90 |
| Standstills, noisy | 0.17 s for each second of running; log-normal, median 3 ms, at most 200 ms; σ 0.7 between machines | The same fit. One real machine lost up to 2.6 of its 6 cores |
| Processors, noisy | Up to twice as slow | results-fleet.md |
| One stream, noisy | 247 MiB/s | results-fleet.md |
| Quiet machines | 0.1 ms, 2 GiB/s, still for 0.2% | Estimate. `pool_model` had 0.12 ms |
| A local read | 50 µs in the socket and 17 µs in the driver | The median read took 0.07 ms. The split is an estimate |
| A message | 10 µs at each end; for each block 2 µs to send and 4 to receive | Estimate. A daemon takes 90 to 120 µs in all for a request |
| etcd, a handshake, a lease | 2 ms, 0.5 ms, 2 s | Estimates, and the safety simulator's lease |

## Against real runs

Three builds, of which two were throw-away copies with the model added:

- `5d7203d`, which is 0.1.0 itself, with the model adapted to its interfaces;
- `2db79e1`;
- the *fix*: `2db79e1` with a guest's misses skipping the index, and a stricter rule for calling a host slow.

Single runs, with the real figure in brackets. Waits are p99s in seconds.

| | `5d7203d` | `2db79e1` | The fix |
|---|--:|--:|--:|
| **Cold storm, 1/16 sample, first 225 s, times 16** | **221** (171) | **397** (328) | **213** (171) |
| Its changes of peers, not multiplied | 0 (7 in 300 s) | 6 (7,717 in 900 s) | 0 (898 in 900 s) |
| Its changes of homes, not multiplied | 0 (0) | 67 (14,000) | 2 (852) |
| Cold storm, no sample: millions of requests in 38 s | 1.76 (1.77) | 0.94 (0.68, 0.94) | 2.02 (1.94 with no index) |
| Cold storm, no sample, only the first 60 desktops | 146 | 162 | 133 |
| `storm-small` | 9.0 (9.0 to 10.0) | 10.7 (11.4 to 11.8) | 9.3 (9.6, 9.9) |
| `workday` | 8.4 (9.7) | 41.9 (42) | 10.2 (9.6) |
| `login` | | 42.9 (45) | |
| `stream`, array ops as a multiple | 1 | 2.66 (2.7) | |
| `storm-restart`, times 16 | | 37 (28) | |
| `rush`, times 64 | | 755 (365) | |
| `head-restart`, `head-rollout` | | 11.7, 14.9 (18 to 23) | |

The remaining rows are made-up loads. The brackets are from another load generator's loads of the same shape, so only the ratios can agree.

| | `5d7203d` | `2db79e1` |
|---|--:|--:|
| `moves`, seconds for 900 | 7.4 (1,060 in 25 s) | 13.7 (540 in 25 s) |
| `morning-few-ops` | 45 (59) | 40 (22) |
| `patch` | 0.28 (0.36) | 0.83 (2.4) |
| `write-burst` | 30 (36) | 9.0 (13) |
| `own-files`; its read ops | 1.09; 50,000 | 0.95; 171,000 |
| `unaligned`; its read ops | 0.56; 95,000 | 0.69; 94,000 |

The model ranks the three builds' waits as real machines did, with a loss of 1.8 times against 1.9. **Where it is off:**

- **Changes of peers and homes are far too few.** Multiplied by 64 for the whole storm, `2db79e1` makes about 400 changes of peers where real machines
  made 7,717, and the fix makes none where they made 898. So the model can't show that a rule is calm enough. Round trips between busy real machines took 5 to
  16 ms in the median, which the constants don't give, and the model's network has no queue that writes share with the rest. With three times the standstills, as in the row
  `standstills`, there are still only 0 to 8 changes of peers in 30 s.
- **The sample exaggerates the index's cost.** Each home reads the upper levels once, however few pages it has. With no sample and 60 desktops the loss is
  only 1.1 times, though with all desktops the first 38 s match. The whole storm was not run without a sample.
- Sampled storms are 20 to 30% too slow, and `rush` twice. Opening a disk isn't sampled either, and takes 3 reads.
- `morning-few-ops` and `patch` show the right order and a smaller difference. The fix takes the real `patch` from 2.4 to 0.5 s, and the model's
  stays at 0.95 s, so that row measures something else: 72% of its reads are for takeovers. The lab's images have no zeros, so a partial write to free space reads the image.
- `own-files` shows 3.4 times the reads, three quarters of them to apply the ring, and no longer wait. Loads from real machines are reported to wait 1.4 times as long.

## How much chance moves a figure

Any change to the hosts draws their random numbers anew. `--shuffle` does the same, and leaves the desktops and the machines as they are. With a limit of 10% and
small fixed floors, one reshuffle failed 11 of the 775 figures.

| Figure | Two runs | What was done |
|---|---|---|
| p99 wait | Within 8% in all rows but one, and 5% in all but four | `storm-restart` is the mean of 2 runs |
| `head-restart`, p99 | 11.7, 9.8 | The row may change by 35%. I haven't found what it depends on |
| `moves`, p99 | 12.9 to 15.5 in six | The mean of 24 runs |
| `patch`, p99 | 0.83 to 0.91 in three | It may change by 20% |
| Longest stall; the p99s of single requests | 4.2, 3.2 s; 0.7, 8.1 ms | Floors of 30 to 50%, and of 0.5 s, 3 ms and 10 ms |
| Read ops for one purpose | 5,608, 7,487 | A floor of a tenth of the row's read ops. Their sum is held to 10% |

The floors were chosen from these runs, so they pass them by construction. No further reshuffle of the whole scoreboard was run.

## Wrong guesses

- A compact block's fingerprint was first its word, four times over. A block of all ones then had the fingerprint by which an index says nothing, and the check
  of reads failed `burst` at once.
- `patch` first counted the waits of the install as well, which hid the loss: 5.2 s for `5d7203d`, and 4.6 s.
- `hot-blocks` first had the lab's 5,000 ops a second. Opening 4,000 disks then took 4 of its 4.6 s.
