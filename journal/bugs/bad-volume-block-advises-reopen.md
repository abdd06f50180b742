# bad-volume-block-advises-reopen

**Found** by a model, while testing the preview. A drain that failed for a rotten block of the volume pointed to a reopen, which found nothing.

**Cause.** A bad block of the volume and a damaged folder were one trouble, with one advice.

**Fix.** `Trouble::HomeDiffers` has its own: put the volume back, write the block again, or export the rest.

**Test.** The script of this name. **Cost.** A new variant in the hosts' protocol.
