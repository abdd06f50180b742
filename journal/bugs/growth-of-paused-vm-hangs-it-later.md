# growth-of-paused-vm-hangs-it-later

**Found** by a model that tested the clients.

**How it showed.** Under QEMU 7.2, a guest whose disk was grown while it was paused missed the size, and hung at the next growth.

**Cause.** A growth hung up, and that QEMU misses a reconnect while its rings are stopped.

**Fix.** The living device gets the new size, and announces it now or at its next start. It alone checks a request's range. `libvirt resize` no longer hangs up on it either.

**Cost.** None. A growth no longer holds requests for a second.

**Test.** `crates/vhost/src/tests/size.rs`, `a_driver_gets_a_growth_…` in `end_to_end/vhost_user.rs`, and the script of this name.
