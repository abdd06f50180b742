# torn-batch-outlives-delete

**Found** by a model, as a tester. A power cut tears a batch, and an ordinary reopen follows. That batch's whole segment, with the guest's earlier data, then stays on the array after the disk is deleted. No command says so.

That breaks operations.md, Deleting disks. power-cuts.md names `ID.given-up` only for a reopen of damaged or old files. Only root and the folder's group can read it.

**Cause.** `find_end` lists a torn batch's segment in `given_up`, and the reopen links it into `ID.given-up` without a word. `disk delete` removes only the disk's own folder.

**Fix.** A delete or a release names that folder if it exists. It doesn't remove it: the manual leaves that to the operator, and a restore in place begins with a delete, which would then take the last copy of the given-up writes.

**Cost.** One listing for each removed disk.

**Test.** The script of this name.
