# long-upkeep-of-closed-disk-never-ends

**Found** by a model, as tester array. On a slow array, cleaning a closed disk takes over five minutes. It is cancelled and begun again for ever, and the space never comes back.

**Cause,** at f518cb3a. `Sweeper::sweep_disks` (daemon/src/sweeper.rs) runs all tidying under `timeout(LOOK_EVERY, …)`, which is 300 s. Each change of the members cancels it too. A round (`clean::clean`) is all or nothing, so the next tidy deletes its copies.

**Open,** and untried. The script of this name shows it.
