# slow-copy-drops-vms-whole-run

**Found** by a model, as a tester. A VM is shut down while its layered disk's folder is copied file by file. That backup can pass `disk check`, and be exported with no option as the disk was when the VM started: without all that it had drained or durably flushed since.

That breaks P139: such a copy is as after a power cut, or is refused. The export only says that it may lack its last writes.

**Cause.** The copy has the open head of the VM's epoch. The next epoch deletes that epoch's `.counted` and `.epoch` files before they are copied, and its own files are not in the copy's listing. `find_state` takes `Records::NoneYet` for an epoch that has written nothing, and goes back to the head's base, although the copy has the epoch's whole log. `open_folder` guards against this by reading the head again, which helps only on the live array. The fix of [slow-copy-goes-back-to-snapshot](slow-copy-goes-back-to-snapshot.md) assumed that the `.epoch` file stays.

**Fix.** A sweep keeps an earlier epoch's `.epoch` file while any of its files is needed, and the newest earlier one in any case. Such a copy is then refused without `--allow-older`.
Refusing every open head with batches and no record would also refuse sound snapshots from an epoch's first 4 s.

**What it left** was [slow-copy-outlasts-reset](slow-copy-outlasts-reset.md).

**Test.** The script of this name, which failed before.

**Cost.** One empty file for each epoch that still has data in the folder.
