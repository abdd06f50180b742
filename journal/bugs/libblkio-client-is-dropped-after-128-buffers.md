# libblkio-client-is-dropped-after-128-buffers

**Found** by a model that tested the clients.

**How it showed.** A program that mapped and unmapped one buffer at a time was hung up on at its 128th.

**Cause.** A removed region stayed until a message of another kind came, for QEMU's sake. libblkio sends none.

**Fix.** A region goes at once. QEMU is not offered these messages, so nothing needs the delay.

**Cost.** None.

**Test.** `a_front_end_may_add_and_remove_regions_for_ever` in `crates/vhost`, which replaces the test of the delay, and the script of this name.
