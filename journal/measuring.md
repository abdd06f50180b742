# Measuring the storm

The load generator decides every figure that we tune by, so it has to be harder to please than real desktops, not easier.
`docs/scenarios.md` says what it does. This says why, where there was a choice.

## The baseline

The tag `baseline` is b2ad817. On a quiet 32-core machine `storm-small` gave p99 waits of 14.0, 14.2 and 15.6 s and
medians of 1.6 to 2.0 s. The bare array gave 1,222 s, and one desktop alone on a warm cache waited 0.25 s.

The same code on a 32-core machine with a load average of 80 to 200 gave 48, 50 and 106 s, and missed the drain limit
each time. I first read the missed drain as a fault of destage; on the quiet machine the drain took 1 to 1.6 s. A storm is
a closed loop of short requests, so every late wake-up is added to somebody's wait. That is why each report carries
`sent_late_p99_us`, how late the generator itself was: 170 to 210 µs in the quiet runs, and 3,800 to 8,500 in the others.
Counts (array ops, bytes by source, memory) hardly moved: all six runs made exactly 18,263 array reads.

## Choices in the load

- **How images share content.** Half of an image's blocks occur in another image. They could be shared by all six, which
  would leave 3.5 images of distinct content, or in pairs, which leaves 4.5. Pairs are the harder reading, so pairs it is.
  They are shared in runs of 64 KiB: whole regions would flatter any design that keeps neighbours together, and single
  blocks would resemble no file system.
- **Sampling.** Two of the trace's 12,025 regions hold 920 of its 5,026 writes, so a sample can easily get the writes
  wrong. Matching the numbers of requests isn't enough either: how well writes merge decides whether the array can keep
  up. The sample is the first draw that is within 5% on eight totals, among them the merged writes and the distinct windows.
- **Requests that cross a region's edge** are cut in two, since the shuffle parts the regions. That adds 5% to the
  requests. Shuffling runs of adjacent regions instead would avoid it, but would give read-ahead longer runs to find.
- **Power-on times** are random, not evenly stepped. Bunches are what make a p99.
- **A ready desktop stays connected,** so that an owner doesn't get to treat its disk as abandoned, and a failed host
  has all its booted desktops to restart, not only the one or two that are booting.

## What a sample hides

A 16th of the regions in a 16th of the time keeps the rates, but thins out the overlap: requests that were in flight
together are mostly in regions that weren't drawn. A sampled desktop is therefore more serial than a whole one. It also
scales the array's ops but not its 5 ms, so `storm-small`'s cold start is bound by ops and by latency about equally
(6.8 s of array time, and a p99 of 14 s), where the full storm's is bound by latency alone.

## Checking every byte cheaply

A block is a function of one 64-bit pattern, which is also its first eight bytes: a fixed table of noise, scrambled by two
keys. Checking is one vectorised pass with nothing stored but the pattern of each written block, and the stand-in array can
keep eight bytes for a block after checking all 4,096. Hashing each block would have cost the generator as much as it costs
the hosts.

The generator has its own NBD client and its own event loop. tokio's timers tick in milliseconds, and the sampled trace
has 5,400 requests in 1.9 s; a timerfd, with polling for the last 15 µs, keeps the gaps. All the answers that one wake-up
brings are timed before any is checked.

Sharing a generator might still inflate the wait. With 24 generators instead of 8, one `storm-small` (6b41257) had a median
of 1.5 s, and runs with 8 had 1.0 to 2.1 s. That shows no gain, though on machines too noisy to show a small one.

## Figures that could have flattered

- *Hit rate in `scan`* is taken from the desktops' side, as the share of reads faster than the array's latency. The hosts'
  counters can't tell a scanner's reads from the others'. A hit that is slow for any reason counts as a miss.
- *Bytes served without the array* is one less the array's bytes read over the desktops'. Read-ahead that was never used
  counts against it.
- *Jain's index* is over the seconds in which buffers are full. Before that nobody is throttled, and all are equal.
- *Copies restored* at first came out as 0.27 s after a kill, sooner than the disks served again (1.1 s). The dead owner
  still counted as a member, so its disks looked whole. It now also waits until no log names the failed host.

## Starts other than cold

What a cluster remembers of an image can only be measured by a second storm, and an easy second storm would flatter it.

- **A restart is a kill.** Hosts that are asked to end could save what they know on the way out, which a power cut doesn't allow.
  They are killed together as soon as the drain has left every disk clean. The clones and the generators are made ready
  beforehand, so the storm begins 0.3 s after the hosts serve.
- **Reading before the start counts.** A build could load a new version while the lab is still cloning it. So the array's reads
  from the end of the earlier storm on are added to the measured storm's.
- **Another host.** On its old host a desktop would find its blocks in local memory after `warm` and `rollout`, but not after
  `restart`. Moving every desktop by half the cluster keeps the hosts evenly loaded, which a random move of twelve desktops wouldn't.
- **How a new version moves its content.** A new shuffle of the regions alone would keep every 512 KiB page whole, and a design
  that matched pages and not blocks would pass. So each 128 MiB is also shifted by its own multiple of 4 KiB. That has a price that I
  hadn't foreseen. Each region now lies across two pages, and 5d7203d, which learns nothing from the old version, read 3.95 times
  the boot's bytes and had a p99 of 115 s in `storm-head` (one run, on a loaded machine), where it takes 60 s from `cold`. A quarter
  of that would be a soft target, so the results also hold `rollout` to 15 s.
- **Running 5d7203d under today's generator.** Its hosts can't use today's stand-in array, nor its records today's commands. Teaching
  the array both protocols would have kept dead code alive. So `--programs` takes the array and the commands from the other build too.
  That array can't generate a new version, so the lab writes the boot's regions into it before the start.
