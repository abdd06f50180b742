# backup-hangs-while-etcd-is-down

**Found** by a model, as tester core. While etcd is down, a connected reader of a disk that has no VM, such as a backup, hangs even for a block that it has just read.

**Cause,** at f518cb3a. `while_closed` in crates/disk/src/procedures/queries.rs gives a finding only after a `look`, and `witness` fails without etcd. That is so even when the array has just confirmed a head which etcd is known to have had.

**Fix.** [Rule S18](../readers-of-closed-disks.md). The script of this name failed before.

The array's word alone would give old reads if the array went back just after a takeover (P12). [A lone owner](../an-owner-without-a-peer.md) is safe from that because takers give it notice.
No taker knows of a closed disk's readers, so every VM's start would have to wait 3 s. 
**Tried.** A first read opened the disk on the reader's host, with a peer, as a VM does. This script then passed, and 2,000 reads cost 5 requests to etcd and 11 to the array.
But after a power cut during the backup, that disk waited for a reopen, although nothing had written to it. Without the change it is clean. That is worse than the bug, so it was undone.
