# A daemon ended on a request that the array had lost

**How it showed.** `interrupted_commands` found it, twice on a busy machine, in `recover --accept-data-loss (KilledAndTorn)` at step 24. The command was killed before it had flushed its request to end, and the array lost power.
Two daemons had ended by then. The next run refused, since they didn't answer, and only `--abandon-hosts` would have got it through. Nothing was lost.

**Cause.** A daemon posts the request again before it ends, but it ignored a failure of that, which the power cut brings about.

**Fix** (R27). It looks for the request once more afterwards, and stays if that is gone or the array doesn't answer.

**Test.** `regressions/clients/daemon-ends-on-lost-request`. The step itself needs a race, and passed three times of three on a quiet machine without the fix.

**Cost.** One listing.

**What is left.** If the array refuses the daemon's post and loses power only after that look, the next run still needs `--abandon-hosts`.
