# trim-waits-for-the-room-it-frees

**Found** by a model, as tester newdata. A thin plain disk's guest trims far more than it writes. If the new blocks alone don't fit, the trim is never written back, so the array stays full and no drain ends.

**Cause.** In `write_back` (`crates/store/src/upkeep/home.rs`), `Budget::new` fails with `Full` before any trim is made, and a round with `only` drops all extents without a slot, which trims are. A round with no limit goes by address, and fails before it gets to a later trim.

**Fix.** A round that fails for lack of room is followed by one that writes only the pass's trims. It commits, so they are not made again while the array stays full.

**Test.** The script of this name, which failed before.

**Cost.** One more scan of the unwritten map for each round that fails so. The round of trims needs room for its layer, and is not tried if the array reports room and still refuses the volume's writes.
