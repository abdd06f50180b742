# A host that is cut off or paused during a reopen takes a new VM for one from before (open)

**How it showed.** A host that has once opened a disk is cut off while that is reopened. A VM is started there afresh by the plain name, before the host is back. Once it is, the VM's connection is closed, and each reconnection is refused:
"reopened or replaced since this process lost its connection". The guest gets I/O errors until it is started once more. Nothing is lost, and it reads nothing old. On a host that has never opened the disk, it waits and then works.
The same happens if the host was paused during the reopen, and etcd is away for some seconds when the VM starts.
A review of [the earlier fix](restarted-vm-gets-old-record.md) suspected it, and a tester of the operator's tools reproduced it.

**Promise.** P37.

**Cause.** The reopen can't make that host forget its reading, so `Catalog::find` falls back on it, and binds the process to the old pinned name.

**A fix to try.** None has been tried. The host can't tell this VM from one that started before the reopen, which must be refused. It could drop the binding of a process that it has never answered a request, since that remembers nothing of the disk.
Or a daemon that has lost its lease in etcd could forget the readings of disks that have no client there, but then no VM could start there until etcd is back. The pinned name avoids it.

**Tests.** `regressions/clients/cut-off-host-refuses-new-vm` and `regressions/names/paused-host-keeps-old-record`.
