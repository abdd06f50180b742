# A pinned name meant other content after the array went back

- **Found by** a model that tested the site.
- **How it showed.** After `recover --allow-older`, a reset to another image gave the pinned name of an earlier reset.
- **Cause.** After a reset, a pin had only an epoch's number, and the older array used that again.
- **Fix.** New content gets a random version, and such a recovery skips a random count of epochs. See [the decision](../a-disks-version.md).
- **Test.** `crates/lab/tests/regressions/going_back/pinned-name-means-other-content-after-array-goes-back`.
- **Cost.** Such a recovery takes a rename for each disk.
