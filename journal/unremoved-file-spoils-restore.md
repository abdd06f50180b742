# A saved file that `recover` failed to remove put given-up writes over newer ones

**How it showed.** As in [the earlier case](restore-applies-earlier-clusters-file.md), but the array answers the removal of the daemons' files with `EIO`. `recover --accept-data-loss` succeeds without a word. A guest writes and flushes
durably before the next drain, and the disk is restored from a copy without `.blockpool`. It has the given-up write in the place of the flushed one. A review suspected it, and a tester of the operator's tools reproduced it.

**Promise.** P24.

**Cause.** `recover` ignores that failure.

**Fix.** It fails while such a file still has its name.

**Cost.** A file that can't be removed keeps every disk down until the operator moves it out of the folder.

**Tried too.** Daemons that were paused as they began their files, and went on after `recover`, left at most an empty one, since their writes need their own marker. A restore passes that over.

**Test.** `known_issues/unremoved-file-spoils-restore`.
