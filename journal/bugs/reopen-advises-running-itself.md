# reopen-advises-running-itself

Found by a model that tested the operator's commands.

**How it showed.** For a folder with no checkpoint left, `disk reopen` failed and advised `disk reopen`.

**Cause.** Every command gave the same advice for a damaged folder.

**Fix.** A reopen that meets damage names what is left: the right files, or a restore and a delete.

**Test.** `crates/lab/tests/regressions/repairs/reopen-advises-running-itself`.

**Cost.** None.
