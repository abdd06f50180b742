# A reopen that waited for a fence could not be repeated

This is reopen's part of `failed-commands-take-effect`.

**How it showed.** `disk reopen` changed the record, and then failed because a former owner was unfenced. After the fence, the same command failed with "nothing to reopen".

**Cause.** Once the takeover had ended, nothing in the record showed that the disk had been reopened.

**Fix** (R28). The record shows that until a guest next writes. Until then a repeated reopen, also with `--all`, drains the disk and succeeds. The first run says "is reopened, but waiting".

**Test.** `reopening::a_reopen_that_had_to_wait_for_a_fence_succeeds_when_it_is_run_again`. The guide's test of a late fence now repeats the reopen, as the guide says.

**Cost.** Until a guest writes, a needless reopen of that disk drains it and succeeds, where it failed.
