# idle-disks-garbage-keeps-array-full

**Found** by a model, as tester flakes. Idle disks never give up their overwritten data. So an array that is mostly garbage stays full, and other disks can't be logged or drained.

**Cause,** at f518cb3a. `upkeep_conditions` in crates/disk/src/procedures/logging.rs sets `is_full` only if this disk's own batch was refused. Only then does `ask_for_job` call `Writer::make_room`, which drops the slack.
A disk that writes nothing never gets there. `step` in tidy.rs always cleans with the full slack, and no sweep visits a closed disk for lack of room.

**Open,** and untried. The script of this name shows it.
