# On a full array, a late delete still retired a recovered disk's manifest

**How it showed.** As in [the first such bug](late-delete-retires-recovered-disk.md), with the array full when the delete began.

**Cause.** There was no room for a chute, so the manifest was removed without one.

**Fix.** The array keeps a spare chute with one file in it, and renaming over that needs no room. A delete picks it before it reads the marker. `recover` removes it with the others, and makes one under a new name.
`array init` and each starting daemon make one if there is none.

**Test.** `late-delete-on-full-array`. Its shim now pauses at a rename too, and the script no longer passes if the disk is gone after the first recovery.

**Cost.** If there is no spare chute, or the storage refuses even that rename, a delete on a full array fails until there is a little room.
