# An adopted layered disk never gets a lost manifest back

**Found** by a model, as tester operator. A drain only warned, and a later recovery left the disk out.

**Cause.** The adopted volume has the disk's own identity. Setting it aside removes that identity's bin, and an identity without a bin counts as ended.

**Fix.** A disk that has a folder and no bin gets another place for the draft of its first manifest. A retirement removes that place first, as it does the usual one.
Just keeping the bin is unsafe: its removal is what stops a paused second run of the command from deleting the name's next volume. A source with an identity of its own would not help disks that are adopted already.

**Test.** The script of this name. **Cost.** Two more ops for each removal of a disk or an image.

**Script.** adopted-layered-disk-never-regains-manifest.
