# An adopted layered disk never gets a lost manifest back

**Found** by a model, as tester operator. A drain only warned, and a later recovery left the disk out.

**Cause.** The adopted volume has the disk's own identity. Setting it aside removes that identity's bin, and an identity without a bin counts as ended.

**Open,** and untried. The bin could stay. The script of this name shows it.
