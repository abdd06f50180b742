# Fencing on a shared mount

**The problem.** R12 needs `fence(session)`: none of that session's writes can land any more. NFS and a plain LUN offer
nothing of the kind, so the fence is the operator's agent, which powers the host off. But the log fences far more often
than hosts die: after a write of unknown outcome, in a handover with a write in flight, and after a daemon's restart.
Powering off a healthy host and its 33 desktops for any of these would be worse than the fault. This came from reading
the rules, not from a measurement.

**Options.**

1. Always run the agent. Simple, and the host pays with all its VMs for a restarted daemon. It also lets two hosts that
   can't reach each other power each other off. Not built.
2. Skip the fence when etcd shows a later incarnation of the host. Wrong: it shows that a new process runs, not that
   the old one's writes are over. On NFS, a killed process leaves its requests to the kernel, which goes on sending
   them. Not built.
3. Ask first, through the mount itself. Chosen; `crates/array/src/files/sessions.rs`.

A session is a folder under `.sessions` on the mount, which names its host, machine and boot. It is marked fenced by the
first of:

- its holder, which looks twice a second for a request, refuses new writes and waits for those in flight;
- the holder's next incarnation, if the machine has rebooted, or if the old process is gone (its lock is free) and the
  file system is one whose writes end with the process, which NFS is not;
- whoever ran the agent, after `grace_seconds` without either of the above.

The mount is the right channel because a host that can't see the request is also the one whose writes may be stuck.

**What it costs.** A dead host's disks wait the grace (15 s by default; real-use.md says why it is no longer 3) and then the agent, so the 5 s takeover of the
stand-in array is not promised here. On NFS, a daemon that crashed with dirty disks leaves a session that only a
power-off, a reboot or the operator's word can end. Session folders are never removed: a folder and three tiny files each.

**What is not tested.** NFS was tried only by hand (real-use.md), and a SCSI target not at all. The tests run on a local file system, with a
script as the agent. A write that has returned an error is assumed to be over, which is false on a `soft` NFS mount.
