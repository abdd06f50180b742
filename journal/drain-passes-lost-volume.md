# A drain succeeded although the volume was removed, replaced or shrunk

Found by a tester of the core.

**How it showed.** All of a disk's writes were applied, and then its file was removed, replaced or truncated. `drain` succeeded, so a backup took another file or a stump. `disk release` of
the shrunk one succeeded too, and removed its redo log and manifest.

**Cause.** Only a flush verifies a volume (R19), and a drain with nothing to apply makes none. A witness that can't be read says nothing.

**Fix.** `drain` ends by looking at each disk's volume, and fails if its name no longer leads to it or it is too small. `disk release` refuses a volume that has shrunk. A file that has only lost
its name gets a name again in the release, as before, if its pin is a hard link. [Any other volume is refused](release-passes-replaced-lun.md).

**Test.** `regressions/operating/drain-passes-lost-volume`.

**Cost.** `drain` opens each volume once more, 64 at a time, and waits up to 30 s for one that hangs. It flushes none.

**What it left.** The command's machine did the looking, so [a LUN that it couldn't see, or a volume that gave it errors, passed](drain-passes-failing-volume.md).
