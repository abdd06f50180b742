# restarted-write-through-guest-gets-no-answer

**Found** by a model, as tester plain. One write to a plain write-through disk takes over 100 times the array's latency. A guest that keeps being restarted elsewhere gets no answer at all.

**Cause,** at f518cb3a. `make_durable` in crates/disk/src/procedures/queries.rs waits for a batch, a checkpoint, a whole job of write-back and a second checkpoint. Each of the last three makes, flushes and reads back new files.

**Open,** and untried. The script of this name shows it.
