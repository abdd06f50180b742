# arriving-file-is-adopted-in-place

**Found** by a model, as a tester. A plain `disk adopt` takes a file that is still being copied in, and grows all through the command. The disk has only its beginning, and `status` and `disk check` find nothing wrong.

That breaks P15, as [arriving-file-is-adopted-short](arriving-file-is-adopted-short.md) did. `disk release` then refuses, and says to zero the rest of the file if nothing needs it.

**Cause.** `unless_written` covers images and layered disks. The plain branch of `adopt_disk` takes the size once, and never looks at the file again.

**Fix.** Every adoption compares the file's size and time around its last flush, and the size with what it began with. A writer that stalls for the whole command still goes unnoticed.

**Cost.** Two more requests to the array.

**Test.** The script of this name.
