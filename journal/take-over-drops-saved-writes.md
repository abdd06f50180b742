# `array init --take-over` gave up writes that daemons had saved

**How it showed.** Daemons save writes as they are stopped without etcd. Then etcd, the marker and the only manifest are lost. `array init` says that the array is empty, and to add `--take-over`. After that the next drain
deletes the saved files, and `disk adopt` succeeds without a word and without those writes. `recover` would have kept them. A review suspected it, and a tester of the fixes for saved files reproduced it.

**Promise.** P14 and P15.

**Cause.** `init_array` calls an array empty if it has no manifest. The files of an earlier cluster are then taken for merged.

**Fix.** Refuse while the array has files of that cluster's daemons, and point to `recover`.

**Cost.** `--take-over` is refused for such an array.

**Test.** `regressions/without_etcd/take-over-drops-saved-writes`.
