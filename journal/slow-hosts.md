# Telling a slow host from a busy cluster

A peer that ran for 20 ms in every 520 was never replaced: it never missed seven heartbeats in a row. A home that had lost the array
answered every ping, so each cold read waited out the asker's 2 s of patience. Both detectors only knew dead from alive.

A fixed limit on latency would not do. An owner that is slow itself would leave every peer in turn, and copy its logs each time.
So a host is compared with others that were asked at the same moment. The log already sent heartbeats to two spares, which
gave it that for nothing. The pool pings two witnesses, and only while somebody is under watch.

## Four tries at the measure

The lossy figures are the worst bystander's p99 from 5 s on, with 5% of packets lost, on a shared machine with one to four runnable
threads for each core.

| | Slow means | Lossy peer: writes, ms | Cold reads, ms | Changes of peers in `storm-small` |
|---|---|---|---|---|
| 0bd48f1 | 10 of 64 heartbeats late, and four times another host's count | 539 | 283 | not run |
| 56dd560 | Late appends and asks count too | 6 to 341, six runs | 81 to 290 | not run |
| d996f8b | Four separate late rounds are enough | 5.1 to 5.7, three runs | 13 to 481 | 290 |
| 8b1142c | And the delays add up to five times another host's, and to 200 ms | 2.6 | 83 | 0 |

**Heartbeats hardly see loss.** The first version passed a simulated test in which a lost message held its connection up for 200 ms,
and then failed on real TCP. My explanation, which I did not confirm with a capture: with few packets on the way, a lost write waits
for the next packet to reveal the gap, and that is often the heartbeat, which is then answered at once. A test with that model
fails unless appends are timed.

**Counting late answers churns.** With the machine three times oversubscribed, d996f8b moved 290 logs in a storm with no fault, each
time while the owner had a peer marked slow. A threshold makes a host at 11 ms infinitely worse than one at 9 ms. Sums of delays
have no such edge: 8b1142c moved none under a higher load, and none in three runs on another machine. It also made a test of the pool
pass again, in which a watch had gone on for over 30 s on a network that was equally bad for all.

**A lossy owner blames its peers,** because its losses fall on the link that it uses. In simulated time it changed peers 36 times in
300 s, twice for each verdict that ran out. It can't know better until it has tried them all, so it may do that, and then stays for
two minutes. The test allows 10 changes.

I considered TCP's own count of retransmissions, which noise can't touch. It would have been one more detector, outside the simulator's
reach, and blind to a starved process. It is the next thing to try, since the pool still needed over 5 s in one run of three
([results](results.md#what-one-disks-or-one-hosts-trouble-costs-the-others)).

## A home without the array

A pong now says how long the home's oldest read of the array has waited (dc37809). The asker passes it by if that is 250 ms, and four
times what its own reads take. So an array that is slow for all is still read once for each block. What was already asked for, the
asker reads itself. Asking the next home would, if the array hangs for all, condemn one home after another; a read of its own
hangs too, and ends the suspicion. Of 60 cold reads none now takes over 0.5 s.

## Not covered

- Delays under 10 ms, though they may be fifty times the normal ones.
- A cluster of two hosts, which has nothing to compare with.
- A slow peer that is the only one outside the owner's failure domain. It is reported and kept.
- The host without the array still takes itself for the home of its share of the pages, and its own guests wait for those.

## A lossy owner again

By 0.3.0 nothing made a lossy owner stay, and its test passed narrowly. A takeover that was one round trip longer gave 12 changes of peers in 300 s, where 10 are allowed.
Now an asker that has blamed all of at least two other hosts within two minutes takes further stalls for its own. Steady lateness still counts.
