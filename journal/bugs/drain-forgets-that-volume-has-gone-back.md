# drain-forgets-that-volume-has-gone-back

Found by a model that tested the store.

**How it showed.** A plain disk's volume went back, and a drain rightly failed. Once the guest had written 16 blocks again, the next drain succeeded with 6,128 of 6,144 blocks old. The episode `rollback_volume` had shown this at times.

**Cause.** A sample was skipped once the guest had written its block again, and nothing remembered a mismatch.

**Fix.** The last write of each round stays checkable until the volume is written there. A mismatch is committed before anything is written over it, and only a whole comparison ends it. [A page of its own](../witness-of-write-back.md) has the options.

**Test.** `crates/lab/tests/regressions/proofs/drain-forgets-that-volume-has-gone-back`, and `no_drain_succeeds_until_the_last_old_block_is_written_again` in `crates/disk/tests`.

**Cost.** Up to two more small reads for each round and drain. After a mismatch, drains read the volume as far as the rounds have not.
