# export-steps-back-after-late-rename

**Found by** the check's `failing_array`, once that no longer excused exports under a new head. An owner lost its mount for 8 s. An export from that time had writes that the next one lacked. No write was lost.

**Cause.** The script shows this one, in five runs of six. In the check, the taker may instead have failed to list the folder. A taker chooses its base, and its rename is held up. A holder rescues the sealed log, and an export ends at that file. Then the rename lands, with the older base.

**Fix.** A holder that goes on running writes an *interim* rescue, which has numbers of its own. Takeovers and reopens use it like any other, and exports stop at the newest record as if it were not there.
Nothing in it has been reported as durable. When that holder stops it makes a record of the rescue, so an export after an orderly shutdown has every write. Rescues of earlier versions are exported as before.

| Other option | Why not |
|---|---|
| Look for a rescue before each try of the rename | One that hangs still lands late |
| Running holders write spare copies | A power cut would then need a reopen where it needs none now |
| Exports keep to the rescue until the new epoch has logged | Sweeps would wait on a full array, and a head doesn't say which epoch it follows, so a rival's partial log could pass |

**What is left.** A holder may be stopped while the rename is held up, and the rename may land after an export has ended at its rescue. That has [its own fix](export-steps-back-from-stopped-peer.md).

**Tests.** The script of this name, which failed before. export-steps-back-from-rescue shows the record. The check no longer excuses a step back from a rescue.

**Cost.** While a disk can't be taken over, as when its owner has died and etcd is down, an export lacks the last seconds' writes that only an interim rescue has. It says that the disk was in use.
A host with such a rescue doesn't end while the array takes no new file.
