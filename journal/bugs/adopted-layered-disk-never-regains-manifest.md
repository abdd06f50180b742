# An adopted layered disk never gets a lost manifest back

**Found** by a model, as tester operator. A drain only warned, and a later recovery left the disk out.

**Cause.** The adopted volume has the disk's own identity. Setting it aside removes that identity's bin, and an identity without a bin counts as ended.

**Open.** The script of this name shows it. Just keeping the bin is unsafe, by the code: its removal is what stops a paused second run of the command from deleting the name's next volume.
The source needs an identity of its own.
