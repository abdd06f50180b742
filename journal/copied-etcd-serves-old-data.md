# A copy of etcd's folder passed if no daemon ran

**How it showed.** After a power cut, etcd came back from a copy of its folder. It called a disk clean whose last writes had been in memory, so the disk was served from older data and nothing waited.

**Cause.** The copy has etcd's cluster id, and no process was left that had seen a later revision.

**Fix** (R35). A daemon that starts compares etcd with [the notices on the array](etcd-member-old-in-partition.md), and changes no record before that. So do `drain`, `recover`, `upgrade` and the commands that change
an image or a disk. Those leave a notice too, so that a copy can't undo a release or a switch. A first attempt posted notices twice a second, and missed a copy that lacked only the last swaps. Now the swap waits for its notice.
At first a command that got no listing within 3 s dropped the check, and succeeded on a copy. It now keeps the question open while it works, and asks once more if it finishes first.

**Tests.** `regressions/without_etcd/copied-etcd-serves-old-data`, the two tests `recovery::old_etcd::a_copy_that_lacks_only_…` and `a_command_that_the_array_keeps_waiting_…`.

**Cost.** A command lists one more folder, and waits up to 3 s for that. If it has written to etcd, it ends with one more write there and a notice.

**What is left.** The case on the other page. A command that fails or is killed leaves no notice, and one whose listing fails goes on unchecked. `status` and the lists don't touch the array, so they
show the copy's records until a daemon or another command has run.
