# Membership in etcd

Each host holds a key under a 3 s lease, renews it every 0.7 s, and watches the keys of its cell. Safety never rests on this,
but every false death costs a takeover, a replaced peer and a share of the directory.

The first figures are from before cells bounded the watch, by `crates/lab/tests/end_to_end/membership_costs.rs`: one etcd 3.4, and all the hosts'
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

## Hearing only of one's cell

Every host heard every change, so a site's start or a stall cost etcd the square of the hosts. The pool was split into cells
already. What stood in the way was that a disk may move to any host, which must know whether its owner is alive. Only the
chosen options below were built (109a522); the others lost on paper.

**How hosts agree on the cells**, if none sees them all:

- *By the hosts ever registered.* Steady, but a large cluster with few hosts up has cells with no peers in them.
- *Each splits its own cell at 128.* At 1,000 hosts the cells have 125 give or take 11, so some would always be on the edge.
- *Each counts the members now and then.* They disagree for up to a minute, and a count taken after a stall is near zero.
- *Chosen:* one key, which all watch. Whoever lists its cell also has etcd count all members, and changes the key if it no
  longer fits. Splits are at once. Merges wait a minute, so a restart at 129 hosts no longer reshuffles the pools twice.

Cells go by a hash of the host's number. Its low bits would make them exactly even, but hosts enrolled rack by rack in turn would
then make each cell a rack, with all copies in it.

**Owners in other cells:**

- *Watch each host that a record names.* Watches come and go with every migration, and the daemon must be told which.
- *Go by whether it answers.* Then a broken link between two live hosts starts a takeover.
- *Chosen:* ask etcd, at most four times a second, and only while a read, a drain, a seal or a silent log waits for that host.
  Until etcd has answered, the host counts as alive.

In the simulator (`scale`, per host; before is 695fdb3 with the measuring code of f817dca):

| | 16 hosts | 120 | 250 | 500 | 1,000 |
|---|--:|--:|--:|--:|--:|
| Changes heard, before | 18 | 136 | | | 1,124 |
| Changes heard, after | 18 | 136 | 271 | 399 | 531 |
| Members held, after (before: all) | 16 | 120 | 125 | 125 | 126 |
| etcd operations, before and after | 104, 104 | 103, 103 | | | 102, 103 |

With a real etcd and 1,000 members, on eight cores that builds and other tests were using too. Before and after took
turns, apart from the first run of "before".

| | Before, 4 runs | After, 3 runs at 109a522 |
|---|---|---|
| All agree on the members | not in 180 s, three times; 110 s once | 2.2, 3.8 and 3.1 s |
| Sent to each host until then | 1,395 KiB | 6 to 8 KiB |
| etcd at rest, of a core | 49% | 44 to 52% |
| A silent death is known | 3.4 s | 2.8, 3.5 and 3.1 s |
| Misled by a stall of 2.7 s | 678 | 0, 0, 0 |
| Misled by a stall of 6 s | 0 | 0, 0, 0; but 1 in a run just before that commit |
| Changes sent to each host after that stall | 3,455 | 264 to 273 |

All but the first row of "before" are from the one run that got that far. At 120 hosts, one run each, a death was known after
2.7 s before and 2.5 s after, nobody was misled, and the 6 s stall cost each host 256 and 328 changes.

Wrong guesses:

- *That the long stall was the dangerous one.* With cells alone, 2.7 s misled 242 hosts and 6 s none. A lone etcd had 2.3 s to answer
  a renewal, so a host could sit out a stall that ended its neighbours' leases, and think that nothing had happened. Now a renewal
  that takes 0.7 s starts the grace.
- *That hosts could list first and split afterwards.* At a site's start that sent each host 264 KiB. Counting first made it 21.
- *That a count was enough.* The simulator's seed 19980, with cells of eight, left one cell with two hosts and N = 2, and its
  writes waited for ever. With cells of 128 that is hardly possible, but now no split may leave a cell short of hosts, and such
  a cell asks for a merge.

What it costs:

- A split moves about half of all logs to new peers, once.
- A large log that moves to another cell is copied to new peers before its disk is served. Within a cell the old holders are
  borrowed. Not measured.
- The first read of a disk whose owner is in another cell and powered off waits up to 0.7 s for probes.
- If nearly all hosts die at once, the rest may have no peer in their cells, and their writes wait for the merge: by the timers,
  up to about a minute and a half.
- etcd's own load is still linear in the hosts, about half a core for each thousand, and it counts them all at each listing.

## What a false death costs, and asking the host itself

The grace is a guess, and one host in a thousand still got past it. So we followed a false death through the code.

- *No power-off.* On files, a fence first asks the holder through the mount, and a live one answers.
- *No takeover by a peer,* which also wants a second without heartbeats.
- *A takeover by any host that reads the disk,* such as a migration's destination, with no head start for the handover.
- *Every log on that host is copied* to another peer, with two swaps in the etcd that is already struggling.
- *Homes and the directory move,* and move back.

Now a host that etcd drops is probed, and stays a member while it answers (`log/src/roll.rs`). Delaying every removal until a
probe had failed would have added 0.7 s to each real takeover. So a peer whose log is already silent, and a read that has waited
a second, act on etcd's word as before. The reprieve ends after 30 s, since a peer that can't reach etcd can't take a disk over.

`scale --trouble lapses` takes half the hosts out of the membership for 1 to 8 s, in mid-storm, with no grace. Per host, mean (most):

| | 16 hosts, before | after | 1,000 hosts, before | after |
|---|--:|--:|--:|--:|
| Peers replaced | 6 (14) | 0 (0) | 2 (8) | 0 (0) |
| Hosts talked to | 15 | 15 | 255 (663) | 125 (140) |
| Array ops | 784 | 719 | 613 | 545 |
| Log messages, probes included | 2,994 (3,811) | 2,660 (2,774) | 3,184 (60,995) | 3,730 (5,551) |
| Mean storage wait, ms | 59 | 49 | 20 | 18 |

Its desktops don't migrate, so it shows no takeovers; `end_to_end/cells.rs` does, on real hosts, if the reprieve is taken out.

Failover is as fast as before. On four real hosts, a read through another host after the owner was killed took 1.05 to 1.06 s before
and 1.04 to 1.06 s after. With the owner paused it took 2.6 to 3.4 s and 2.5 to 3.0 s. Five runs each, alternately, on a busy machine.

Not measured: a stall of a three-member etcd's leader, and more than 128 real daemons. The tests of cells have three, among 126
members that are only entries in etcd.

## Failing over

etcd-client can balance over several endpoints, but it goes on choosing one that is paused, since its connection is still
up. We didn't measure that, and wrote the alternative first: one connection, and the next endpoint after 0.8 s of silence,
doubling. Any request may then be sent twice, so each is a compare-and-swap that reads back what it finds.
