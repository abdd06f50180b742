# restore-in-place-stops-at-replaced-volume

**Found** by a model, as tester admin. If another file has replaced a plain disk's volume, the manual's restore in place passes its trial, deletes the disk, and then refuses to restore it.

**Cause.** `disk delete` rightly leaves a file that is not the disk's, but succeeds without a word of it. The trial has another name, and so doesn't meet it.

**Fix.** Both commands were right, and the manual's steps were not. They now move aside whatever still has the disk's name after the delete, and say so.

A delete that refuses would break P146, since a disk that has lost its files must be deletable. A restore that moves the file by itself can't know that nobody needs it under that name (R26).

**Test.** The script of this name, which takes the steps from the manual. It now also checks the restored data, and that the other file is kept.

**Cost.** One more line in the steps.
