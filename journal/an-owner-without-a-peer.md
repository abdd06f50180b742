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
and knows nothing of the lease. So there is none, and each read shares a look at the array and etcd, as for a closed disk. While either is down, a lone owner's reads wait.

`store.cc` got the rule before the code did. Four searches with `lone=1`, of 0.3 to 7.7 million states, are safe. Counting on a flush gives `needed-missing`,
a lease `stale-read`, and a log with writes `write-lost`.
