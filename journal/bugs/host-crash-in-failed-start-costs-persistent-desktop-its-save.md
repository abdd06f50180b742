# host-crash-in-failed-start-costs-persistent-desktop-its-save

**Found** by a model that tested the managers' connectors.

**How it showed.** A saved desktop was started by mistake, and its host died before there was a QEMU. Its save was refused for good.

**Cause.** The attach made its token the persistent disk's last writer at once. The way back was under /run, and died with the host.

**Fix.** A boot or a plug only reserves its token on a disk that is marked saved (A2). A write or `started` uses the save up.

**Cost.** One more rename in such a boot.

**Test.** `a_boot_whose_host_dies_before_qemu_leaves_a_persistent_disk_its_save`, and the script of this name.
