# slow-copy-outlasts-reset

**Found** by a model, as a tester. A desktop is shut down, reset and used again while its folder is copied file by file. The backup passes `disk check`, and is exported with no option as the disk was when its VM started: without what that had drained before the copy began.

That breaks P139: such a copy is as after a power cut, or is refused.

**Cause.** What [slow-copy-drops-vms-whole-run](slow-copy-drops-vms-whole-run.md) has left. A reset frees all of the epoch's files at once, and the next epochs delete its `.epoch` file. The copy has that epoch's open head, its base and nothing else, which `find_state` takes for an epoch that has written nothing.

**Fix, in part.** A folder keeps the last 16 earlier `.epoch` files, and not one. [What that leaves](slow-copy-outlasts-many-runs.md) is open.

**Cost.** Up to 15 more empty files for each disk.

**Test.** The script of this name, which failed before.
