# A drain that was held up past a reopen listed blocks that the disk had given up

**How it showed.** A drain is held up before the second slot of the map's copy. The volume goes back and is reopened. The drain writes its slot, warns and ends. The new redo log's notes go bad before the next drain,
and after `--volume-only` the given-up blocks read as zeros, and not as the image's. Found by a tester of [the fix for killed drains](older-drain-replaces-map-copy.md). Before that fix only the first slot had this effect.

**Promise.** P6 and R24.

**Cause.** The drain fails to read the old redo log again, and gives up without looking at the record. Either slot now counts.

**Fix.** After a failure too, copy again if the record has another mark or redo log.

**What is left.** By reading, a drain that is killed just after that write, or held up for longer than its 30 s, still leaves the slot until the next drain.

**Cost.** One more read of the record after a copy that has failed.

**Test.** `known_issues/held-drain-lists-given-up-blocks`.
