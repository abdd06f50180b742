# save-of-paused-vm-is-lost-after-growth

**Found** by a model that tested the clients.

**How it showed.** A busy VM was paused under QEMU 10, and its disk was grown or its daemon restarted. A save then succeeded, and could never be restored.

**Cause.** A ring was reported stopped while requests that the budgets had held back were still in it. QEMU starts the rings at a reconnect even while the VM is paused, so the next device served them, and QEMU saved an index that lagged.

**Fix.** A stop counts the requests in the ring, and is answered when those have ended. Later ones are left, so a guest that still runs can't put it off. A growth no longer hangs up.

**Cost.** To pause or reset a throttled VM takes as long as its whole ring does.

**Test.** `a_ring_is_emptied_before_it_stops` in `crates/vhost`, and the script of this name.
