# rebooted-host-frees-tcp-vms-disk

**Found** by a model, as a tester. A host reboots in order while an idle VM on another machine uses it over TCP. Until its next request that VM's disk counts as unused, so `disk reset --force` discards it.
operations.md says that a token outlives its host's restart, and that an idle VM keeps it in use (R34, P64). The script stands in for the reboot by emptying what lies beside the socket.

**Cause.** The notes of clients lie in /run (daemon/src/users/notebook.rs). Clients of other machines outlive that, and a token without a note is answered with `Nobody`.

**Fix.** Each note of a client over TCP has a copy under /var/lib (daemon/src/users/lasting.rs). A copy without a note stands for a lost client, since it may have ended with this machine.
So a reset refuses, and a start goes ahead.

**Test.** The script of this name, and `ended-tcp-vm-frees-its-disk`. A lab keeps the files of /var/lib beside the socket too, so the stand-in for a reboot now spares those.

**Cost.** One thread, and one flushed file for each client over TCP.

**Not chosen.** To presume a client for each of a rebooted host's tokens. That would also refuse for its own VMs, which are known to have ended.

**Left.** No handshake waits for the copy, so a host that goes down before it is written forgets that client.
