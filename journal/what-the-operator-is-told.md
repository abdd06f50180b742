# Telling the operator only what was just confirmed

**The problem.** 0.3 s after an owner was killed, `disk list` (5d7203d) showed its disk as `dirty` with all its copies,
which the guide called the sign that another crash is safe. With the array paused for 30 s, `status` said OK. Both
believed the absence of bad news: the first a membership that outlives a crash by 3 s, the second a count of errors, which
a hang never raises.

## Copies

- *A shorter lease.* It narrows the lie and doesn't end it, and false deaths cost takeovers. Not built.
- *Ask only the owner,* which hears heartbeats. Its word is up to seven heartbeats old, and it can't speak when it is the
  one that died. Not built.
- *Compare versions on owner and peers.* Two hosts never answer at the same instant, so a busy disk would always look short.
  Not built.
- **Each host lists the segments that it holds, in the one answer that it gives anyway** (8cf303b). A peer can't forget part
  of a segment (R2, R4), so the right incarnation with every segment of the record has the whole log. The owner names the
  segment that it uses, which exposes a record that has changed since it was read.

A silent host is waited for, and the others' answers age meanwhile. So they are asked again, without it. On 16 hosts with
4,000 disks that all had a client, in the dev profile on a machine with a load of 30:

| | `disk list --json` | Short of copies |
|---|---|---|
| All up, three runs | 103 to 119 ms | 0 |
| Right after one was killed | 216 ms | 250 |
| Right after three more were paused | 2,107 ms | 1,009 |

## The array

- *`status` probes the array itself.* It would see only its own machine's mount, could hang, and gives Prometheus nothing.
  Not built.
- *Time the hosts' own requests.* Free, and kept, but an idle host has none.
- **Hosts also probe:** the marker every 3 s, and each volume with a client after 6 s without a request.

The probes of volumes are the price. By arithmetic, 4,000 desktops that never reach the array cost it 667 reads a second, 3.3%
of 20,000. To skip them while the array is busy would save that, but then the 15 s would hold only sometimes. Volumes with no
client are not probed: every host would need the list of all disks, and a hang there delays nobody. Nor are the stand-in's,
which can't hang alone.

The 15 s are spent as 6 s between probes, 0.25 s between checks, 4 s before a request counts as hung, 2 s between scrapes and
2 s between evaluations. That leaves no room for a `for` in the rules, so the daemon's 4 s do its job.

In `health.rs`, on idle clusters, `status` showed a paused array after 7.0 s, and a hung volume, a hung mount and a missing
mount together after 10.0 s.

## A slow peer

It takes ten late heartbeats to tell one, and an idle host sent one a second. `status` named a stuttering host after 12.1 s
(e9036e7), which leaves Prometheus too little. Idle hosts now send two a second, and it takes 6.3 s (4148181). A peer that only
loses a packet now and then still shows only under load, as there are too few heartbeats to lose.
