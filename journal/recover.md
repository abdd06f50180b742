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

## etcd is lost in the middle of a handover

The audit lost etcd while guests moved. A new owner had gathered 21 blocks and was waiting for its last swap, so it logged nothing, and the former owner and its
peers kept copies that no record would release. `recover` refused with every daemon running, and `--abandon-hosts` lost acknowledged writes. The torture test had kept its
guests in place for this scene, and so never saw it.

Letting the former owner log again was no option, since it is sealed and the new owner may be writing the ring. So the new owner finishes what it can (1aa63a2):

| etcd is lost | What happens |
|---|---|
| Before the first swap | The owner is unchanged, and logs |
| After it, and nobody has seen the record | The same. No takeover is running that could write |
| After it, the answer is lost, and a holder of the log has seen the record | That host passes the record on, and the new owner goes ahead |
| While sealing | Seals need no etcd, and a quiet writer needs no fence |
| Before the sessions are listed | Every former owner is asked whether it is quiet. If one doesn't say so, `recover` refuses |
| After a fence | The new owner logs. The fenced host can't log its *other* disks until etcd has its next session, and `recover` refuses |
| With the log gathered, or the last swap's answer lost | The new owner logs without the swap |
| Before the old copies are dropped | They stop counting once the owner says that all is logged |

The copies are not dropped, and their watermarks are not raised. An owner that has inherited an empty log writes no batch, so a raised watermark would lie beyond
the chain's end, and the next takeover would call that damage.

`crates/log/tests/corners/lost_etcd.rs` loses etcd at each of its calls in turn, in one handover, in two that overlap, and with the former owner's writes hanging. It then reads
the disk from the array alone. It fails without any one of the five changes, and also if an owner answers before it has logged, or a takeover doesn't wait for a silent former owner. It has one
peer for each disk, and its array lets a fenced host write on, so it doesn't show the sixth row. The simulator never asks hosts to log for a recovery.

On real processes, the audit's episode made `recover` refuse in 3 of 4 losses of etcd before the change, and in none of 47 after it (12 on files, the rest on the stand-in, 5 of them with two peers).

## What is left

- **A host whose session has ended can't log without etcd**, since R12 lets only a recorded session write. A handover that overtakes another fences a healthy host, so this needs no second fault.
- **A peer can't log a dead owner's writes.** Taking a disk over needs etcd. So losing etcd and one host together loses that host's last seconds, although a peer has them.
  The command names the peer, which keeps them for as long as the operator hopes for the old etcd.
- A host can be named although nothing is at risk: one of several peers may hold a write that was never committed.
- If the old etcd comes back while the command is paused between stopping the daemons and telling them to end, they take clients again. What they then acknowledge and
  don't log is lost, and the command has already been told that all was logged.
- An array that has lost its marker has lost the name of its notices too, so its daemons aren't asked. Their sessions are still fenced.
- The notices and the marker need a little room, so an array that is quite full must be given some first.
