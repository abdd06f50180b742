# pulled-overlay-pins-disk

**Found** by a model, as a tester. After `virsh blockpull` has made an overlay whole, its former base can't be reset, even with `--force`, until some VM boots from that disk.
libvirt.md keeps only a disk that has an overlay on it.

**Cause.** The mark `overlaid` is cleared only when a VM has the disk itself. `ensure_not_kept` has no override for it.

**Fix.** The host notes which file lies directly on the disk. If the VM ends with that file and no backing store under it, the mark is cleared. An overlay that has only left the VM, or lies between, still needs the disk.

**Test.** The script of this name, and `a_disk_is_let_go_once_its_overlay_is_whole_and_not_if_that_has_only_left_the_vm`.

**Cost.** None is known. An overlay that is made whole or deleted outside libvirt still leaves the mark, and so does a host's crash after the pull.
