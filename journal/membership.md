# Membership in etcd

Each host holds a key under a 3 s lease, renews it every 0.7 s, and watches the others' keys. Safety never rests on this,
but every false death costs a takeover, a replaced peer and a share of the directory.

The figures are from `membership_costs` in `crates/lab/tests/end_to_end/records.rs`: one etcd 3.4, and all the hosts'
membership code in one process on 6 threads, each with its own TLS connection. One run each, on a 32-core machine whose load
average was between 30 and 175, so read them as rough. Rows marked * had raised priority.

| Version | Hosts | All see each other | etcd at rest, of a core | A silent death is known | Misled by a 6 s stall of etcd |
|---|---|---|---|---|---|
| f883cc4 | 120 | 0.6 s | 7% | 2.6 s | 0 |
| f883cc4 | 1,000 | 73 s | 65% | 3.2 s | 734 |
| 52eef6b * | 120 | 0.6 s | 8% | 2.8 s | 0 |
| 52eef6b *, with the grace below turned off (a one-line edit) | 120 | 0.6 s | 9% | 3.0 s | 110 |
| 52eef6b * | 1,000 | 6.0 s | 66% | 3.5 s | 155 |
| 52eef6b, starved of CPU (1.3 cores for all hosts) | 1,000 | never, in 180 s | | | |

## When etcd stalls, everybody dies

Leases run on while etcd is paused, and all expire when it wakes. Telling the hosts so would start a takeover of every disk.

- *A longer lease* delays every real takeover, and only moves the problem to longer stalls.
- *Delaying every removal* does the same.
- *Chosen:* a host passes removals on only once its own renewals have been on time for a while (1 s, and 8 ms for each host).
  If etcd stalled, this host felt it too. If it felt nothing, the death is news, and is told at once.

That took the misled from 110 of 119 to none. At 1,000 hosts it is not enough: 155 still heard of a false death, while etcd
used 5 to 6 cores to revoke and grant leases and tell everyone of each.

## A slow etcd must not be made slower

The first version read the whole list again after any broken connection, and broke the connection after any renewal that
was 0.7 s late. So slowness caused load. Now a watch resumes from its last revision, a lone endpoint gets the whole lease to
answer, and the periods of re-listing and of coalescing grow with the cluster.

We took the 73 s above to be that loop, and can't show that it was: the next two runs with the fix, on a busier machine, never
converged, and the one that took 6 s differs in priority too. What the failed runs do show is that hosts too starved to renew
in 3 s keep expiring and rejoining, and that each of those events goes to every host.

## What grows

etcd's load at rest is linear in the hosts, and has nothing to do with I/O. Every host hears every change, so a whole site
starting costs the square. Past 1,000 hosts, membership should be split by cell.

## Failing over

etcd-client can balance over several endpoints, but it goes on choosing one that is paused, since its connection is still
up. We didn't measure that, and wrote the alternative first: one connection, and the next endpoint after 0.8 s of silence,
doubling. Any request may then be sent twice, so each is a compare-and-swap that reads back what it finds.
