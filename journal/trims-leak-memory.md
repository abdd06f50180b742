# Trims took a daemon past its memory, and froze its host

This page covers `trims-leak-memory`, `long-trims-freeze-host` and `small-trims-burst-memory`. The rule is R30.

**How it showed.** A guest that trimmed what it had read took a daemon of 1 GiB to 2.1. One that had read a little everywhere made each long trim stall all guests of its host.
One that trimmed every other 512 KiB, and then the rest, made the daemon's memory leap when that was applied.

**Cause.** All three lay in a disk's fingerprint map. A chunk that lost its fingerprints kept their allocation, which was no longer counted. The empty chunk stayed too, so every
later trim of its range walked it again. Runs of up to 128 zeros are mapped when they are applied, but one pass can apply many thousands of runs, and the map is cut to size only at the next tick.

**Fix.** A chunk frees what it loses, and an empty one is removed, so a trim pays only for fingerprints that it removes. A pass maps about 4,096 blocks of zeros at most.
The list of replaced fingerprints that a step hands to the pool had no limit either, and now ends at 65,536. That limit has no test of its own.

**Tests.** In `crates/log/tests/corners/memory.rs`, which counts allocations: `a_guest_that_trims_what_it_has_read_leaves_nothing_behind` (17 MiB before, against a bound of 4) and
`short_trims_that_are_applied_together_take_little_memory` (about 30 MiB, against 8). `a_fingerprint_map_keeps_nothing_of_what_it_has_removed` shows that no chunk is left to walk.

**Cost.** Zeros that aren't mapped are read from the volume once. Overwriting a mapped block reallocates its chunk. Neither was measured.
