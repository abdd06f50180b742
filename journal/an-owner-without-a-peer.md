# An owner without a peer

A host that finds no peer still opens a disk, to serve reads, take snapshots and write back. It takes no writes. If it then crashed or hung, the disk
waited for a reopen, although the array had everything. Its test of "a lease from every peer" was also true of no peers, so it read on for ever.

| Option | Verdict |
|---|---|
| Take any head with fewer than N peers from its base | Loses writes once N has been raised |
| Keep such a disk closed | A lone host could take no snapshot and do no reset |
| Go on from the folder's end, once the owner's host has another run | Runs have no order and a list of members may be old, so that proves no death. A living owner would sweep the successor's base |
| Have the owner confirm its head after each checkpoint | The taker would have to read the folder after its rename, and rename again |
| **Count only the base (S15)** | Chosen. It is the rule of a closed disk's upkeep |

The head has a flag for this, since a head without peers does take writes where N is 0. The owner renames the head after each checkpoint.

The plan was that a look gives a short lease, which a taker waits out after its rename. That is unsound: a third host can read or take over the new head at once,
and knows nothing of the lease. So there is none, and each read is confirmed after it has come.

`store.cc` got the rule before the code did. Four searches with `lone=1`, of 0.3 to 7.7 million states, are safe. Counting on a flush gives `needed-missing`,
a lease `stale-read`, and a log with writes `write-lost`.

## Reads while etcd or the array is down

At first each read needed both, which broke P44 and P45.

| Option | Verdict |
|---|---|
| Believe whichever answers | An owner that was cut off during a takeover believes an array or an etcd that has gone back since (P11, P12) |
| Demand a seal, or proof of the owner's death | Its disks wait for an operator again |
| A lease of some seconds | A clock that stands still allows old reads for that long (P21) |
| Believe either while the watch is unbroken | Chosen at first. It [gave old reads beside a copy of etcd](bugs/lone-owner-believes-etcd-beside-copy.md) |
| **Believe the array while the watch is unbroken** | Chosen. Cached reads wait while the array is down |

The owner asks both every 0.7 s, and the array for each read. Its *watch* begins when both confirm its head. It breaks when one denies that, or when 2.7 s pass with no confirmation.
A taker that can't seal the owner first renames the head to a *notice*, which nobody serves. It goes on only if both still have that 3 s later. So an unbroken watch would have met the notice.
A third host finds the notice and waits too, which is what the first plan lacked. A notice is a lone head whose owner has run 0, so the format is the same.

An old read now takes a witness that goes back during the notice, is put right before its end, and goes back again. Or it takes a host whose clock stands still through the notice, and then a witness that has gone back.

`a_deposed_lone_owner_believes_neither_…` in succession.rs plays the worst timing in virtual time.

## Readers of closed disks

They use the same watch, under [a rule of their own](readers-of-closed-disks.md).
