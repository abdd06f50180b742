# More of what a torture must have met was left to chance

**How it showed.** By reading each such assertion of `crates/lab/tests/torture.rs`, after [one had failed](absence-meets-no-guest.md). None of these has been seen to fail, but two came near it.
In one run, one of the two rough power cuts met no direct write. With seed 2, five episodes passed before a write met a host with too few peers.

**Cause and fix.** The tests were wrong. A run now goes on until it has met what its test demands. No assertion, limit or seed has changed, and a run that was lucky is as it was.
But one that waits for what it lacks has up to 90 s more to meet it, as for the first split of cells.

| demanded | was missed if | now |
|---|---|---|
| A direct write before some rough cut | Each came before the streams' first batch | The last cut waits for one, if no other has met one |
| `no_unsafe_acknowledgement` is put to the test | Few of the faults that were dealt starve a host, and that had no guest | Episodes go on until a write has met one, up to five times the faults |
| The cells split | The only look fell into a fault | The extra members stay until the first split has been seen |
| A write comes late | In both absences the owner took over a second to reach the probe's volume | All absences are played again, up to four times |
| The last cut meets a stretch | Every disk of the dead owner had just applied all its batches | Its successor, which can apply none, dies too |

**Test.** The same ones.

**Cost.** None to the product. An unlucky torture takes longer, by the waits and the extra episodes above.

**What is left.** That a racing command is killed, that one is paused, and that each half of the faults has direct writes are still left to chance, with dozens of tries each.
