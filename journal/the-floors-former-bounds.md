# The floor's former bounds

[One floor for all hosts](one-floor-for-all-hosts.md) eased five bounds of the floor's tests. [Rescaling](bugs/longer-path-logs-late.md) has restored the two that lost writes: a path of 250 ms costs 3 s at most, and one of 20 ms 2.5 s.

Three are still eased, and they cost reads their latency. On a full array the floor was to lengthen the queue in under 5% of the ticks, and never to double it. And it was to give way to a new queue within 0.4 s.
These tries ran only in `policy/floor/tests.rs`. None is built.

| | Latency on a full array, times | Ticks with a longer queue, % | Cut to 30% after, s | What it breaks |
|---|--:|--:|--:|---|
| As built | 2.7 | 93 | 1.9 to 6.6 | |
| `NEAR` 1.45 | 1.98 | 92 | 1.6 to 6.5 | The bounds for a longer path |
| `TOLERATED_SLOWDOWN` 0.4 | 1.8 | 92 | | A path of 20 ms has no whole floor after 8 s |
| `TOLERATED_SLOWDOWN` 0.1 | 1.2 | 0 | | That, and an array that stands still leaves 35% of the floor |
| A quick cut above a slowdown of 1.0 | 2.7 | 93 | 0.3 to 4.3 | An array that stands still leaves 25% of the floor |
| A quick cut above 1.5, with slowdowns capped at 2.0 | 2.7 | 93 | mostly 0.3, up to 6.3 | Nothing there |

The floor grows by what it tolerates, so less tolerance slows every recovery. The first two bounds need a floor that grows by another signal.

The last try is worth a run of the storm model. It still misses the bound for a queue that begins in a rest, since that rest's answers then pass for the path's. It would also cut harder behind a longer path, until the next rest.
