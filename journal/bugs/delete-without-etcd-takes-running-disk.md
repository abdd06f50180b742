# delete-without-etcd-takes-running-disk

Found by a model, as tester flakes.

**How it showed.** With etcd lost and the array full, `disk delete` destroys a running VM's disk, if its folder has gone back to when it was closed.

**Cause.** Without etcd, a delete judged by the head on the array alone.

**Fix.** It asks the daemons that are signed in on the array, and refuses if one knows a later head. A silent one needs `--force`.

**Test.** [The script](../../crates/lab/tests/regressions/in_use/delete-without-etcd-takes-running-disk).

**Cost.** After a power cut that has also cost etcd, making room needs `--force`.
