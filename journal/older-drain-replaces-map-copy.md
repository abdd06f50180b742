# A slow drain puts an older copy of the map over a later drain's

**How it showed.** Drains of a busy linked clone overlap. All succeed, and none is killed. The redo log's notes then go bad, and after `--volume-only` drained zeros are the image's again. Found by a tester of the operator's tools.

**Promise.** P34, and what R24 says of the copy.

**Cause.** Nothing is checked after the second round's write.

**Fix.** A drain copies the map again for as long as the record's mark has moved meanwhile.

**Cost.** One more read of etcd for each linked clone and drain.

**What is left.** By reading, a drain that is killed or times out just after its write can still leave the older copy, until the next drain.

**Test.** `known_issues/older-drain-replaces-map-copy`.
