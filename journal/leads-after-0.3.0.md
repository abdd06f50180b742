# What the fixes of 0.3.0 may have left

The models that made and tested the fixes read these gaps in the code. None has been shown on the real programs, so none has a test yet. One that is shown moves to the README's known issues.

## May lose data, answer wrongly or leak

| Part | Lead |
|---|---|
| Starts | A second start takes a running VM's disks, and auto-resets them, if that VM's daemon is down or silent just then. A start must go ahead on silence, or a dead host's desktops would need a fence |
| Starts | Nothing locks a plain disk's volume while its daemon is down |
| Handovers | `handover --to` has no guard if the source's daemon is silent or has restarted |
| Forgotten hosts | An owner and its peer that are forgotten, and have lost the array too, don't stop a reopen |
| Saves | `disk delete` and `disk release` ignore a saved VM and an overlay. A power cut within a second of a disk-only snapshot leaves its overlay unmarked |
| Saves | A snapshot of the memory and a later save share a stamp if the save was queued behind it, or the watcher was killed |
| Saves | A changed read-only disk goes unnoticed if etcd was down at the save, or one writer stayed attached |
| Upgrades | An idle VM that has run through the upgrade from the preview is guarded only against the hook's starts. `disk attach`, a plug and Proxmox can take its disk |
| Exports | One can step back if it ended at a rescue, or at a plain disk's checkpoint that has yet to count |
| Old folders | A folder that loses only its last 10 s in a power cut goes unnoticed. One that has gone back and takes over 5 s for a read gets a new head |
| Copies of the array | `recover` knows an old one only on a host that `init` or `join` has set up |
| Lost segments | Only a drain mends a broken trail. A durable flush and then a move leave the disk waiting |
| Plain volumes | A drain only samples the volume. An adopted one without fingerprints that goes back is noticed only in blocks that its owner has served |
| Frozen hosts | One that is frozen just after reading its fence mark can still send that write |
| Imports | A raw disk that holds one container or compressed stream and only zeros besides is converted, unless it is named `.raw`. A writer that stalls for a whole import goes unnoticed |
| Upgrades | A clone without a digest that the preview has upgraded is not served, and its release is unchecked. A slow copy of 0.2.0's array in which blocks were only overwritten passes |
| Restores | A restored qcow2 overlay doesn't bring back a deleted image that it rests on |

## Others

- A drain that is stuck on a rotten block advises a reopen, which names the damage and mends nothing.
- An interrupted revert or resize leaves the size in etcd old, and nothing repairs it. A client that is offered that size while the array stalls gets only errors.
- `status` doesn't show how much of a volume is unchecked. `disk check` does, but doesn't check manifests.
- A peer that is paused while etcd is full never rejoins.
