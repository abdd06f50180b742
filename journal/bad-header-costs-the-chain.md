# One bad bit in a header cost the whole chain

**How it showed.** With one bit of a batch's header flipped, the disk waited, and reopen gave up every write that was not on the volume.
After a power cut, a flip in the last header lost its batch without a word.

**Cause.** A header has no second copy, and nothing else says which blocks follow it.

**Fix (R32).** Its keyed hash can correct one bit. The reader knows how the next header must begin: with its position and the hash before it, which no guest knows.
If the block at the chain's end is within a bit of that, it tries each bit. The owner and `disk restore` say that they have done so.

**Tests.** `a_bad_bit_in_a_header_loses_nothing` in `corners/damage.rs`, and `any_bad_bit_of_a_header_is_mended_and_leaves_it_a_landmark` in `redo/tests.rs`.
Two tests expected one bit of a header to cost the chain. They now expect that of two bits.

**Cost.** Nothing for a sound redo log. A header that is damaged or torn behind its beginning costs each reading a hash for each of its bits, 32,768 at most, on the log's thread.
That doubles the time of the redo log's fuzz test, from 45 s to 90 s.

## Damage that can't be mended

**How it showed.** A lost header, a bad bit in the block map, or an unreadable sector where the next header would go made the disk wait. Reopen then gave up all 20 of 20 flushed writes.

**Fix (R18).** The disk still waits, since the operator must hear of the loss. But reopen now logs the old redo log's sound writes in the new one, before that has its name (`redo/remains.rs`).
The next owner applies them, so the command still never writes a volume. A lost header may have had the drained version of a block of which an earlier batch has an older one, because a note
passes batches only in steps of 1.5 MiB. So notes now carry the applied mark, and what that covers is left out.

**Tests.** `a_lost_header_costs_only_its_own_blocks` and the three after it in `corners/damage.rs`. Three of them were expected to fail, and asked that an owner apply those writes unasked.
They now give the redo log up as reopen does, and ask for the same blocks. Also `nothing_is_carried_over_that_could_undo_a_drain` and `a_sound_chain_is_carried_over_…` in `redo/tests.rs`,
and `a_reopen_keeps_the_writes_around_a_lost_header_…` end to end.

**Cost.** A note has one more field, in what was padding, so its format keeps its number. Such a reopen reads the chain twice, and needs room for a copy of what is unapplied: on the array, and for one disk at a time in the command's memory (1.5 GiB at most).

**Tried beside a damaged note, and undone.** A review of this fix found that nothing at all is taken over then, since the lost note may have had a drain's applied mark. But a drain also waits for the record's mark (R25),
so b5493cd took over all that lay before a lost header beyond that mark. A tester of that change then [lost sound data with it](salvage-undoes-applied-writes.md), which is worse than the bug.

**Beside a damaged repeat.** The newest note often only repeats the other with the next number, since both must vouch. The command can compute that repeat's checksum. If the damaged block has it, nothing
was lost with that note, and the sound writes are taken over. That costs nothing. `a_lost_header_beside_a_damaged_note_costs_only_its_own_blocks` shows it, and was expected to fail.

**Beside a lost note.** A header can now be [rebuilt from the next one](salvage-undoes-unnoted-writes.md). If that makes the chain whole up to both marks, its writes are taken over whichever note is lost,
just as an owner would apply them from the older note. `a_lost_header_beside_a_lost_note_costs_nothing` shows it, and was expected to fail.

The same holds for [the last header, and one that is lost with its data](salvage-undoes-unnoted-writes.md#a-header-that-is-the-last-or-is-lost-with-some-of-its-data).

**Left.** The first two hold only for a header whose outline is lost too, or that has none.

- A lost header takes the addresses of its blocks with it. Such a block gets its last version from before, even if the lost one [had just been applied](salvage-undoes-unnoted-writes.md) and no note said so yet.
- Nothing is taken over if the newest note is lost too, or is damaged and no such repeat, and nothing from before a lost batch that the record's mark covers and the note's doesn't. Either [could undo a drain](carried-writes-undo-a-drain.md),
  and only a full second copy of the headers would tell. `two_lost_headers_beside_a_lost_note_…` is expected to fail.
- Nor is what doesn't fit the first ring taken over, or what follows 48 MiB without a header.
- If [write-through](switch-costs-sound-writes.md) has just been switched off, reopen may put an older version over a lost header's block, as above.
- `disk restore` takes nothing from such a redo log. A linked clone with a bad block map [still loses the zeros since its last drain](clone-without-map-has-no-way-out.md).

## Tried: a distant copy of each header

It was built for the first ring, and is not in this repository. Each batch wrote its headers again at the same places of the last ring, discards covered both, and reopen took a copy where a header was missing.
Two lost headers beside a lost note then cost nothing. But each header took a request of its own, which doubles those of a small batch. Five of the twelve tests in `crates/sim/tests/pacing.rs` failed:

| Under a burst | Limit | With the copies |
|---|--:|--:|
| Longest write, while the backlog should have room | 0.05 s | 5.5 s |
| p99 of reads there | 15 ms | 31 ms |
| Oldest dirty block on long paths | 70 s | 78 s |
| Least share of a writer, on 120 hosts | 1.85 | 1.10 |

So did five in `corners/space.rs`, three of them on a full array, where the copies had no reserve. A reserve for them, and one request for all the copies of a large batch, were not tried. Neither saves a small batch its second request.
