# broken-connection-frees-running-disk

**Found** by a model, as a tester. A firewall resets the connection of an idle VM that uses NBD over TCP. Until its next request its disk counts as unused, so `disk reset --force` discards it.
operations.md says that this command still refuses a disk that is in use (R34, P64). By the code an attach, a revert and a delete ask the same question.

**Cause.** `has_departed` (daemon/src/clients/connection.rs) takes any end of the socket that the daemon has not caused for the client's own hang-up, and drops its note. Over TCP only `NBD_CMD_DISC` shows that.

**Fix.** Over TCP only a goodbye ends a writer's note. After any other end the client is *lost*, and the answer is *unknown*: whatever discards content refuses, and a start goes ahead.
A plain close counts as that too, since a relay turns a reset into one.

**Test.** The script of this name. `ended-tcp-vm-frees-its-disk` shows that stopped and crashed VMs still free their disks.

**Cost.** After a client over TCP has crashed, or has closed with no goodbye, a forced reset, revert or delete needs a detach first.

**Not chosen.** To count it as awaited, like a client that a daemon has cut off. The restart of every crashed VM would then need `--force`.

**Left.** [An attach still takes such a VM's disk](attach-takes-disk-over-broken-connection.md), as it does from a silent host. See also [probe-frees-tcp-vms-disk](probe-frees-tcp-vms-disk.md).
