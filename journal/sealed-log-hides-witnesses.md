# A takeover dropped the witnesses of blocks that were long applied

**How it showed.** In one seed of the simulator, an owner that was cut off from its peers logged and applied its writes, and the volume then went back. Its successor served old blocks.

**Cause.** A new owner drops the witnesses of the blocks in the sealed logs. But peers that have missed a watermark still have writes which the chain has passed, and which nobody applies again.

**Fix (R34).** Only a write beyond the chain's end costs a witness.

**Test.** `an_old_volume_is_noticed_after_an_owner_has_applied_all_without_its_peers_knowledge`, in `corners/rollbacks.rs`.

**Cost.** None.
