# any-user-reads-guests-disks

Found by a model, as tester clients.

**How it showed.** With the usual umask, the files that hold guests' writes on the array can be read by every user of every host.

**Cause.** Folders on the array got the default mode.

**Fix.** Disks' folders are made without access for others. Each daemon that starts also takes that from `_blockpool-disks`, `.blockpool` and `.sessions`, which covers what earlier versions have made.

**Test.** [The script](../../crates/lab/tests/regressions/lone_bugs/any-user-reads-guests-disks).

**Cost.** Tools that back the array up must run as root or in the folders' group.
