# A dynamic VHD lost its end

**Found by** a model, as the tester `reports`.

**How it showed.** With qemu-img 7.2, VirtualBox's VHD gave an image that lacked its last 30 KiB.

**Cause.** That version believes a VHD's geometry, which is rounded down, unless it knows the creator.

**Fix.** blockpool tells qemu-img to use the size in bytes, except for the two creators whose guests saw the geometry.

**Test.** The script [dynamic-vhd-loses-its-end](../../crates/lab/tests/regressions/proofs/dynamic-vhd-loses-its-end), and `unpacking::a_vhds_size_doesnt_depend_on_the_version_of_qemu_img`.

**Cost.** None.
