# transient-overlay-loses-its-base

**Found** by a model, as a tester. A desktop has an overlay from a disk-only snapshot, which is then made `<transient/>`. Its next boot resets the disk under that overlay.
libvirt.md says that such a disk is kept until the overlay is committed or a VM boots without it.

**Cause.** `Layer::of` (libvirt/domain.rs) takes the first backing store of a transient disk for the base of the overlay that libvirt throws away. But libvirt adds that one only after `prepare`, on top of the file in the XML, which lasts.

**Fix.** The exception is gone. libvirt 11.3 refuses `<transient/>` on a network disk, so the overlay on a blockpool disk always lasts.

**Test.** The script of this name, and `the_disk_under_a_transient_overlay_is_kept`.

**Cost.** None is known.
