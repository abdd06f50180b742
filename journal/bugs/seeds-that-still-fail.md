# Seeds that still fail

**Found** by a model, in searches of new seeds. About one trial in 3,000 fails. `blockpool-sim replay SEED` shows each, until the core changes.

| Seeds | What happens | Cause, from the trace | A fix would be |
|---|---|---|---|
| 94005364 | Hosts don't leave after all of a disk's holders have died | A taker and its two peers hold the whole log, and its attempt has ended before the rename, probably since the folder was away. Each new attempt looks only for the old holders, which are dead. The new peers wait for that taker | To repeat the rename |
| 92021254 and 93030524, which may no longer play so | A host that holds no log shows a sound disk as damaged | A reader comes with an old closed head, whose base has been deleted, and leaves before its look has ended. The steward then tried that base again, and never looked. That is from a corner test, and the seeds were not traced again | Fixed: the steward looks too |
| 92008819, 93004436, 93014629 | A busy owner with little memory still shows an old failure of upkeep 20 s after the faults | Not traced. That trouble ends only with a job, and a corner test shows the same for an adopted disk on a slow array | |
| 93017402 | While etcd is down, a read through another host has no answer 3 s after its owner's pause has ended. Later reads have | Probably `query`, which waits for a look, and so for etcd's time-out, before it asks the owner again | To ask again meanwhile |

Eight more seeds are [explained and mended](../proofs-read-afresh.md).
93020074 was a false alarm: the simulator failed half of all fences of a dead host, also after the faults. Those failures now end with the faults.

**Open,** but for the second. The seeds have shifted with the core, so each has a corner test in `crates/disk/tests/hosts/known_limits.rs`. None has been shown on real processes.
