# busy-helper-strands-logging

**Found** by a model that tested reads.

**How it showed.** A host's mount hung while some guests read uncached blocks. Light writers there stayed unlogged for 30 s and more.

**Cause.** That of [busy-helper-strands-reads](busy-helper-strands-reads.md). Reads filled the helper, and a batch's write was stranded among them.

**Fix.** Reads have only half of the room, at the asker and at the helper. The other half is for logging.

**Cost.** See that page.

**Test.** `more_reads_than_a_helper_holds_…` in `crates/disk/tests/hosts/shares.rs`, and the script of this name.
