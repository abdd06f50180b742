# committed-overlay-blocks-revert

**Found** by a model, as tester guests. After a live backup by an overlay that is then committed, the stopped VM's disk can't be reverted or reset.

**Cause.** Only a boot cleared the mark of an overlay.

**Fix.** The watcher and the VM's end clear it too, if the VM writes to the disk itself.

**Test.** The script of this name, and `a_disk_whose_overlay_was_committed_can_be_reset`.

**Cost.** One more look at etcd for each shutdown.
