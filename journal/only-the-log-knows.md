# Only the log knows whether a token has written

## The problem

Two decisions hang on whether a token has written: undoing a failed start, and handing a disk to a migration's destination. Both guessed.
The hook took libvirt's word "failed" for a guest that had never run. The guard of a handover compared two daemons' clocks, and kept its verdict in etcd. Five scripts showed lost writes and wrong answers.

A restore already asked the log (A2): each holder knows whether its epoch has had a write of its own, and tells the taker. Both decisions now use that, with three bits of the head. No option was timed.

## A handover

| Option | Result |
|---|---|
| Store the disk's sequence number when the destination begins to wait | Not built. The head has no room, and each takeover numbers its log anew |
| Move etcd's note into the head, and no more | Not built. It misses a source that writes while the destination's daemon or etcd is away |
| The source's daemon notes its own writes | Not built. It needs etcd too, and may die between the write and the note |
| Begin an epoch when the destination waits, and count any later write | Built. The handover's own takeover reads the log, so no write comes between the check and the rename |

The note is a takeover, and would hold up each ordinary handover. So it comes 0.5 to 1.5 s after the wait begins, and the clocks still cover that time and sites below floor 2.
A source's write in that time is missed if either daemon ends before the two are compared.

A rescue file can't tell inherited writes from new ones, so the note first flushes, for at most half a second. If that was too short and all holders then end, the source counts as having run.

The log can't tell a write that a stopped vhost-user guest has left open from a new one. Making such a write wait was rejected, since the guest of a failed migration may need it.
Leaving it out of what the owner tells a taker was built and undone, since that [lost a new write](bugs/handover-misses-write-made-during-restart.md). So it counts, and [a VM that has left is kept from repeating it](bugs/migrated-source-is-said-to-have-run.md).

## An undo

| Option | Result |
|---|---|
| Reserve the token of every boot | Not built. Only the mark "saved" makes a token reserved, and a disk that was just reset lacks it |
| Refuse every undo after a write | Not built. QEMU may write while a restore or a copy of the storage fails, and no guest has run there |
| Detach first, read the head, and then undo | Not built. It takes two renames, and a crash between them loses the undo |
| Hosts refuse `Undo` after a write, and the caller picks what follows | Built. A boot's token is retired. A restore gives the save back, but not the version |

A boot on a saved disk reserves its token as well. That needs no new bit, and keeps the save if the host dies before any undo.
