# Seeds that still fail

**Found** by a model, in searches of new seeds. About one trial in 3,000 fails. `blockpool-sim replay SEED` shows each, until the core changes.

| Seeds | What happens | Cause, from the trace | A fix would be |
|---|---|---|---|
| 94009801, 94016381, 94017121 | Some time after the array has gone back, the folder as a power cut would leave it lacks a later durable write | Not known. It may be the check's fault. The first also fails without the fixes for lost paths | |
| 94026311 | A stale read just after a reopen, once the array has gone back | Not traced. It looks like the false alarms below | |
| 94005364 | Hosts don't leave after all of a disk's holders have died | Not known. Spare copies are in its trace, and it passes without the fixes for lost paths | |
| 93005101 | The array goes back to the middle of a batch. Its writer reopens the disk at that batch, whose last blocks the folder lacks, and reports no unreadable block | `Batch::is_whole` reads through any handle, and that host still has the earlier file open. Another host finds the batch before it, so the real command refuses if a second host runs (R28) | To read those blocks afresh |
| 92021254 and 93030524, which may no longer play so | A host that holds no log shows a sound disk as damaged | Probably `while_closed`, which notes a failed opening although the head has changed meanwhile. Nothing tries that again | To note it only under the same head |
| 92008819, 93004436, 93014629 | A busy owner with little memory still shows an old failure of upkeep 20 s after the faults | Not known. That trouble ends only with a job | |
| 93017402 | While etcd is down, a read through another host has no answer 3 s after its owner's pause has ended. Later reads have | Probably `query`, which waits for a look, and so for etcd's time-out, before it asks the owner again | To ask again meanwhile |
| 92008981, 92012891, 93021561 | A false alarm of a lost write or a stale read | A plain disk's reopen keeps a holder's log, which the check can't tell from the log that overwrites strays ([simulator-misjudges-rare-endings](simulator-misjudges-rare-endings.md)) | To tell the check which log a host has taken |
| 93020074 | A false alarm of a stuck fence | The simulator fails half of all fences of a dead host, also after the faults, and now and then five times in a row | To stop that with the faults |

**Open,** and untried. All but the false alarms have tests in `crates/sim/tests/seeds.rs`. None has been shown on real processes.
