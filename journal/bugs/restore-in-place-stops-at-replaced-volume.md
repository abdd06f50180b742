# restore-in-place-stops-at-replaced-volume

**Found** by a model, as tester admin. If another file has replaced a plain disk's volume, the manual's restore in place passes its trial, deletes the disk, and then refuses to restore it.

**Cause.** `disk delete` rightly leaves a file that is not the disk's, but succeeds without a word of it. The trial has another name, and so doesn't meet it.

**Open.** The script of this name shows it.
