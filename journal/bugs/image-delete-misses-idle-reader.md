# image-delete-misses-idle-reader

**Found** by a model, as tester admin. After a daemon's restart, `image delete` removes an image that an idle VM reads by its plain name.

**Cause.** That of image-delete-misses-idle-vm.

**Fix.** The same.

**Test.** The script of this name.

**Cost.** None is known.
