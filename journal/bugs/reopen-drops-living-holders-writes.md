# A reopen dropped writes that living holders had

- **Found by** a model, as tester array.
- **How it showed.** The array lost one rename. The reopen threw away acknowledged writes that both holders still had.
- **Cause.** A holder's log was never tried once the head had gone back.
- **Fix.** The log is used whenever its mark can be opened. Otherwise it is rescued into `ID.given-up` first.
- **Test.** `crates/lab/tests/regressions/repairs/reopen-drops-living-holders-writes`.
- **Cost.** Such a reopen waits for that rescue, and so for room on the array.
