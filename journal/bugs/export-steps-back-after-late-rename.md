# export-steps-back-after-late-rename

**Found by** the check's `failing_array`, once that no longer excused exports under a new head. An owner lost its mount for 8 s. An export from that time had writes that the next one lacked. No write was lost.

**Cause.** The script shows this one, in five runs of six. In the check, the taker may instead have failed to list the folder. A taker chooses its base, and its rename is held up. A holder rescues the sealed log, and an export ends at that file. Then the rename lands, with the older base.

**Open,** and nothing was built. The script export-steps-back-after-late-rename shows it. Looking for a rescue before each try of the rename would not stop one that hangs and lands late.
Holders that still run could write a spare copy instead, which exports ignore. Until then the check doesn't hold later exports to one that may have ended at a rescue.
