# slowly-arriving-file-is-adopted

**Found** by a model, as a tester. `disk adopt` takes a file that is being downloaded at 1 MiB a second. The disk has only its beginning, and `status` and `disk check` find nothing wrong.

That breaks P15. The fix of [arriving-file-is-adopted-in-place](arriving-file-is-adopted-in-place.md) admits that a stalled writer goes unnoticed, but a quarter of a second is enough.

**Cause.** A plain adoption reads almost nothing, so it is over between two writes.

**Open.** The script of this name shows it.
