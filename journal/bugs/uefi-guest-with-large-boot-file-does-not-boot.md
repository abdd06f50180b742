# uefi-guest-with-large-boot-file-does-not-boot

**Found** by a model that tested the clients.

**How it showed.** OVMF got an I/O error for a boot file of over 32 MiB.

**Cause.** It accepts no limit on a request's length, and the rings had NBD's.

**Fix.** A ring's read or write may have up to 4 GiB, which is what its used entry can state. The connection cuts it into pieces, as it did before.

**Cost.** None.

**Test.** `a_driver_gets_a_growth_…` in `end_to_end/vhost_user.rs`, and the script of this name.
