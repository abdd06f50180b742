# Who uses a disk

## The problem

"Is it in use?" meant "does its token have a connection on a host that answers within a second?". Testers found twelve bugs in that. QEMU reconnects only for a request, so after
a daemon's restart a running VM has no connection. And a paused or cut-off host counted as having none, which is safe for an attach and not for a reset or a delete.

## Options

| Option | Verdict |
|---|---|
| Count every token as in use after a restart, until it is detached | Proxmox leaves tokens that no VM uses, and a crashed VM couldn't be started again |
| Ask the manager's ledger | Only two managers have one, and it outlives a crashed VM |
| Look for the dead socket among the process's descriptors | Not tried. A client that is between two attempts to connect has none |
| **Note the peer's process at the Unix socket** | Chosen. It needs no manager, and the kernel says when it has ended |

## The rule (R34)

- A note is written before the handshake is answered, in `SOCKET.users/`. It names the process by number, start time and boot.
- It ends when the *client* hangs up, or its process ends. "For as long as the process lives" would keep a disk that was unplugged from a running VM.
- A client over TCP, or in another PID namespace, can't be seen. If the daemon has ended its connection, the answer is *unknown* until it comes back or is detached.
- Over TCP the network can hang up too, and a client can outlive its host's reboot. So a writer there is *unknown* after any end but a goodbye, and its note has a copy under /var/lib.
- A reset, a revert, a delete and a template refuse on *unknown*. `fence --powered-off`, `forget` and `disk detach` are the operator's word. A start goes ahead, so that a dead host's VMs need no fence.
- A process that comes back by `DISK@NAME` gets only the token that it had, unless a manager says that it plugs the disk in.
- A delete needs one holder that hears of it or has ended. One is enough, since an owner needs a lease from every peer. Demanding all would refuse deletes whenever one host is down.
- A holder that was only forgotten is called through the array first, where a cut-off rack still answers.

A reopen still refuses only for a *connected* client. After a crash of all daemons, every VM that lives on is idle in this sense. It has lost its writes already, and the rule for names keeps it out.

## Wrong guesses

- The first roll call still passed forgotten holders, since they were filtered out before anything asked about them.
- A deactivation in Proxmox first waited for every process with a note. A VM whose volume is unplugged while it has no connection keeps its note, so a VM of the node doesn't count.

## Costs and what is left

- One small file for each client of a disk, and one thread. The time that this adds to a handshake is not measured.
- A dead host's desktops can be reset by `--force` only after `fence --powered-off`. A reopen or a delete that passes a forgotten holder takes 12 s longer, unless that is reported off.
- Nothing locks a plain disk's volume between a daemon's end and the next one's start.
- A daemon of an earlier version leaves no notes. After that upgrade each of the host's tokens is *unknown* until its client has come back. libvirt's hook then refuses a start too, if the token has a name.
- A second start of a running VM still takes its disks, and resets those with auto-reset, if its host is silent just then.
