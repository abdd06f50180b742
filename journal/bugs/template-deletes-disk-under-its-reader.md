# template-deletes-disk-under-its-reader

**Found** by a model that followed other testers' leads. `qm template` and `disk release` ended a disk that a backup was reading, although a delete of it was refused.

**Cause.** A copied disk was judged only by its head, which shows no reader.

**Fix.** Both ask the delete's guard for readers: before the copy, after it, and just before the last head. Saves stop neither, since the content stays.

**Test.** The script of this name.

**Cost.** Neither command can be forced, so the reader must end first.

**What went wrong at first.** The guard also counted a living process whose connection had ended with its daemon. Such a process may never reconnect, so the release was refused for good.
The check's `power_cut` and `failing_array` failed on that (P23). Only a connected reader counts now. One that is between two connections when the disk goes gets errors, and the content is in the volume or the image.
