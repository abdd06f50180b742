# After a reopen, a VM that starts while etcd is away is taken for one from before

**How it showed.** A disk is reopened. Its VM is started afresh, as the guide says, on a host that has opened the disk at some time before and has not been restarted. etcd is away for some seconds just then.

- By the **new** pinned name, QEMU doesn't start: "disk vm has been reopened; start its VM afresh, with the new pinned name".
- By the plain name it starts. Once etcd is back its connection is closed, and each reconnection is refused for as long as that process lives: "reopened or replaced since this process lost its connection". The guest gets I/O errors when `reconnect-delay` runs out.

On a host that has never opened the disk, both wait for etcd and then work. Nothing is lost. A tester of the clients found it.

**Promise.** P37: once faults end, every guest works with no operator. [guarantees.md](../docs/guarantees.md#beyond-them) says that opening *waits* while etcd is down.

**Cause.** `Catalog::find` falls back on `seen`, the last reading of that export on this host, as soon as etcd doesn't answer. A delete withdraws that reading from the hosts, but a reopen doesn't. So the new pinned name is compared with the old record's,
and the plain name binds the new process to the old pinned name.

**Fix.** A client that asks by another pinned name than the old reading has waits for etcd. And `disk reopen` has every host that answers forget its reading.

**Cost.** A reopen asks every host one more question. While etcd is down, an outdated pinned name is refused only after 30 s.

**Limit.** A host that is cut off or paused during the reopen [keeps its reading](cut-off-host-refuses-new-vm.md). A VM that starts there by the plain name before the host reaches etcd again must be started once more.

**Test.** `regressions/names/restarted-vm-gets-old-record`.
