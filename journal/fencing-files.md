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
3. Ask first, through the mount itself. Chosen. [writer-process.md](writer-process.md) has since replaced the files and the crash of a daemon as described below.

A session is a folder under `.sessions` on the mount, which names its host, machine and boot. It is marked fenced by the
first of:

- its holder, which looks twice a second for a request, refuses new writes and waits for those in flight;
- the holder's next incarnation, if the machine has rebooted, or if the old process is gone (its lock is free) and the
  file system is one whose writes end with the process, which NFS is not;
- whoever ran the agent, after `grace_seconds` without either of the above.

The mount is the right channel because a host that can't see the request is also the one whose writes may be stuck.

**What it costs.** A dead host's disks wait the grace (15 s by default; real-use.md says why it is no longer 3) and then the agent, so the 5 s takeover of the
stand-in array is not promised here. On NFS, a daemon that crashed with dirty disks leaves a session that only a
power-off, a reboot or the operator's word can end.

**Healthy hosts were fenced while a disk waited.** Each host that tries a takeover becomes a former owner. The next one fenced
those first, failed at the dead host, and listed all sessions again half a second later, new ones included. So they lost a session
and all their passes again and again: 174 folders in three minutes of torture. Now hosts that are gone come first, and a second try
takes only what was left of the first list, since a later session can't write that disk (R12). `status` names only hosts that failed
or are gone, where it could have had the operator power off one that had merely not been asked yet (2a060cd).

**Old folders.** A host keeps those of its last four fenced sessions. Older ones become a line in `.sessions/retired/HOST`, of 17
bytes, which counts as the mark (90d8e0f). Removing a folder outright once etcd has forgotten the session was not built: a late
request or a restored backup can name it again, and a missing folder can't be told from a missing mount.

**What is not tested.** NFS was tried only by hand (real-use.md), and a SCSI target not at all. The tests run on a local file system, with a
script as the agent. A write that has returned an error is assumed to be over, which is false on a `soft` NFS mount.
