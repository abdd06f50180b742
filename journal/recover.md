# One way back when etcd is lost

At 2db79e1 there were two procedures for a lost etcd, both by hand, and following them did harm:

- After restoring a backup, `disk reopen` fenced only the owners that the backup knew. A write that was stuck on its way from any other host
  landed later, on top of data that had been acknowledged and drained.
- Without a backup, each disk was adopted, and each adoption looked at every hidden name on the array. That extrapolated to eight days for 4,000 disks.
- The guide's `systemctl kill` also killed the writer processes, after which no disk on a network mount could be reopened until the hypervisors rebooted.

`blockpool recover` (R27) replaces both. The code for living with a backup went first, in cded5e1. [The model](recovery-model.md) checks the order of the steps.

## Options

Only the chosen ones were built. The others were ruled out by the reasons given here, and not by measurement.

| Question | Option | Why, or why not |
|---|---|---|
| How to reach the old daemons | Their ports | Their addresses were in etcd, and a host that is cut off from the network may still write to the array |
| | The marks of their sessions | A daemon may have no session, the stand-in has no marks, and it is the writer process that answers there |
| | Empty files in a folder for each cluster | Chosen. A name can't be torn. Each daemon pays two lookups every 2 s, for ever |
| When a daemon ends | As soon as it has logged everything | If the command then refuses, and etcd is repaired, every disk has lost its log's holders and needs a reopen |
| | When the array passes to the new cluster | Chosen. Until then nothing is given up. It exits with 1, so the unit's `Restart=on-failure` starts a daemon that joins by itself |
| How a peer knows that it isn't needed | Owners list their disks, and the command matches them with the peers' logs | Exact, but the answers need content |
| | It waits until it holds nothing | Chosen. The owners stay up, and their heartbeats empty the peers |
| How to replace the marker | Numbered markers, of which the highest counts | Every check of the marker would need a listing, or a lookup of a name that is missing |
| | Link a draft exclusively, and rename that draft | Chosen. Checks still read one file, and a draft can be renamed only once |
| How a recovered disk waits | A flag in the record | Every path of a takeover would have to honour it |
| | A segment on a host that never existed | Chosen. R8 does the rest, and the log's state machines are unchanged |
| What a second run does with the first one's records | Keep them, and add those that are absent | The two may have found different unfenced sessions, or have been given different flags |
| | Drop them in the transaction that takes the claim | Chosen. No host has seen them |

## Figures

4,000 clones on the slow mount, at 5 ms and with three idle daemons, built from 3f08058 in the debug profile:

| Step | Time | Array ops | Bytes |
|---|--:|--:|--:|
| `recover` | 69 s | 96,195 | 3.9 MB |
| `disk reopen --all`, with empty chains | 19 s | | |

That is one run, on 32 cores with a load average above 230, so the times say only that five minutes are enough. A test counts the ops instead: 655 for 20 disks
and 4,667 for 200. The lab's mount keeps a descriptor for every file that a kernel has looked up, and ran out of its 20,000 while the clones were being made.
They were made in two halves, with the mount restarted after each and again before the reopen.

## What failed, and wrong guesses

- The first version only read the manifests. The model showed that a paused reopen could then add one whose redo log is never made. Each is now written again.
- A first draft of the marker was named after its cluster. Two runs share that name, so a paused one could have made the draft again and renamed it over a later
  cluster's marker. Drafts now have random names, and the exclusive link says which one won.
- A daemon at first added its unlogged bytes to its mirrored ones. Once the former came to include a dead owner's log, a peer reported twice what it held, and a test
  noticed. It now counts the logs of each disk once.
- An owner that gives its segment up without etcd seemed bound to leave its peers holding logged writes for ever. It doesn't, since a heartbeat follows each batch at once.

## What is left

- **A peer can't log a dead owner's writes.** Taking a disk over needs etcd. So losing etcd and one host together loses that host's last seconds, although a peer has them.
  The command names the peer, which keeps them for as long as the operator hopes for the old etcd.
- A host can be named although nothing is at risk: a peer whose segment was being replaced when etcd went hears of no later batch.
- If the old etcd comes back while the command is paused between stopping the daemons and telling them to end, they take clients again. What they then acknowledge and
  don't log is lost, and the command has already been told that all was logged.
- An array that has lost its marker has lost the name of its notices too, so its daemons aren't asked. Their sessions are still fenced.
- The notices and the marker need a little room, so an array that is quite full must be given some first.
