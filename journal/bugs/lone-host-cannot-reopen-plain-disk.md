# lone-host-cannot-reopen-plain-disk

**Found** by a model, as tester plain. With only one host running, the reopen of a plain disk whose folder has gone back never ends, and says nothing.

**Cause,** at f518cb3a. `inherit_from_folder` in crates/disk/src/procedures/reopen.rs makes a log that undoes the given-up writes. `choose_peers` in takeover.rs wants N peers or a rescue for any log, and this one has no holder that could rescue it.

**Open,** and untried. The script of this name shows it.
