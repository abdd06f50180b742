# A VM whose disk a tool had written hangs while etcd is down (open, except for tools)

**How it shows.** A VM has written. A tool writes to its disk on the same host, and ends. etcd is lost before the VM's next write, which then waits until etcd is back (P44). So does the source of a migration within
one host that is rolled back after the destination has written. Nothing is lost or wrong. Before [the fix for a paused relay](paused-relay-overwrites.md) both went on. A tester of that fix found it.

**Cause.** The VM is closed only at its next write, however much later. Its new connection needs a count. If the old one was the disk's last, even a handshake waits for etcd.

**Fix, for tools only.** A `qemu-io`, `qemu-img`, `nbdcopy` or `fio` at the Unix socket is [no longer closed](second-program-closes-the-first.md), so it keeps its count.

**What is left.** Any other client is closed as before, and so is every real VM. Sparing emulators too [let a killed client's write land](exporting-emulator-overwrites.md), and was undone. A fix to try: keep a displaced connection's count and record for its client's next connection on that host. That gives other hosts' ghosts no more room than they had when the old connection could write on.

**Test.** `regressions/without_etcd/displaced-vm-waits-for-etcd`, in which `qemu-io` stands for the VM. `unknown-vm-waits-for-etcd` is expected to fail.
