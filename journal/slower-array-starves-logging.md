# An idle array that was slow starved logging

**How it showed.** An array's latency rose from 5 to 25 ms, and it stayed 99% idle. A power cut then lost 36 s of a guest's 4 MiB/s, and not 10.

**Cause.** The pacer keeps the lowest latency for ten minutes, and takes the rest for a queue. So it shrank its window to the floor.

**Fix** (R29). A queue of the hosts' making shrinks with their windows. If the latency stays the same while the window is halved twice, or rests at its floor, a host with a batch due accepts it as
the idle latency (`pacing/slowdown.rs`). The excess must be more than any queue that hosts would keep up on purpose. From then on, a batch that is late by a fifth of the interval, on an array that is
idle, gets a drain's window at once. With that window for every late batch, and without the least excess, two tests of pacing under overload failed.

**Test.** `an_idle_array_that_becomes_slower_still_gets_every_write_within_ten_seconds`, from 10 ms to between 30 and 50, on 3 to 48 hosts, and with jitter. Before the fix, the oldest unlogged write reached 29 to 59 s there.

**Cost.** An array that guests' reads keep steadily busy looks slower too, so logging that is due takes more of it than before.

## Small slowdowns, and a first batch

**How it showed.** A slowdown that a queue could explain went unnoticed. From 10 ms, the oldest unlogged write reached 43 s at 20 ms on 16 hosts, 59 s at 30 ms on 48, and 57 s at 50 ms on 100.
And a window grows slowly from the floor: a host's first batch of 20 MiB was logged after 10.1 s on 48 hosts, and after 11.6 s on 100.

**Fix** (`pacing/hurry.rs`). Latency alone can't tell a queue from a slower array, but sending more can. A host whose batch is a tenth of the interval late doubles a second window in each round trip while the latency
stays within 15% of the lowest of the last seconds, and halves it otherwise. Half an interval late, 2.1 times that will do, since an array may jitter. That window ends with the lateness, and never feeds the first. There is none within 20 s of hearing that some writer is slowed for the array.

**Tests.** The last ones in `corners/ages.rs`. The three slowdowns now reach 6.6, 7.3 and 9.0 s. Starting at a fifth of the interval, with a window of 16 at most, the third reached 11.2 s.

**A test that was replaced.** `a_small_host_that_many_full_logs_move_to_keeps_few_requests_at_the_array` wants a host's 24 slots reached and kept to. Its logs are now written too soon for that, so it also plays longer ones.

**What the fix broke.** It first compared with the latency of one moment. On a busy array that had other hosts' queues in it, and those hosts gave way, so the latency stayed the same while the window grew to its limit.
In `burst --seconds 20`, writes that had not waited at all took 3.4 s, and the p99 of reads went from 13 to 35 ms. Three tests of `sim/tests/pacing.rs` showed it.

**Cost.** A batch that is half an interval late comes in a burst, which may double other requests' latency.

**What is left.** With much jitter the hurry begins only then. The oldest write reaches 10.6 s at 10 or 30 ms on 16 hosts, and 10.9 s at 40 or 60 ms on 100, and that test is expected to fail. An array whose usual answer takes over
2.1 times as long as its quickest gets no hurry at all. Comparing with the lowest mean was tried: it stalled the burst's writers for 0.4 s, and still reached 50 s.

## An attempt on jitter

Wide jitter is worse than was known: 42 s at 10 or 50 ms on 48 hosts, and 54 s at 20 or 60 ms on 100. `so_does_one_that_jitters_widely` is expected to fail too.

A standing queue delays every answer, and jitter spares some. So the hurry went on while one of the last eight answers was within 15% of the lowest. That cured the idle array, but a busy one's queue also empties now and then.
Hosts then took it from guests' reads. Every variant failed a test of `sim/tests/pacing.rs`, and none was kept.

| That rule holds | Oldest write at 10 or 30 ms, 40 or 60, 10 or 50, and 20 or 60 | `burst --seconds 20`: longest write, and p99 of reads (limits 0.05 s, 15 ms) | p99 of reads on 120 hosts (limit 25 ms) |
|---|---|---|---|
| Never, as now | 10.6, 10.8, 41.5, 53.7 s | Passes | Passes |
| Throughout the hurry | 6.6, 9.0, 7.3, 8.4 | 2.2 s, 41 ms | 29 |
| With four answers, and 2% | 6.6, 9.0, 7.4, 9.9 | 1.3 s, 31 ms | Not run |
| Up to a window of 4 | 8.4, 9.2, 8.6, 9.8 | 2.6 s, 33 ms | Not run |
| From 1.3 intervals | 7.4, 9.8, 8.0, 9.5 | 1.6 s, 44 ms | Not run |
| From 1.5 | 8.3, 10.8, 8.6, 11.5 | 0.0002 s, 11 ms | 35 |
| From 2 | 10.5, 10.8, 11.6, 13.4 | Not run | 27 |

Allowing 2.1 times the lowest from 1.3 intervals, and not 1.5, gave 11.8, 9.8, 33.4 and 48.5 s.

**A fix to try.** One host's latencies don't tell the two arrays apart. Heartbeats could carry how many ops each host sends, so that the rule holds only while the whole site sends few.
