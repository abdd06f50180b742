# A bad sector cost the whole redo log

This covers `bad-sector-defeats-both-notes` and `bad-sector-loses-whole-redo-log`.

**How it showed.** One unreadable sector among the notes, even in an unused slot, made a redo log unreadable. So did one in a block of data, which cost
the other 39 durably flushed writes. `disk restore` refused such a snapshot, and for any bad block offered only the volume alone.

**Cause.** All notes were one read, headers were read with their neighbours, and a failed read was only ever repeated whole.
After a power cut, one flipped bit of data also ended the chain, and reopen gave up all of it.

**Fix (R32).** `CarefulRead` halves a range that keeps failing. A failure counts only if a control block can be read right after it, and a block is
given up after eight of those. Takeovers, the check of R25 and the commands all use it. An unreadable slot is a damaged note, and is overwritten before
the ring goes on, since a newer note could turn up there again. After a reopen the chain goes on past bad data that a later header vouches for, and
past any unreadable data. `disk restore --skip-bad-blocks` restores all that is sound. It is not the default, since the guide deletes a disk once a trial has succeeded.

**Tests.** The four `a_bad_sector_…` and `a_bad_bit_of_data_…` tests in `corners/damage.rs`, `only_bad_sectors_in_a_header_…` in `redo/tests.rs`, and
`a_bad_block_in_a_snapshot_costs_only_itself_…`. Two tests expected a bad bit of data to cost the chain. They now check every other block, and still expect that of a header.

**Cost.** Nothing while reads succeed. A bad sector costs each reading about 16 failed reads and a second. If a power cut tears a sector so that it can't be read,
its batch now counts with a reported bad block, and is not dropped silently.

**Twins.** Each has a test in `corners/damage.rs`, unless another is named.

- A bad sector where the next header would go made even a drained disk wait. Unless the disk was reopened, it is now erased like a torn tail.
- A bad sector could hide the last batch from a takeover's first range and not from a later one. The note then passed a batch that was half applied, and an acknowledged
  write was lost without a word. The takeover now begins again (`a_batch_that_only_a_later_range_can_read_is_applied_whole`).
- The search for leftovers still read all notes at once, so a bad sector in an unused slot failed every drain of a reopened disk. Salvage took one failed read for damage.
  Both now read carefully (`the_map_is_found_beside_a_bad_sector_…` in `redo/tests.rs`).
- `disk restore --volume-only --skip-bad-blocks` stopped at a bad sector in a linked clone's volume (`a_bad_sector_in_a_snapshots_volume_costs_only_its_block`, end to end).

**Left.** See `bad-header-costs-the-chain.md`.
