# right-volume-back-loses-writes

Found by a model that tested the fixes. It was a regression of 7859a70e.

**How it showed.** A volume went back by one write of 64 KiB. Write-back put the guest's next 4 MiB on it, and dropped their segments. The operator put the right volume back, as the drain had advised, and those 4 MiB were lost.

**Cause.** Bad samples within 128 KiB passed for a bad spot, even if the last write was among them. So did a lost witness whose samples the guest had written again.

**Fix.** A [witness](../witness-of-write-back.md) that differs stops write-back, until it is back or the whole volume has matched. The exception is content that no old copy would have, so the witness now records what it has replaced.

**Test.** `crates/lab/tests/regressions/proofs/right-volume-back-loses-writes`, and `nothing_is_written_back_to_a_volume_that_lacks_only_the_last_write` and `an_earlier_version_of_the_last_write_is_not_taken_for_damage` in `crates/disk/tests`.

**Cost.** Up to one more read of the volume in a round. Damage to the last write that looks like an old version stops write-back: `one-bad-block-hangs-write-through` is open.
`a_bad_stripe_under_the_last_write_…` zeroed a write to a blank place, which is exactly a rollback. It now puts strange data there.
