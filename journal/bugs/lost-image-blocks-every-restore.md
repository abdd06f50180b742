# lost-image-blocks-every-restore

**Found** by a model, as tester admin. After the array had lost an image's file, none of its clones could be restored from a sound backup.

**Cause.** A restore did without the cluster's image only if that had changed. Any other error ended it.

**Fix.** An image whose file is gone or short is restored like a deleted one. One that can't be read counts as changed.

**Test.** The script of this name. **Cost.** None.
