# A damaged rescue was preferred to a sound one

- **Found by** a model, as tester array.
- **How it showed.** Both holders left a rescue, and one bit of the peer's rotted. That one was used, and the owner's was deleted.
- **Cause.** The choice went by the files' lengths alone.
- **Fix.** If an epoch has several whole rescues, their pages and blocks are read until one is sound. If none is, all are kept in `ID.given-up`.
- **Test.** `crates/lab/tests/regressions/repairs/damaged-rescue-beats-sound-one`.
- **Cost.** Such a takeover reads one rescue in full. Not measured.
