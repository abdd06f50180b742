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

## What is left

Two drains that are both held up past a third, each before another slot, and that are both killed just after that write, still leave older maps until the next drain.
`known_issues/killed-drains-leave-older-map-copies` is expected to fail. One such drain and a slot that rots do the same. These were weighed and not built:

| Option | Why not |
|---|---|
| A lock on the file | A paused drain would keep every other from making its copy, and NFS may be mounted without locks |
| Each drain claims new slots at the file's end before it reads the map, and the last sound ones count | No write could then replace a newer map. But the file would grow with every drain, and earlier versions would read only the oldest copy |
