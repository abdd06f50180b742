# A reopen was silent on damaged snapshots

- **Found by** a model, as tester array.
- **How it showed.** A folder lacked a segment that only a snapshot needed. The reopen found that, and asked for no code.
- **Cause.** The survey dropped that part of the check's report.
- **Fix.** Damaged snapshots are named, and are part of the code. They are still looked for only if the folder's end shows damage.
- **Test.** `crates/lab/tests/regressions/repairs/reopen-is-silent-on-lost-snapshots`.
- **Cost.** None.
