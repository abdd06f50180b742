# Restore takes another luns snapshot

**Found by** a model, as tester `tools`.

**How it showed.** `disk restore --volume` took another LUN's snapshot for an adopted LUN that had no fingerprints.

**Cause.** Only the file's size was compared.

**Fix.** Such a file is refused without `--trust-files`, as the manual said.

**Cost.** The right file needs that option too.

**Test.** `regressions/fingerprints/restore-takes-another-luns-snapshot`.
