# A drain makes no copy of the map while etcd or the array is full

**How it showed.** A linked clone's guest writes zeros. `blockpool drain` runs while etcd is out of space. It warns, and exits with 0. The redo log's notes then go bad, and `--volume-only` gives the image's blocks for those zeros.
A full array does the same if the drain needs a new pair, as the first one after a recovery or after an interrupted copy does. Before pairs were claimed, both drains made their copy. Found by a tester of that fix.

**Promise.** R24: drained zeros outlive the redo log.

**Cause.** `copy_block_map` writes nothing without a claim in etcd and room for the claimed pair, although the file has slots that need no room.

**Fix.** If it fails, it writes the map to one slot of the pair that counts. However late that write lands, a later drain's map stays in the other slot. A held drain that has claimed that pair can still write over it, so the warning stays.

**Cost.** One more write after a copy that has failed.

**Tests.** `known_issues/full-etcd-skips-map-copy`, `known_issues/full-array-skips-map-copy`.
