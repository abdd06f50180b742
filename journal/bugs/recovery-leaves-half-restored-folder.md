# recovery-leaves-half-restored-folder

**Found** by a model, as tester admin. If etcd is lost after the restore of a layered disk was interrupted, all that it had copied stays on the array for good, and no command names it.

**Cause.** Only the claim in etcd knew the draft. `disk_folders` in `commands/recover/inventory.rs` and `left_out` both pass over `Folder::Draft`.

**A wrong guess.** It doesn't stay for good. The sweeper removes a draft that has had no claim at two hourly looks. Only the word to the operator was missing.

**Fix.** `recover` names each such draft. It doesn't remove one, since a paused command of the old cluster could publish it when it is half removed.

**Test.** The script of this name.

**Cost.** None.
