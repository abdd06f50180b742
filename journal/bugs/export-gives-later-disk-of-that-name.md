# An export gave a later disk of that name

- **Found by** a model that tested the tools.
- **How it showed.** A desktop was deleted and replaced during its export. The export succeeded with the new, blank one.
- **Cause.** An export that is overtaken opens the disk again, and did that by name alone.
- **Fix.** Each later opening must find the same disk with the same `content_since`, or the same snapshot. That holds for `image create` and `disk restore` too.
- **Test.** `crates/lab/tests/regressions/stored/export-gives-later-disk-of-that-name`.
- **Cost.** An export that a reset or a revert overtakes fails, where it began again.
