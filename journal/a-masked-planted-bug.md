# A fix masked a planted bug

After the fixes of 0.3.0, `every_planted_bug_is_found` seemed never to end. Three bugs were suspected.

| Bug | Finds | Cause |
|---|---|---|
| `ReopenKeepsTokens` | 0 in 320 trials | Masked. A reopen now raises `content_since`, which fails earlier connections whatever their token (D16) |
| `DropCandidate` | 3 in 268 | Only rare |
| `HomeWithoutFence` | 3 in 636, and 3 in 214 with a later build | Only rare. Each new op reshuffles which seeds find it |

`ReopenKeepsTokens` now keeps `content_since` too, so that it again leaves out all that stops an earlier writer. No check and no list of verdicts has changed.

A first try also kept `attachments_since`. The checks recognize a reopen by that, so most of its failures were stale reads that came from the planting.

`OldAnswerCounts` was later found in none of 200 trials, and made the hunt last over ten minutes. It needs a writer's old report, a later session's hanging write, and a fence between them.
A test in `fencing/asking.rs` now sets that scene itself, with and without the bug, and the simulator no longer hunts for it.
