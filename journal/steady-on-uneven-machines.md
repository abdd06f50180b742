# Second asks, quick peers and short restarts on uneven machines

On sixty noisy machines, one storm of 413b4366 with no fault passed homes by 7,456 times, moved 31 million directory entries, and had
5,800 takeovers that no attach or detach explains. One request took 52 s, and one guest was hung up on with no line in the log. The aim is 50 changes
of each kind. Every figure below is from one run.

## The model's uneven machines

The model's noisy machines changed nothing in any row, so it got a third kind, `--noise uneven`. Each machine adds its own delay to all
that it sends and gets. That is log-normal between machines, with a median of 0.6 ms and a sigma of 1.5, and is drawn anew every 2 to 10 s with a sigma of 0.8.
The real echoes had a median of 5.5 ms, and ranged from 1.7 to 107. The stops, of 0.3 s at the median and 1.5 s at most, are a guess: the real run recorded none.

A first try with a sigma of 1.1 gave 143 changes of homes in `storm-uneven`. With 1.5 it is 370 in 120 s, or about 2,800 at the real storm's length.
The entries are few because the row replays a 64th of each boot.

| Each on top of the one before | `storm-uneven`: p99, median s | Peers, homes, entries | Read ops | `workday-uneven`: p99, median s | Peers, homes, entries | Read ops |
|---|---|---|--:|---|---|--:|
| A slow home loses its pages | 4.00, 1.15 | 113, 370, 10,300 | 28,472 | 38.4, 5.30 | 41, 280, 6,600 | 98,470 |
| Second asks instead | 3.75, 1.00 | 107, 0, 0 | 29,795 | 38.2, 5.06 | 46, 0, 0 | 104,310 |
| A new disk gets the quickest peer | 3.31, 0.89 | 32, 0, 0 | 28,986 | 38.2, 4.75 | 4, 0, 0 | 104,234 |
| Only a disk in use leaves a peer that may recover | 3.30, 0.89 | 2, 0, 0 | 29,193 | 38.2, 4.63 | 4, 0, 0 | 104,268 |

The last step flatters `storm-uneven`, whose desktops are idle after a short boot. In `workday-uneven` none is idle, and 4 changes in 60 s would be 60 in a whole storm.

**My guess that the slowest 1% are the desktops with a slow peer was only partly right.** The best peer took 12% off the storm's p99, and nothing off the
workday's. Presumably those desktops are on the slow machines themselves, where every write crosses their own link.

## Homes: moving pages, or asking twice

A verdict that moved pages had to be sure, and so took seconds, witnesses and a tolerance that grew with the cell. Each recovery then sent that host all its directory entries
again, although none had been lost. A second ask costs one message and at most one read of the array, so its rule can be simple, and the pool's witnesses and tolerances are gone.

- **A home that must wait for the array says so at once.** A time limit alone would double the reads just when the array has a queue.
- **The second home is the one that would inherit the page,** so all askers choose the same.
- **A second home that is silent is passed too.** Without that, a paused rack stalled other hosts' guests for 2.1 s, until the pages moved.
- **Only two late asks in a tick go twice,** unless their home is known to lag. See the real processes below.

The price is array reads. These are from before the limit of two:

| Row | Moving pages: p99, median s; read ops | Second asks |
|---|---|---|
| `storm-cold` | 8.61, 2.10; 75,194 | 8.64, 1.99; 81,627 |
| `storm-small` | 11.1, 0.48; 38,814 | 11.1, 0.48; 38,748 |
| The same on noisy machines | 17.0, 1.50; 40,765 | 17.5, 1.48; 41,398 |
| `storm-lag` | 12.1, 0.58; 34,346 | 11.8, 0.62; 34,339 |

Prefetches still go only to the first home. A guest that catches up with a late one misses, and that miss goes twice.

## A fault at the peak

`storm-cold --hosts 48 --desktops 320 --spread 11.25 --array-iops 8000 --fault F [--rack]`, for the desktops of the other hosts. The tail's figure is the 41st longest wait.
The old rules already met the aims of 1.2 times and 3 s here. The new figures are from before the last two points above.

