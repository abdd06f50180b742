# A host killed in a burst

## Problem

On 120 machines with full buffers, a killed host stalled *other* hosts' desktops for up to 6.2 s. `blockpool-sim burst --kill`
shows it with the same load on each of 24 hosts: `--hosts 24 --writers 53 --array-iops 1600 --seconds 70`. With no fault the
longest write takes 0.7 s.

The dead host's logs, and those that it mirrored, go to its few neighbours. A copy needs no credit, so it could take a peer far
past its limit, and that peer then gave no credit to anyone until the excess had drained. The throttle made it worse: it went on
excusing an inherited log after the disk had moved back, so the host's other writers filled that room too.

## Options

The longest write on any other host, in seconds, over seeds 0 to 13. Each row adds to the one above, unless it says otherwise.

| | median | worst | |
|---|--:|--:|---|
| before (`be148fb`) | 2.6 | 18.0 | |
| An excuse leaves with its disk, and a moved disk is slowed (`20ddb69`) | 0.69 | 18.4 | kept |
| Copies may overdraw the peer's limit, and half of what drains pays that off (`f5c02f8`) | 0.69 | 2.4 | kept |
| The last of a peer's room is given out slowly (not committed) | 0.69 | 3.8 | dropped |
| Instead: peers say how much room they have, and the emptiest is chosen (`e8fed1b`) | 2.0 | 3.3 | dropped |
| Instead: any with room is chosen, and a disk leaves a full peer after a random wait (`3b28176`) | 0.67 | 0.75 | **chosen** |

Choosing the emptiest looked obvious, and made the usual case worse: after a crash all owners choose in the same instant, from the
same news. Leaving a full peer corrects itself, and the credit that is already out carries the writers until then. Without
the leaving, the last row has a median of 2.0 s over 40 seeds. Without the overdraft it is no worse in these runs. That stays for
when no other peer has room, as in one test in `corners/moves.rs`.

## On real processes

The same 24 hosts on one machine with 8 cores, by `blockpool-lab fleet`, with one killed at 35 s and back 7 s later. Nine seeds, one run each.

| Longest stall, s | of the other hosts' desktops | of any writer |
|---|---|---|
| before (`be543b5`) | 0.7, 0.7, 0.7, 0.7, 0.7, 0.7, 0.8, 2.1, 6.0 | 7 in three runs, and 76 to 100 in six |
| with the overdraft (`90d8e0f`) | 0.7, 0.7, 0.7, 0.8, 1.8, 1.9, 2.5, 3.2, 4.4 | 7 |
| leaving full peers (`3b28176`) | 0.7, 0.7, 0.7, 0.8, 0.9, 0.9, 1.1, 3.2, 4.6 | 7 |
| excuses that end at once (`49b7e37`) | 0.62 to 0.65 | 7 |

The last column was a surprise, and the worse fault: the killed host's own desktops could wait for over a minute. We take it
for the stopped writer of [the recovery tail](recovery-tail.md), at the back of a long queue. Once they wrote again they needed room, which is
probably why the others fared worse in the second row.

The 3.2 s in the third row was something that the simulator had not shown. An excuse ended at the next tick after its log had
gone. In that tenth of a second two writers with a queue wrote 7 MB, and were then slowed to a fifth of their pace. It now ends in the same step.
The 4.6 s was not looked into, and went with it.

None of this has been run on 120 machines again.

## Not fixed: 2.17 s from 120 hosts, with no fault

`blockpool-sim burst --hosts 120 --memory-mib 32 --seconds 120` has a mean write of 1.74 s and a longest of 2.25 s, in two seeds. A flatter
curve for the throttle gave 2.20 and 2.30 s. Averaging the pace of destage over four times as long gave 2.15 s, and both together 2.13 and
2.15 s. None reaches 2 s, and a longer average would be slower to follow a real change, so none was kept.

## Room beside a copy, with the redo log

A peer that held a copy beyond its limit kept an eighth of that limit for writers, and gave them half of whatever drained. With the redo
log a copy leaves all at once, when its batch ends, so that eighth was all they got. In the test of 1,500 writes beside such a copy, 881
were answered and the rest stood still for 2.8 s. Before the redo log the longest pause was 1.6 s. The peer now keeps a quarter, and all
1,500 are answered while it still holds the copy. The reserve bounds that room as before, and single grants are no larger. A writer that
uses up the quarter still waits for the whole batch.
