# export-steps-back-from-stopped-peer

**Found by** a model, as what the fix of [export-steps-back-after-late-rename](export-steps-back-after-late-rename.md) leaves. The array holds a takeover's rename up, a holder is stopped, and an export ends at its rescue. Then the rename lands. No write is lost.

**Cause.** An export after an orderly shutdown must have every write, so it takes a stopped holder's rescue. Nothing on the array shows that a rename is under way.

**Fix.** An export that finds such a rescue beyond the base waits for the new owner's first record. See [the decision](../one-meaning-for-logged.md).

**Tests.** The script of this name, and `a_passed_rescue_shows_…` in virtual time.
