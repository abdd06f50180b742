# small-damage-costs-later-batches

**Found** by a model, as tester caveats. Both copies of a small batch's header lie side by side. After a power cut, 8 KiB of damage there costs 20 later writes that are sound.

**Cause,** at f518cb3a. A batch is header, blocks, header, in one piece (store-format.md, Batches). Nothing else says which addresses it changed. So `find_end` in crates/store/src/end.rs can't go past it.

**Open,** and untried. The script of this name shows it.
