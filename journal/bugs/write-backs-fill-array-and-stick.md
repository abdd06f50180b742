# Write-backs fill the array and stick

**Found by** a model, as tester `plain`.

**How it showed.** Four thin plain disks with 14 MiB each were drained at once, on an array of 86 MiB. Each copied about 10 MiB, and then nothing could be logged any more.

**Cause.** Each round counted on half of the same free room, and took one segment even if that did not fit. A round that fails keeps what it has allocated in the volume.

**Fix.** A round takes a step only while all the rest of it would fit, as in the banker's algorithm (`store/src/upkeep/budget.rs`). It stops once others have taken half of its surplus, and tries again after a random pause.
So one disk can always finish. A segment that doesn't seem to fit is measured by the volume's holes, so thick volumes and second tries go on.
Giving the room back was rejected: a hole would put older content over newer. A lock would have made write-back depend on etcd.

**Cost.** A round asks for the room each time that it has taken a 128th of its surplus, so its groups are small on a tight array. Not measured. Where the mount shows no holes, as on NFS 3, a segment that takes over half of the free room is still tried blindly.

**Test.** `regressions/upkeep/write-backs-fill-array-and-stick`.
