# A slow drain puts an older copy of the map over a later drain's

**How it showed.** Drains of a busy linked clone overlap. All succeed, and none is killed. The redo log's notes then go bad, and after `--volume-only` drained zeros are the image's again. Found by a tester of the operator's tools.

**Promise.** P34, and what R24 says of the copy.

**Cause.** Nothing is checked after the second round's write.

**Fix.** A drain copies the map again for as long as the record's mark has moved meanwhile.

**Cost.** One more read of etcd for each linked clone and drain.

**Test.** `known_issues/older-drain-replaces-map-copy`.

## If the slow drain is killed

**How it showed.** The slow drain is killed just after it has written the older map, so it copies nothing again. A reviewer had foreseen it, and a script showed it.

**Cause.** One reading of the map went to both slots, and only the first sound slot was used.

**Fix** (R24, `commands/map_copies.rs`). A drain reads the map anew for each slot, and `--volume-only` lists what either slot does. One drain can then spoil only one slot.

**Test.** `known_issues/killed-drain-leaves-older-map-copy`, which holds a drain up before each slot in turn.

**Cost.** A drain that changes the copy makes four flushed writes and not three, or eight and not six for a busy disk. It reads the map once more and the copy twice more. That was not timed. The format is the same.

## If two slow drains are killed

**How it showed.** Two drains are held up past a third, each before another slot, and both are killed just after that write. Both slots then had older maps until the next drain. One such drain and a slot that rots did the same.

**Cause.** A write that can't be fenced went to a place that later drains use too.

| Option | Why not |
|---|---|
| A third slot, or a sequence number in each | One more slow drain covers one more slot. A number shows which map is older, but the newer one has been overwritten |
| A lock on the file | A paused drain would keep every other from making its copy, and NFS may be mounted without locks |
| Each drain takes new slots at the file's end | The file would grow with every drain |
| **A drain takes new slots unless etcd says that the last ones were given back** | Chosen |

**Fix** (R24, `commands/map_copies.rs`, `etcd/map_pairs.rs`). The file has pairs of slots, and the last pair with a sound slot counts. A drain claims a pair in etcd, makes room for it, reads the map, writes both slots and gives the pair back.
A late write therefore lands in a pair that no later drain uses. A new etcd knows of no claim, so the next pair lies beyond the file's end. This replaces both fixes above: a drain copies again only after a reopen, and reads the map once for both slots.

**Tests.** `known_issues/killed-drains-leave-older-map-copies`, `known_issues/map-copy-grows-only-when-claimed` and `a_late_write_to_an_earlier_pair_changes_nothing`.

**Cost.** etcd has one more key for each linked clone. A drain that changes the copy makes two changes in etcd, each with its notice (R35), and five flushed writes. That was not timed. While etcd is full, it warns and makes no copy.
The format has changed: the file grows by another pair, mostly a hole, whenever a copy is interrupted, fails or overlaps another, and after a recovery. It never shrinks, and a full array has no room for a new pair. A file with one pair is as before.

**If the disk goes back meanwhile.** A drain that was held up past a reopen, and then killed, left a map with blocks that the disk had given up, and `--volume-only` made zeros of those. A reopen that finds the last pair claimed now makes a new one,
unless the array is full. `known_issues/killed-drain-lists-given-up-blocks` shows it.
