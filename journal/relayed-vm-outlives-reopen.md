# A VM behind a relay passes for a new one after a reopen (partly open)

**How it shows.** A VM that uses its disk's plain name is idle during a reopen. It reconnects through a relay that has a process for each connection, and writes on top of a disk that lacks its earlier write.

**Found by** the author of [the fix for plain names](plain-name-outlives-reopen.md), who listed it as what that left.

**Cause.** The host remembers the process at the other end of the socket, and the relay's next process is a stranger to it.

**Fix, for a relay that forks,** as `socat` does (R28, `daemon/plain_names.rs`). The kernel marks a process that has started no program since its fork. Such a process's connection counts for its parent too, if that has the same program's name.
It can't count for the parent alone: a program that goes into the background may connect before its parent ends.

**Test.** The known issues' script `forked-relay-outlives-reopen`, which is the case that first showed the bug.

**Cost.** Once such a relay has lost a connection to a disk, new VMs behind it need that disk's pinned name after a reopen, until the relay is restarted. That was so already behind a relay with one process.

**What is left.** A program that is started anew: a relay that a socket unit runs for each connection, the helper of the kernel's client, or a QEMU that resumes from saved memory. `relayed-vm-outlives-reopen` shows the first.
Its parent proves nothing, since the same service manager starts new VMs. Such a client sends the same bytes as a new VM, from a process that is just as new, so no host can refuse one and serve the other.
Only refusing both would close it: every VM of a disk that has been reopened would then need the pinned name, as it does over TCP.

**That was tried, and undone.** Hosts refused everyone the plain name of a disk that had ever been reopened or recovered, or adopted or restored under an earlier disk's name without `--reuse-name`.
`relayed-vm-outlives-reopen` and `probe-passes-for-the-vm` then passed. But a disk was no longer an export of its name, as the interface has it. After one power cut no VM, backup or `qemu-img` with that name
worked again, short of a release and an adoption. The clients of the tests, the torture, the audit and the check all had to be taught to take another name from the refusal, which no real client does.
That harms every site after every reopen, while the bug needs a VM that was left running against the guide, a plain name and a relay. A VM that is given the pinned name is safe as it is.

| Other options, by reasoning | Why not |
|---|---|
| Refuse the name on each host where some client has lost a connection to it | That is the ordinary crash too. And a VM whose memory is saved hangs up by itself, and a relay's VM may come back through another host |
| Serve the plain name for reads | The old VM would read the older disk |
