# status-forgets-damaged-disk

Found by a model that tested the operator's commands.

**How it showed.** A closed disk's folder had gone back, and its VM could not start. After 26 s `status` said OK and listed the disk as clean, and no alert fired.

**Cause.** A host forgot a disk 30 s after its last use, together with its trouble.

**Fix.** A host keeps a disk whose folder it has found old or damaged, and looks again every 5 s until that is mended.

**Test.** `crates/lab/tests/regressions/troubles/status-forgets-damaged-disk`, and `a_closed_disk_whose_folder_is_old_is_reported_until_the_right_one_is_back` in `crates/disk/tests`.

**Cost.** A few small requests every 5 s for each such disk. [A restart](restart-forgets-damaged-disk.md) keeps the finding too.
