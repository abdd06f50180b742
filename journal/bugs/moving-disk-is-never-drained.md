# moving-disk-is-never-drained

**Found** by a model, as tester plain. A plain disk that is attached on another host about three times a second gets nothing written back, and its drain doesn't end.

**Cause,** at f518cb3a. Each takeover ends the job in `run_job` (crates/disk/src/procedures/logging.rs), and loses its round. The new owner needs a fence, a naming, a checkpoint and a whole round before anything is kept.

**Open,** and untried. The script of this name shows it.
