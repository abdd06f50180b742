# An export stepped back after a failover

- **Found by** a model, as tester array.
- **How it showed.** An export had a batch that the owner had just flushed. After the owner's crash, a later export lacked it.
- **Cause.** An export took the last whole batch, and a takeover goes on from a holder's mark, which may be earlier.
- **Fix.** An export ends at the newest record. See [the decision](../what-has-counted.md), also for two further cases.
- **Test.** `crates/lab/tests/regressions/going_back/export-steps-back-after-failover`, and `a_reader_stops_at_what_has_counted_…` in the store's tests.
- **Cost.** An export or a restore of a disk in use may be up to 4 s older than before.
