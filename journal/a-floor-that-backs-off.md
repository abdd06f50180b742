# A floor that backs off

[A later page](one-floor-for-all-hosts.md) replaces this rule.

## Problem

With [the fix for an array that stands still](the-floor-on-a-full-array.md), `workday --spread 40s` waited 1.14 times as long as at 413b4366, on real processes.
The guess was that the floor takes ops from opens and reads. Half of that was wrong: no batch is due while disks open. But with the floor off, the model's `workday` waited 6.85 s, and not 8.63.

A trace of one host showed the cause. The floor's window was the need times the *usual* latency, which is the lowest mean of the last 1.5 s. A host with three answers a second still has the last queue in that mean.
So each queue made the window larger. After three the latency was no longer near the idle one, and passed for a long path, where the floor has no ramp and undoes its cuts.
In `workday` the usual latency went from 9 to 100 ms in 2 s, and the share stayed at 1 for most of the next 10 s.

## The rule

- **The window is the floor's own state.** It grows from the pacer's, by a fifth in each tick, and not while a queue is in sight. No latency enlarges it.
- **After a queue it goes back to what it was a second before.** So a standstill costs a steady floor a tenth. Only a floor that had just grown waits, and longer each time only if its host is swamped.
- **A rise that is much smaller than the floor's growth was jitter.** On a full array the two are equal.
- **Hosts whose many guests fill the buffers try in rounds,** at the same times of day: after 2 s, 8 s, and then every 32 s. A round may add a fifth to the latency that it began with, and fails at a half.

The last is there because one host's success proves nothing. In `stream` a host reached fifteen times its share without any queue, since the others gave way.

## Options

Each figure is one run of the model, and the rows are chaotic: a change of no consequence moves `burst-wide`'s reads by a third.

| | `workday`, p99 s | `burst-wide`, read p99 ms | `login`, p99 s | `morning-few-ops`, p99 s | `path-stalling`, oldest write s | Three hosts, the worst oldest write s |
|---|--:|--:|--:|--:|--:|--:|
| 413b4366 | 6.80 | 24 | 42.9 | 10.6 | | 26 |
| Before | 10.6 | 233 | 47.4 | 19.7 | 8.6 | under 10 |
| That, with [fewer ops](the-arrays-ops.md) | 8.63 | 152 | | | | |
| No floor | 6.85 | 30, 32 | 39.2 | 10.7 | | |
| 1. Grow and cut at each tick, against a baseline that rises only after a long queue | **13.1** | **508** | | | | |
| 2. Go back to the window of a second before | 6.93 | 36 | | | | **16.2** |
| 3. That, or to what the rise says has fitted | **9.00** | 51 | | | **18.5** | 9.8 |
| 4. What has fitted counts only after a small rise | 7.05 | 43 | | | **23.5** | 9.2 |
| 5. And long waits only for swamped hosts | 7.05 | 44 | **62.8** | **20.8** | 9.5 | 8.9 |
| 6. And rounds, which may double the latency | 6.58 | **78** | 51.5¹ | 22.8¹ | | |
| **7. Rounds as above** | | 25 | 49.3¹ | 21.4¹ | | |
| No floor | | | 41.6¹ | 16.1¹ | | |

¹ These are on a later commit, whose guesses wasted 4,000 to 8,000 more ops. Compare them with the last line.

**What failed**

- In 1, the baseline was measured from answers that the floor had delayed. Any such estimate ran away within 10 s.
- In 3, the slowdown was judged against a mean that other hosts' floors had raised.
- In 4, four standstills in a row doubled some host's wait to 30 s. Among 120 hosts one is always unlucky.
- We looked for a sign of a full array that needs no trying. The cell's quickest answer is above its best in a quarter of the ticks both there and with standstills.
  The sum of all hosts' ops would be one, but heartbeats can't carry it beside the previous release.

## The result

On real processes, in turn, `workday --spread 40s` has a p99 wait of 4.28, 3.90 and 6.22 s, against 5.70, 5.04 and 6.04 s at 413b4366. That is 0.75 by the medians, and includes [the fewer ops](the-arrays-ops.md).
An attach alone takes longer, 1.5 to 1.8 s against 0.8 to 1.0, since it now includes a file and the header. Opening as a whole takes no longer.

As built, the model gives `workday` 6.57 s, `burst-wide` 25 ms, `login` 49.9 s and `morning-few-ops` 18.4 s. The oldest write of `path-stalling` and of `path-longer` is 8.5 s old.

## After a slow array

The pacer's gaps go by the mean latency, which only writes move, each by an eighth. After an array had taken a second for each answer, hosts thus left it idle for 9 to 17 s, with writes half a minute old.
Now, while the mean is above 0.25 s, gaps go by at most 16 times the last answer of any kind. Hosts are then late for 0.5 to 5.4 s. These are four hosts in virtual time, and the mean itself is as before.

## What is left

- `morning-few-ops` still waits a third longer than with no floor, and 1.7 times as long as at 413b4366. Hosts try freely until their buffers fill. If the floor begins at 6.25 s and not at 5, it waits 16.9 s, but three hosts then logged up to 14.7 s late in an earlier design.
- `login` still waits a fifth longer than with no floor. We have not traced that.
- `stream` has one writer on each host, so no rounds. It waits 128 s against 112 with no floor, and its oldest write is 27 s old against 16.
- A crowded host that has failed three times tries only every 32 s. If a full array turns into one with a slow path just then, its writes stay late for that long: 18 to 36 s in `catching_up.rs`, behind 40 to 200 ms.
- With 33 guests on each host, 20,000 ops and a jittery, longer or stalling path, the oldest write of `workday` is 8.2, 7.1 and 6.9 s old.
