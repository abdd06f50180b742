# A VM from before the loss wrote to the reopened disk

This page also covers `stopped-vm-writes-after-reopen`.

**How it showed.** A disk's owner and peer crashed, and its VM kept running. After the reopen, the VM's commit record landed on a disk that had lost the data before it. The same came from
a VM that had been stopped, if it had left a goodbye or a full queue behind.

**Cause.** Reopen looked for clients only if the disk was being served, and the guide stopped VMs last. A connection stays open for as long as its requests wait, and nothing tied it to the time before the loss.

**Fix** (R28). A VM can reach the disk in four ways:

| The VM | What stops it |
|---|---|
| Is connected | Reopen asks every host, and refuses. So it does while a member doesn't answer |
| Was stopped, or is on a host that wasn't reached | The swap changes the record's reopen token, and each host closes its earlier connections before it serves anything |
| Is between two tries to reconnect | Reopen waits until each daemon that found an old socket, or listens on TCP, has run for 20 s. QEMU pauses for 16 s at most |
| Reconnects later | The disk's pinned name has the token, and the guide has VMs use that name |

Closing the connections alone would not do, since QEMU reconnects and sends its writes again. Refusing clients whose process is older than the reopen was rejected: it works only on the Unix
socket, and would lock out a QEMU that gets the disk by hot-plug or a storage daemon that serves many.

**Tests.** In `reopening`: `a_disk_is_not_reopened_under_a_guest…`, `what_stopped_vms_have_left_waiting…`, `a_host_that_missed_the_reopen…`, `reopen_gives_a_guest…time_to_reconnect` and
`a_vm_that_reconnects_by_its_pinned_name…`. Tests that kept a client connected through a reopen now hang up first, and check the same bytes on a new connection.

**Cost.** The record has a new field, so the protocol is version 13. A refusal takes 5 s, and a reopen just after a daemon's crash up to 20 s. A pinned name in a VM's definition must be
replaced after each reopen. VMs must be stopped for the reopen after `recover` too, even if nothing was lost, because the new record can't show that the disk had lost nothing earlier.

**Left.** VMs that use the plain name have [their own page](plain-name-outlives-reopen.md).
