# small-damage-costs-later-batches

**Found** by a model, as tester caveats. Both copies of a small batch's header lie side by side. After a power cut, 8 KiB of damage there costs 20 later writes that are sound.

**Cause,** at f518cb3a. A batch is header, blocks, header, in one piece (store-format.md, Batches). Nothing else says which addresses it changed. So `find_end` in crates/store/src/end.rs can't go past it.

**Fix.** Each batch repeats the headers of those that begin at most 64 KiB before it, in the padding before its second header (`batch/echo.rs`). A reader looks there only if both usual copies are damaged, and the segment is long enough to have had them.
A file for the second copies would have cost every durable flush two more ops. Padding small batches to 64 KiB would have made them five times as long.

**Test.** The script of this name, and `a_run_of_damage_in_small_batches_costs_no_later_batch`.

**Cost.** A batch grows by a block if the echoes don't fit into its padding. The format's version stays, since readers ignore those bytes. Batches of earlier versions have no echoes, and the last batch never has.
