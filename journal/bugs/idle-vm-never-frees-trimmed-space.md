# An idle VM never frees trimmed space

**Found by** a model, as tester `array`.

**How it showed.** A guest trimmed all of its 1.2 GiB and stayed connected. Its folder kept that size.

**Cause.** The cleaner sees only checkpoints, and a connected layered disk got one only after 32 batches.

**Fix.** A disk that has been quiet for 20 s gets a checkpoint if that would make cleaning due.

**Cost.** One checkpoint and one reading of the map after a large trim, also one of empty space.

**Test.** `regressions/lone_bugs/idle-vm-never-frees-trimmed-space`, and `what_a_guest_has_trimmed_is_freed_while_it_stays_idle` in `crates/disk/tests/hosts/full.rs`.