| Fault | Before: tail, as a multiple of no fault; longest stall s | After |
|---|---|---|
| A host is killed | 0.98; 0.57 | 1.02; 0.54 |
| A host is paused for 7 s | 1.02; 0.75 | 1.04; 0.77 |
| A host lags by 30 ms | 1.00; 0.32 | 1.06; 0.32 |
| A rack is killed | 1.11; 0.57 | 1.14; 0.58 |
| A rack is paused | 1.12; 1.21 | 1.16; 2.10 |
| A rack lags | 1.11; 0.44 | 1.11; 0.57 |

With no fault the tail fell from 9.5 to 8.8 s, so each new wait is shorter than the old one. The median suffers more: 1.22 to 1.26 times with a rack.

## Real processes

`storm-small --hosts 12 --desktops 120 --spread 24s --round-trip 500us..80ms --link-speed 60MB..300MB`, both builds side by side, at a load average of 120 to 180 on 32 cores.

| | Homes, peers | p99, median wait s | p99.9 of reads, longest, s | GiB moved |
|---|---|---|---|--:|
| Before | 67, 1 | 109, 95 | 0.62, 1.3 | 13.4 |
| After, with no limit on second asks | 0, 0 | 110, 97 | 1.31, 3.1 | 14.9 |
| Before, in a second pair of runs | 41, 5 | 80, 67 | 0.61, 2.8 | 14.0 |
| After, with the limit, in that pair | 0, 0 | 84, 70 | 0.34, 0.7 | 14.2 |

The counts hold, and **the model's gain in the wait did not show**: it is 0 to 4% longer. With no limit, the tail of reads doubled, probably because a host whose own link is full finds
every ask late. The second pair's new build also has other changes of the same hour. With the limit, the model's paused rack has a longest stall of 0.96 s and a multiple of 1.08.

In a small `isolation`, a slow peer left the p99s at 1.0 times the normal or less, and a home without the array at 1.7 times.

## An orderly restart

With 51 MiB dirty and a full array, a restart stalled the host's guests for 8.8 to 9.1 s, and a crash for 1.0 to 1.6 s. The daemon hung up first, and then wrote everything to the array.
Now one that has hung up on clients seals its backlog and tells its peers, which take the disks over with as many copies as before. That needs no new message: heartbeats
already name ended logs. A host with no clients, or with too few others to keep N + 1 copies, logs as before, so a site's shutdown is the same.

| Longest stall on the restarted host, s, at a load average of about 100 | Its reader | Its writers |
|---|---|---|
| A crash | 1.1, 1.1, 1.3 | 1.9, 2.0, 2.2 |
| Handing over after 0.5 s | 1.3, 1.4, 1.4, 1.4, 1.5 | 1.6, 1.7, 2.4, 2.7, 3.4 |
| Handing a backlog over at once, which was dropped | 1.1, 1.3, 1.3 | 4.5, 5.2, 5.5 |

So a restart is near a crash, and not yet always as good. I don't know why the last row's writers wait longer.

I first let the owner's estimate of its logging time decide. It was several times too long for a lone writer, since a stopping host speeds up. Serving guests until the backlog is
gone was not built: it needs a second way to slow writers, and makes the restart as long as the backlog.

## The hang-up, and the 52 s

Neither was reproduced, and the model hung up on no guest in any run. From reading 413b4366:

- Only one path closed a guest's connection with no line in the log, no command and no reconnection: another host took the disk over while writes were unanswered. That takes a machine that
  stops for about 3 s, or a change of peers whose rename takes over 1.4 s. QEMU reconnects and goes on, and the lab's desktops don't. Every hang-up now has its reason in the log.
- The pacer had starved some hosts to a few ops a second. Their 33 desktops write 2.7 GB, more than their buffers hold, and a stopped writer then waits for a whole batch. At 6 ops a second
  one of 20 MB takes 52 s. [The floor](a-floor-for-logging.md) ended that starvation.
- The 5,800 takeovers were not counted by cause, since the daemon had lost its count of replaced peers, and the lab printed 0. That count is back.

## The units

A CPU weight counts only among siblings. In `system.slice` it would not count against the VMs, so both services are in the root slice. Its gain was not measured. A watchdog was
rejected: other hosts go on without a daemon that stands still, and killing one turns a pause, which loses nothing, into a crash.

## A mean needs answers

At first a peer's mean delay counted from its first answer. Just after a start that is noise, and one host could get all of another's logs. A test that relies on peers taking turns found it. A mean now needs 64 answers.
