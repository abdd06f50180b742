# With the marker lost amid a recovery, each command asked for the other

**How it showed.** `recover` had been interrupted, and then the marker was lost. `recover` said to run `array init`, and that said to run `recover`. Only emptying etcd again got out of it.
Found by the author of [another fix](lost-marker-loses-parted-writes.md).

**Promise.** P48 and P50.

**Cause.** `array init` stopped at the unfinished run's claim in etcd before it looked at the marker.

**Fix.** It first puts back the marker that the claim names: the new cluster's if that has won its place, and otherwise the old one's if the folder has that run's requests. A bare mount point has neither, and is left alone.

**Cost.** None.

**Test.** `regressions/without_etcd/lost-marker-stops-recover`, for the old cluster's marker.
