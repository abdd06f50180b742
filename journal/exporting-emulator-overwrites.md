# An emulator that exported its disk put a killed client's write on its restart's

**How it showed.** A client writes through QEMU's `nbd-server-start`. QEMU is paused while it holds a write, and the client is killed. Its restart writes and flushes at the Unix socket. When QEMU wakes, the old write replaces that one.
Found by a tester of [the fix that caused it](second-program-closes-the-first.md). Before that fix, or with QEMU under another name, the relay is closed.

**Promise.** P16.

**Cause.** Every `qemu-system-*`, `qemu-kvm` and `kvm` was taken for no relay, so it was never closed for another writer. That brought [paused-relay-overwrites](paused-relay-overwrites.md) back for them.

**Fix** (R10). Emulators are off that list in `plain_names.rs`. They stay trusted in one matter: a new connection takes the place of a lost one (R28), since an export's clients get no connections of their own.

**Test.** `regressions/clients/exporting-emulator-overwrites`.

**Cost.** A VM has to reconnect again after another program's write, and [waits if etcd is down then](displaced-vm-waits-for-etcd.md).
