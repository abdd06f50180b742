# On a copy without hard links, `disk reopen` advises removing sound saved files

**How it showed.** Daemons save writes as they are stopped without etcd. The array is brought back from a backup that has `.blockpool` and no hard links, and etcd is kept. `disk reopen` can't read their files, and says to remove each if that lasts.
Only after that does it point to the guide for such a copy. A disk that is restored from the folder then lacks those writes. With the files it has them. A review suspected it. Found by a tester of [the same fix for `recover`](recover-advises-removing-sound-file.md).

**Promise.** P14 and P15.

**Cause.** Only `merge` and `Offers::keep` call `ensure_is_no_copy`. Every other user of `SavedFile::unreadable` gives the old advice, here `parting_logs::name_in_records`.

**Fix.** The advice now comes only from `SavedFile::with_advice`, which makes that check first.

**Cost.** If only the saved files have lost their hidden names, a reopen refuses and points to the guide for a whole copy.

**Test.** `regressions/operating/reopen-advises-removing-sound-file`.
