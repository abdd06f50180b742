# A reopen didn't say that the disk's image was gone

- **Found by** a model, as tester array.
- **How it showed.** A folder went back to before a reset, whose former image had been deleted. The reopen promised an earlier state, and nothing could be read.
- **Cause.** Nothing asked whether that state's image exists.
- **Fix.** The survey names the image. If that is gone, the reopen says what it means, and the code covers it.
- **Test.** `crates/lab/tests/regressions/repairs/reopen-hides-that-image-is-gone`.
- **Cost.** One look at the image for a damaged disk.
