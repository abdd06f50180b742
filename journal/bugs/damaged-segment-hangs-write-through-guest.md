# damaged-segment-hangs-write-through-guest

**Found** by a model, as tester plain. One logged block of a write-through disk rots before its write-back. Writes to other blocks then reach the volume, but are never answered.

**Cause,** at f518cb3a. `Edit::apply` in crates/store/src/upkeep/edit.rs raises `written_back` only if the whole layer is at home. A block that can't be read stays in every later layer, so no position ever counts as written back.
`make_durable` in crates/disk/src/procedures/queries.rs waits for that.

**Open,** and untried. The script of this name shows it.
