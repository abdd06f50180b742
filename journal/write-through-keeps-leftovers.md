# A backup in write-through mode held writes that a power cut had lost

**How it showed.** A reopen ended before its search for [leftovers](reopened-volume-keeps-lost-writes.md). Later the operator switched write-through on and copied the volume, as the guide says. The copy had
1 MiB of a lost write, where the guest read zeros.

**Found by** a tester of the operator's tools.

**Cause.** The switch drained the disk, but didn't make the search that `blockpool drain` makes.

**Fix** (R24, `commands/switches.rs`). `disk write-through NAME on` makes it before it returns, also if the mode was on already.

**Test.** The known issues' script `write-through-keeps-leftovers`.

**Cost.** For a disk that has yet to be searched, the command takes as long as that search.
