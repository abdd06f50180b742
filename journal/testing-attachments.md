# Testing attachments from outside

A tester who wrote none of the attachments listed what the documents promise, read the code for weak places, and used the real programs as an operator, a manager and guests would.
That found three bugs, of which two are fixed. All three came from reading the code. The random runs found none.

## The promises

| Promise | Source | Result |
|---|---|---|
| No write of an ended token lands after the attach, detach or handover has returned | P16, A2, A6 | **Broken** with a peer that is leaving. Fixed |
| A destination writes nothing before its handover. A write of bytes that are already there is answered | P16, A5 | Held |
| A write that got `EPERM` never lands. An ended token's reads fail | A4 | Held |
| A rightful token is never refused, and its guest works once the faults end | P37, A3 | **Broken** for a VM that returns to a host. Fixed |
| Reads give the latest acknowledged write, through any token and the plain name | P4, P5 | Held |
| A late or repeated detach or handover does nothing, also for a later disk of that name | A6 | Held |
| A token works only on its host, a name only at the Unix socket, and the plain name is read-only | A3 | Held |
| No token outlives `recover`, a release or a delete | A2 | Held |
| `--after` and the hook resume memory only on the disk as it was saved | libvirt.md | `--after` held. The hook is **broken** in one more case than it listed. Open |
| A delete works on a full array, and a restored etcd is refused | P28, P49 | Held |
| An upgrade from 0.2.0 keeps every disk, and 0.2.0 refuses the new records | changelog | Held |

## What broke

### A returning VM got its old token

A VM ran on a host as `DISK@NAME`, migrated away, and migrated back. etcd was away when the destination connected, so the daemon fell back on its last reading of the record, in which NAME meant the old token.
The connection was bound to that for good. After the handover the guest got `EPERM` for every read and write, and its source was gone.

An ordinary attach leaves the new record with its host, but `attach --incoming` asked the owner. It now asks the destination's host, like every change that adds a token. So it fails if that daemon isn't running, where it used to succeed.
The other option was to accept no name without etcd. Then a running VM couldn't reconnect while etcd is down. Test: `regressions/clients/returning-vm-gets-old-token`.

### A detach passed a leaving peer

The owner was cut off from etcd, and went on with its peer. That peer was the only member, and had been told to stop. The command found no log lost, since the peer was a member, and no host to ask, since it was leaving.
It took that for "no host is running", and swapped the record itself. The revoked token's next write was acknowledged, and kept. By the code, the same happens if the last members' leases end between the command's two looks at them.

The command now swaps the record for want of a host only if the record needs no host's memory. Otherwise it waits. Test: `regressions/operating/detach-passes-leaving-peer`.

### A stale snapshot of memory is restored

A snapshot of a VM's memory alone has the same token as a save would. So when a VM stopped with no save, the hook replaced its token before it detached. That was tried once. If etcd was down, only the detach was repeated, and the snapshot then passed for a save.
By the code, so it did if the disk had an incoming token at the stop, or libvirt didn't know the reason for the stop.

Repeating the replacement would keep a disk attached that can't be served, since an attach needs a serving host. The missing fact was whether a detach follows a save. The change `Retire` is a detach that doesn't: it spoils `last_writer` in the same swap,
is repeated like any detach, and has replaced the second attach. For the tokens it is a detach, so A6 and its model stand. Clearing `last_writer` would have made the disk look as if it had just been reopened. Test: `regressions/operating/stale-memory-is-restored`.

## Random runs

Each run had four hosts and three disks: a plain one, one with write-through and one with durable flush. For each disk a manager attached by force, migrated, aborted, detached and repeated old commands, and killed some of its commands after 50 ms to 3 s.
Every guest went on for 6 s after it had lost its token, and reconnected when it could. Writes were of 512 bytes to 9 MiB, some unaligned and some with FUA. A reader used the plain name on random hosts.
Every request and answer was recorded with its times, and three words of each read were checked against the first five promises.

| Runs | Faults, one at a time | Acknowledged writes | Reads | Violations |
|---|---|---:|---:|---:|
| Two of 70 s, before the fixes | Hosts killed or paused, etcd killed or paused, drains, and in one run a full array | 25,413 | 41,264 | 0 |
| Two of 120 s, after them | The same, hosts stopped in order, and in one run a hung or full array | 40,036 | 58,536 | 0 |
| Two of 120 and 150 s, after them | A host cut off from everything, up to all four from etcd, and some of the above | 56,787 | 78,965 | 0 |

They had 1,307 attaches, 614 handovers and 410 detaches, and 373 killed commands. As a control, a run whose manager only claimed to detach gave 4,204 violations in 15 s. The driver was not kept, since torture and the outside check do the same.

## Single scenes that held

- A full array, with writes waiting on all three kinds of disk: each detach and delete took about a second.
- A hung array: detaches returned at once. An attach and a handover took effect, and were still waiting when they were killed after 25 s. Nothing was lost.
- Two hosts, whose peer died under unanswered writes: detach, delete, attach and handover.
- A destination with a waiting write of 32 MiB, across a drain and restarts of its daemon. `evacuate` refused its host.
- A destination's unchanged writes: unaligned, in a disk's last half block, and a trim of 4 GiB. One that differed in its last byte waited, and so did a second connection's that undid it.
- `disk run` on random hosts for 50 s, against 113 releases and adoptions, and evacuations. Each run read what the one before had written.
- etcd restored from a copy, and lost in the middle of a migration. All hosts off, with detaches and a handover.
- Three reopens at once after a power cut, against attaches and late detaches of six disks, twice. Every new token worked, and no old one.
- TCP with `--multi-conn`, 20 bad command lines, and an upgrade from the programs of d766f734, with each version's commands against the other's cluster.

## What the manual now says

- `forget` counts as the word that a host is gone. An owner and its peer that were cut off, and then both forgotten, acknowledged a write after the detach, and kept it when they came back.
- The 16 MiB that may wait without holding up reads are shared by a small host's destinations. With one at that limit, a second one's read waited behind its write of 1 MiB.
- A failed attach can take effect later, since a host repeats an unanswered swap. That is from the code. An attempt to show it with a paused host failed, because the request never reached it.

Not tried: real libvirt, TLS on the NBD port, more than one peer, and more than one member of etcd.
