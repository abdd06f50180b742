# One hung link on the array held up every import

**How it showed.** A link in the folder leads to another mount, whose server is silent. `image import` of an unrelated file hangs without a word. Found by a tester of [the fix that caused it](incomplete-copy-has-other-path.md).

**Promise.** None; it costs only availability.

**Cause.** `ensure_is_filled` follows every link in the folder.

**Fix.** Pass links over, since an incomplete copy is never one.

**What is left.** As before that fix, `drained_disk_in` waits for the hung link of a disk that is no larger than the source.

**Cost.** None.

**Test.** `regressions/names/import-waits-for-hung-link`.
