# An idle VM reconnected to the reopened disk by its plain name

**How it showed.** A VM was idle while its hosts crashed and its disk was reopened. At its next write it reconnected, and wrote on top of a disk that lacked its earlier write.

**Cause.** QEMU reconnects only when it has a request, so reopen saw no client. NBD carries only the export's name.

**Fix** (R28, `daemon/plain_names.rs`). A Unix socket names the client's process. Before a host serves a plain name, it writes the disk's pinned name to a file for that process, beside
the socket. The file goes when the client hangs up by itself, and otherwise makes the host refuse that process anything else under the name. Over TCP, or where the daemon can't see the process,
a disk that has been reopened needs its pinned name. Refusing every process that is older than the reopen would also have locked out a QEMU that gets the disk by hot-plug.

**Tests.** The known issues' scripts `plain-name-outlives-reopen` and `tcp-client-outlives-its-disk`, and `reopening::a_process_gets_the_plain_name…`.
The lab, the audit and the check play many VMs in one process, so they remove their own file before they connect (`lab/src/fresh_vm.rs`).

**Cost.** A small file for each connection by a plain name. Clients over TCP must change to pinned names after a reopen or a recovery, and so must a storage daemon that has outlived the loss.
After `recover --accept-data-loss` every running VM must be started afresh, even if nothing was lost, as those with pinned names already had to be.

**Left.** A VM that comes back from another process has [its own page](relayed-vm-outlives-reopen.md).
