# `array init --take-over` ended daemons that held writes

**How it showed.** etcd, the marker and the only manifest are lost, and the daemons run. `array init` says that the array is empty, and to add `--take-over`. That ends the daemons, and their unlogged writes are lost without a word.
`recover` would have kept them. Found by a tester of [the fix for daemons that have saved theirs](take-over-drops-saved-writes.md).

**Promise.** P14 and P47.

**Cause.** `init_array` looks for manifests and saved files. Running daemons save nothing until they are asked, and `take_array` only tells them to end.

**Fix.** Refuse while the array has a redo log and that cluster has a daemon signed in, and point to `recover`.

**Cost.** `--take-over` is also refused if the redo log is a leftover, and the daemon has crashed.

**Test.** `regressions/without_etcd/take-over-ends-daemons-with-writes`.
