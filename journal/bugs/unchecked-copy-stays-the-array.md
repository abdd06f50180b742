# unchecked-copy-stays-the-array

**Found** by a model, as tester newcore. A running host's mount comes to hold a copy of the array while etcd pauses. It stays on that copy, and confirms durable flushes and drains that the array lacks.

**Cause.** `Mount::check_is_shared` (crates/array/src/files/mount.rs) accepts a directory if the trial gives no answer: the file can't be made, or `do_others_see` (crates/daemon/src/copies.rs) gets no members from etcd, or no host answers in 2 s.
`Mount::look` then takes the directory for known, and never tries again.

**Fix.** A directory that nobody has vouched for is only read. Each create, write, flush and rename there repeats the trial, until that has had an answer. A running host asks the hosts of its roster, which needs no etcd, and one denial outweighs any confirmations.
See [the decision](../telling-a-copy-from-the-array.md).

**Test.** The script of this name, also with `REPLICA=1`.

**Cost.** After a new mount a host logs nothing while another host is silent and none confirms the directory.

**A mistake on the way.** At first a denial outlasted the denying host's use of its own directory, so a daemon never started on a new array. `any-user-reads-guests-disks` showed that under load.
