# Seeds that still fail

**Found** by a model, in searches of new seeds. About one trial in 3,000 fails. `blockpool-sim replay SEED` shows each, until the core changes.

| Seeds | What happens | Cause, from the trace | A fix would be |
|---|---|---|---|
| 93005101 | The array goes back to the middle of a batch. Its writer reopens the disk at that batch, whose last blocks the folder lacks, and reports no unreadable block | `Batch::is_whole` reads through any handle, and that host still has the earlier file open. Another host finds the batch before it, so the real command refuses if a second host runs (R28) | To read those blocks afresh |
| 92021254 | A host that holds no log shows a sound disk as damaged | Probably `while_closed`, which notes a failed opening although the head has changed meanwhile. Nothing tries that again | To note it only under the same head |
| 92008819, 93004436 | An owner whose buffers are full still shows an old failure of upkeep 20 s after the faults | Not known. That trouble ends only with a job | |
| 92008981, 92012891 | A false alarm of a lost durable write | A plain disk's reopen keeps a holder's log, which the check can't tell from the log that overwrites strays ([simulator-misjudges-rare-endings](simulator-misjudges-rare-endings.md)) | To tell the check which log a host has taken |
| Three that no longer play so | A false alarm of a stuck fence | The simulator fails half of all fences of a dead host, also after the faults, and did so five times in a row | To stop that with the faults |

**Open,** and untried. The first three rows have tests in `crates/sim/tests/seeds.rs`. None has been shown on real processes.
