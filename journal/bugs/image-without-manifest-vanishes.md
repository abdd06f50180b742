# image-without-manifest-vanishes

**Found** by a model, from an admission in the preview's manual. An image without clones had lost its manifest. After a loss of etcd its name was gone, with no warning, even if the operator had drained in between.

**Cause.** A drain wrote only disks' manifests again, and `recover` looked only for disks' folders that no manifest names.

**Fix.** A drain mends images' manifests too. `recover` names each file that has an index and no manifest.

**Cost.** A drain without names reads one more small file for each image, and `recover` lists two folders more. What an interrupted import or delete has left may get that warning too.

**Test.** The script of this name, which failed before.
