# recovery-leaves-half-restored-folder

**Found** by a model, as tester admin. If etcd is lost after the restore of a layered disk was interrupted, all that it had copied stays on the array for good, and no command names it.

**Cause.** Only the claim in etcd knew the draft. `disk_folders` in `commands/recover/inventory.rs` and `left_out` both pass over `Folder::Draft`.

**Open.** The script of this name shows it.
