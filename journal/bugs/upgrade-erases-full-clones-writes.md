# upgrade-erases-full-clones-writes

**Found** by a model, as a tester. On storage that can clone files, a clone of 0.2.0 is a whole copy of its image. `upgrade --without-etcd` takes a copy of such an array whose redo log is older than that volume, with no `--trust-files`. It erases drained writes from the volume, and the disk has a later write without an earlier one. An export gives the same mix.

That breaks P15, P167 and P170. upgrading.md says that a volume with data which its redo log lacks is refused.

**Cause.** What [upgrade-erases-newer-volume](upgrade-erases-newer-volume.md) has left: `has_unlisted_data` passes over a volume that didn't begin empty. Its unlisted blocks could be compared with the image, as `may_be_images` does for a linked clone.

**Fix.** The check covers a full clone too, and compares its unlisted blocks with the image, 1 MiB at a time.

**Cost.** An export of such a clone, or its upgrade without etcd, reads its volume and its image once more. A later trim of the guest's own data still goes unnoticed, as for any disk of 0.2.0. Zeros over the image's data [no longer do](upgrade-undoes-full-clones-zeros.md).

**Test.** The script of this name, which failed before. It needs 0.2.0 and XFS, so CI doesn't play it.
