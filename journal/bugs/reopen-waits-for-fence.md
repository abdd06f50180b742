# reopen-waits-for-fence

**Found** by a model, as tester plain. A plain disk whose folder has gone back can't be reopened, and so is not served, until a dead former owner is fenced.

**Cause,** at f518cb3a. `inherit_from_folder` in crates/disk/src/procedures/reopen.rs fences first, since it compares the volume during the reopen. Reads don't need that comparison, as they go by the map.

**Open,** and untried. The script of this name shows it.
