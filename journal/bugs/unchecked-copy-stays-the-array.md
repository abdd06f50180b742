# unchecked-copy-stays-the-array

**Found** by a model, as tester newcore. A running host's mount comes to hold a copy of the array while etcd pauses. It stays on that copy, and confirms durable flushes and drains that the array lacks.

**Cause.** `Mount::check_is_shared` (crates/array/src/files/mount.rs) accepts a directory if the trial gives no answer: the file can't be made, or `do_others_see` (crates/daemon/src/copies.rs) gets no members from etcd, or no host answers in 2 s.
`Mount::look` then takes the directory for known, and never tries again.

**Open.** The script of this name shows it.
