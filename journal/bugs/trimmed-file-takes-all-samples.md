# trimmed-file-takes-all-samples

**Found** by a model that tested the witness, as `trim-erases-witness`. A guest saved 64 KiB and wrote a temporary file of 16 MiB, which it later trimmed. The volume went back to before all that, and a drain succeeded.

**Cause.** The trim erased [the witness](../witness-of-write-back.md). A round chose its 16 samples by block, so all lay in the temporary file, where the old copy has zeros too.

**Fix.** Up to eight runs of a round's blocks each get a sample, however short they are. That also covers a long rewrite of the same content. The number of samples and the format stay.

A model that tested this got past it with a file in two pieces among 24 small writes. The long run was not among the eight, so it gave up no sample. Samples outside the eight runs now give way too, and `trimmed-file-in-two-pieces` shows it.
That happens to give the short write of `trim-erases-witness` a sample, so it has moved from 5 MiB to 6 MiB, where it gets none.

**What is left.** With the temporary file in 128 pieces the samples miss again, so `trim-erases-witness` stays open with that load. An exact witness is the last write of data that no trim has erased since. These ways to one were not built:

| Option | Why not |
|---|---|
| Find that write in the map | The map has no times, and merges lose the order of its layers |
| Keep earlier witnesses to fall back on | A trim can erase any fixed number |
| Compare the whole volume once a trim has erased the witness | Each drain after an `fstrim` would read it all |
| Record the volume's time of change after each round, and compare it all if that differs | It would be exact for files, and is the one to try. A LUN has no such time, and NFS caches it |

None of this tells a damaged witness from a lost one, so `one-bad-block-hangs-write-through` is as it was.

**Test.** The script of this name in `regressions/proofs`, and `a_long_write_that_is_trimmed_again_hides_no_lost_short_one`.
