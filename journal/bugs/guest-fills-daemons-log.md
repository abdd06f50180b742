# guest-fills-daemons-log

**Found** by a model that tested the clients.

**How it showed.** A guest that broke its rings and reset its device wrote 4,000 lines a second into the daemon's log.

**Cause.** A head was read back from the guest's used ring and passed unchecked to `virtio-queue`, which logs its errors by itself.

**Fix.** The head is checked. That crate's lines are filtered out, since each error also comes back as a value.

**Cost.** None.

**Test.** The script of this name.
