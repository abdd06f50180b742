# two-bad-blocks-hang-write-through-guest

Found by a model that tested the store.

**How it showed.** With 8 KiB damaged where a write-through guest had written last, none of its writes was answered any more.

**Cause.** Write-back forgave exactly one bad sample, and took two for an old volume.

**Fix.** Bad samples that lie within 128 KiB of the first, among sound ones, are one bad spot. That is recorded and fails drains, and write-back goes on.

**Test.** `crates/lab/tests/regressions/upkeep/two-bad-blocks-hang-write-through-guest`, and `a_bad_stripe_under_the_last_write_fails_drains_but_stops_no_write_back` in `crates/disk/tests`.

**Cost.** A rollback that lost only such a spot no longer stopped write-back, which [lost writes](right-volume-back-loses-writes.md). Bad samples that lie further apart still stop it.
