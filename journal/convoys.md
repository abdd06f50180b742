# The convoy behind a cold image's leader

Desktops catch up with their image's first one, and then all hosts ask one home at once. Following each request's critical path in [the model](storm-model.md) at d766f734 split the slowest desktops' 203 s into
network 65, hosts' standstills 42, queues for the CPU 28, the array's latency 26, queues for links 19, CPU 11, and the array's queue, link and standstills 11.

Figures are p99 waits in seconds, and single runs of the model unless they say otherwise. *Short cold* is `storm-cold --desktops 300 --spread 4.2`.

| Row | Before | Branches alone | With leaders and scouts |
|---|--:|--:|--:|
| `storm-cold` | 12.5 | | 8.71 |
| Its median | 5.07 | | 2.22 |
| Its first 150 desktops with `--sample 4` | 39.1 | | 30.9 |
| `storm-small` | 12.0 | 11.2 | 11.1 |
| `storm-kill` | 12.2 | 11.5 | 11.4 |
| `storm-lag` | 12.8 | 12.0 | 11.9 |
| `workday` | 8.03 | 6.49 | 6.46 |
| `morning-few-ops` | 12.7 | 9.33 | 9.20 |
| `head-cold` | 56.4 | | 54.4 |
| `head-restart` | 11.8 | | 11.9 |
| `storm-restart` | 2.07 | 2.02 | 2.07 |
| `standstills` | 2.76 | 2.79 | 2.78 |

**What got worse,** and was not looked into: in `storm-cold`, the longest stall (0.33 to 0.58) and the age of the oldest unlogged write (11.9 to 16.8); that age in `storm-kill` (6.8 to 8.8); and in `standstills`,
the p99 of a read (68 to 83 ms) and the longest stall (0.53 to 0.81). Branches add up to a third to the few bytes between hosts in `workday` and `standstills`. In `head-cold` scouts add a quarter to them, and 4% to the read ops.

On real processes, with 32 cores of an AMD EPYC, bd4b30f6 and these changes took turns, three times each:

| `blockpool-lab run` | Before | After |
|---|--:|--:|
| `workday --spread 10s` | 8.04, 8.03, 8.38 | 6.47, 6.09, 6.75 |
| `storm-head --sample 8 --spread 400ms` | 12.3, 10.6, 10.7 | 10.3, 10.5, 10.1, for a tenth more read ops |
| `storm-small --desktops 133 --spread 14s` | 14.2, 13.6, 15.9 | 13.0, 14.7, 13.4, which is within the noise |

**The target was 0.6.** A boot is a chain of 10,574 pages, each of which is known only when the one before has come. At 5 ms that is 50 s. On noisy machines a page takes about 10 ms with no hop at all,
and six scouts alone were found to wait 123 s. So hiding hops ends at about 0.6 to 0.7, and only [prewarming](prewarming.md) or a trace goes further. `storm-head` has two desktops an image, and so hardly a convoy.

## Branches of the index

Every host read all upper levels of each index itself. An earlier trial gave each group a home that cached it unchecked, and needed the failure detector. It failed three of the pool's tests.
Now the source walks the index as any host does, and the asker takes only what its digest leads to. It stops waiting when its own piece has come, so no timer is involved.

Two mistakes: a walk whose source died waited five seconds if its own host became the next source, which a test of faults found. And a late branch ended a walk only if it had all sixteen blocks,
which doubled the longest stall of `workday`, whose index is partial.

**An older race now shows in a test.** A block that a full host passes on while its double is being demoted loses its primary, and may be read again. The test of two similar images allowed 11 such reads, and branches made it 49.
That depends on timing alone: over round trips from 60 to 500 µs it was 11 to 19 before, and is 49 or 0 now. With rests between the reads, both builds lose nothing, and the test now demands that. The old load has passed since [blocks cross a link once](read-ahead-that-is-read.md), and the same with an eighth less memory is an expected failure.

## Leaders and scouts

| Option | Short cold | Ops that read a block again |
|---|--:|--:|
| Branches alone | 11.4 | 0 |
| The first asker of a page gets its whole guesses | 10.4 | 0 |
| The first three do, and the live trace is merged eight times as often | 10.5 | 0 |
| A host that mostly comes first of three scouts, and stops after 32 slow reads | 9.70 | 3,500 |
| The same, and it halves its points when it was not first | 10.2 | 1,200 |
| The same, without stopping for slow reads | 10.3 | 1,200 |
| **First of two, with no penalty, and reading in parts of 128 KiB** | 8.15, and 8.45 as rewritten | 3,000 |
| The same, and it stops when most of its rounds meet a queue | 8.83 | 3,400 |
| The same, and it leaves a tenth of the pages to their homes | 9.00 | 3,800 |

[trials/scouts-behind-switches.patch](trials/scouts-behind-switches.patch) has the options from the fourth to the seventh. I expected two scouts at once to be pure waste. Driving the second one out lost most of the gain, probably because each hides the other's standstills.

Scouts that a keeper appoints ([trials/appointed-scouts.patch](trials/appointed-scouts.patch)) took `storm-cold` from 12.7 to 9.0. They needed six messages, and a way of their own for pushing blocks and timing out.
Here a home asks the scout as any host asks a home, so checks, repeats and failover are the old ones.

On a slow array whole pages cost more than they save: `storm-kill` went from 11.5 to 14.1. So a home that has seen a queue rewards no one. The last two options were meant to cure what was left of that,
but it was a bug: "never used" was read from a field that host 0 sets to zero for its first eight seconds. Counting the messages found it in one run, after three guesses had failed.

Earlier trials that lost, in `storm-cold` and `workday` against 12.7 and 11.9: always whole pages, 12.6 and 42.8; a second home as a hedge, 11.8 and 55.0; a fresher live trace, no change.

## A question for separate machines

Do scouts gain as much where links are narrow and hops are real? On one machine a hop costs little. Play `storm --desktops 1333 --spread 300s` with `blockpool-lab fleet`, on this build and on 0.2.0 in turn, and
once more on this build with `--start overnight`. For that start `fleet prepare` hashes all 240 GiB and waits until the hosts have prewarmed, which takes up to 15 minutes. The other steps are the usual ones.

## An index that hangs again and again

With the new timing, the simulator's seed 404 made seven reads of one index block hang in a row. The pause between repeats doubled without limit, so the guest was still waiting after 300 s.
It would also have waited as long again as any outage had lasted. The pause now ends at 20 s. That alone would pile reads up, so a fetch keeps six repeats and cancels the older ones.
