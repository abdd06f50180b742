# A moving disk is never drained

**Found by** a model, as tester `plain`.

**How it showed.** A plain disk was attached on another host three times a second. Its drain had no end in 200 moves, and nothing reached the volume.

**Cause.** Each takeover loses the round under way, and no owner stayed for a fence, a new session, a checkpoint and the shortest round.

**Fix.** While a drain waits for it, an owner keeps the disk until 5 s after it has got it. It tells a taker that it is working, and puts off its own changes of attachments. It goes on serving meanwhile.

**Cost.** During a drain, an attach or a detach within 5 s of the last move waits for the rest of that time. A disk that has stayed longer, or whose owner is dead, moves at once.

**Test.** `regressions/upkeep/moving-disk-is-never-drained`, and `a_drain_ends_although_no_owner_stays_for_a_whole_round` in `crates/disk/tests/hosts/moves.rs`.
