# Replacing the causes: the design after d766f73

The last fixes closed some 250 bugs and left 60 open. They grew the product by a third, and made some loads six times slower in the model. Most of those bugs have one of three causes.
In each, blockpool guesses at something that it can't know, and each fix refined the guess.

| It guesses | Known issues at d766f73, by row | From now on |
|---|---|---|
| Which client is the disk's real writer | 1 to 6, 11, and others that hang | A command names the writer: an *attachment* |
| Whether the array's bytes are current, and what damage has taken | 7 to 10, 18 to 23, 26, 27 | Bytes are written once, and each block is checked against its fingerprint |
| Whether etcd is current, and whether a dead host may still write | 12 to 16, 29, and others that hang | Ownership is a file's name on the array. Logging needs no etcd and no fence |

The other option was to go on patching. [That had been tried](cost-of-the-fixes.md), and every search still found new bugs.

The new design is also the largest gain in speed. In the model, applying the redo log is 51% of the array's ops in a cold storm, 59% in a login and 89% in a burst, and clones will no longer need it.
Neon stores its layers this way, and LSVD its disks. Crucible names its writer this way.

**What binds.** [models/RULES.md](models/RULES.md) has the rules S1 to S13 and A1 to A6, which are model-checked. D1 to D14 below are only reviewed: put each into the simulator, with a planted bug, and D5, D7, D10 and D12 first.
A rule binds until one at least as strong replaces it. Change the model first, and say why in the journal. All else may change when a measurement says so.

| Read | For |
|---|---|
| [models/README.md](models/README.md) | What the models cover, and what can't be noticed by anyone |
| [models/cost/README.md](models/cost/README.md) | The map, checkpoints and cleaning: what was counted, and the parameters to start from. Build its *tuned* column. Where it speaks of claims and records, the head has replaced them |
| [folder-operations.md](folder-operations.md) | What NFS really does |
| [libvirt-hook.md](libvirt-hook.md) | What libvirt, Proxmox and QEMU really do |

## The shape

```
guest ─ NBD ─▶ attachment ─▶ log in memory, on the owner and N peers ─▶ segments ─▶ (plain disks only) the volume
                                     reads: log, then map ─▶ pool by fingerprint, or segment, or volume, or image
```

- A **layered** disk is a folder: a head, and segments that hold its blocks and its map. Clones are layered. No file looks like such a disk without being one.
- A **plain** disk has a raw *home volume* too, which holds the whole disk after a drain, as today. `disk create` and `disk adopt` make plain disks. `--plain` and `--layered` choose otherwise.
- **Stays:** the pool, images with their indexes and traces, commit and leases, admission and the pacer, membership, manifests, identities, and the core without I/O.
  Sessions and fences stay only for writing a home volume, as a job that nothing else waits for.
- **Goes:** rings, notes, stretches, block maps and their copies, labels, direct writes, leftovers, witnesses, salvage, slices, saved and parting logs, segments of peers, R35's notices, and all guessing at clients.

Write the new core fresh, as two crates without I/O, and take from `log` what still fits. Sixteen of its files reach into the ring, so no trait will hold both designs.

| Crate | Knows | Doesn't know |
|---|---|---|
| `store` | One disk's folder: batches, the map, checkpoints, cleaning | Peers, etcd, NBD. Commands use it too, offline |
| `disk` | Head, takeover, commit, leases, attachments, rescue, admission, pacing | The bytes of a segment |

The seam is `Host { log }`. Fix the interfaces of `store` and of the array's folder operations first, so that the parts can be built side by side. The stand-in stays one throttled server, and each of its
folder operations costs an op.

## Rules that are not modelled

### The store

**D1. Check every block.** The map gives each written block's fingerprint and place, and each page of the map is checked by what names it. Nothing from the array is served, merged, copied or written back unchecked.
A block that fails is looked up again, since the cleaner may have moved it, and then sought in the pool. Failing that, only reads of that block fail. A page that fails makes its whole range unreadable, and exposes no older layer.
A segment with a failed live block is never deleted.

**D2. A flush proves little.** It succeeds on a file that was deleted or rolled back. So a batch's header is written first, and its copy last. The batch counts only if, after the flush, the place where it meets the batch before reads back
from the file of that name. That is one read. If it fails, the owner logs nothing more and deletes nothing, and the disk waits. No write is longer than the mount's `wsize` (R31).

**D3. Damage is never taken for the end.** Headers, checkpoints and the map are stored twice, apart. A position that counts is also recorded outside its segment: before it is reported as durable, and otherwise within 10 s. A drain records it in etcd too.
A folder that ends before such a record is damaged or old. The disk then waits, and goes on by itself if the files come back.

**D4. Reopen has two outcomes.** It gives a state that the disk really had, or that state with its damaged blocks unreadable until they are written again. It says first which, and how much is lost. It never mixes moments.
If it gives up anything that is on the array, it first links those files into a folder that only the operator empties. Its epoch exceeds etcd's. R28's care about hosts that are only paused stays.

**D5. Memory and batches are bounded.** The map is read in pages and evicted. What a takeover must replay is limited by the format, and not by the former owner's memory. A rescue file can be read in pages too.
The log is cut at least every 64 MiB and keeps each cut's versions, and a batch is the oldest cut. Otherwise a disk that keeps moving under a backlog would never be logged.

**D6. Space is bounded.** A disk takes about 1.5 times its live data and 1 GiB, besides snapshots. Disks that are closed get cleaned too. The cleaner and write-back use the array's idle time, unless that bound, a drain or write-through needs them.
Room is held back for the cleaner and for renames, and `status` warns long before the array is full.

### Ownership

**D7. A seal can't be undone, so don't be hasty.** This replaces the last line of S9.

- An owner seals itself for a rescue only at shutdown, or for a taker that lacks memory. It can log without one.
- A peer does so at shutdown, or if it holds writes, its owner has been silent for 10 s, and the array answers.
- A taker seals only after the array and etcd have just answered. It may copy most of the log before it seals.
- A loser starts again only if its reason still holds, after a random delay. A sealed holder whose head stays unchanged takes over itself. Work on heads bypasses the pacer.

**D8. Only an attachment, a failed holder or upkeep moves a disk.** Readers on other hosts are forwarded, or read a closed disk where they are (S2). A disk with no connection is closed once it is logged, and keeps its attachment.

**D9. Heads** have names of one length, so N is at most 4. Use the procedures of [folder-operations.md](folder-operations.md), and refuse the mounts that it lists. A lock keeps a second daemon off a host's sockets.

### Commands

**D10. A new disk has a new identity.** Each run of create, clone, adopt or restore draws one, builds its folder under a temporary name, and renames that into place. Folders are named by identity.
A restore makes a closed head from S10, and seals nobody: the copy's head names the original's holders.

**D11. Deleting a disk** is a takeover to a last head that has no successor. Files go afterwards, and the head last of all. An attached disk is refused. Deleting or releasing a plain disk counts as naming another home writer (S13).

**D12. Reset, revert and growth** are checkpoints like any other (S3). That of a reset or revert is written only in the epoch that removed the attachments, and is never tried again in another. Only its mark makes the log forget.
Only layered disks have snapshots. An image is made from a disk by copying, so no two disks share a segment.

**D13. Home volumes are checked too.** Blocks that were written back are sampled, with one from the pass before, until a checkpoint points to them. A mismatch stops write-back and deletion.
An adopted volume is fingerprinted in the array's idle time, which also lets the pool share its blocks. Until then its unwritten blocks are the one exception to D1. Release, restore and a reopen after damage compare the whole volume with the map.

**D14. The upgrade** follows a drain and a stop. Images and whole volumes stay as they are, and the volumes become plain disks. A linked clone's listed blocks are copied into segments and read back, and its volume is then moved aside.
An undrained disk is refused, with nothing changed. Volumes of 0.1.0 are simply adopted, and no bitmap of theirs is trusted.

## The promises

The README's five stand, word for word. Reword only these in docs/promises.md, and say so in the changelog.

| Promise | Becomes | |
|---|---|---|
| P3, P7, P22 to P24 | For a layered disk, "the volume" is what `disk export` reads from the folder, with no host and no etcd | |
| P16 | No write of an earlier attachment lands after `attach` returns, and a migration's destination writes nothing before the handover | stronger |
| P39 to P42 | Only the write-back of a plain disk waits for a fence | stronger |
| P12, P13 | Leave out an adopted volume's unwritten blocks, until they have fingerprints | weaker |
| P17 | Several connections at once need an attachment that allows them | weaker |
| P28 | On a full array reads, moves, failover and `disk delete` work, and cleaning still frees space | |
| P29 | A disk at rest keeps within D6's bound | weaker |
| P44 | Also not if the owner is silent for 10 s with unlogged writes | weaker |
| P45 | While the array is down, a disk that also loses a holder waits. journal/etcds-side-by-side.md proves that this is the price of never being stale | weaker |

## What gets worse

Measure each, and put it in the manual.

- Each start and migration of a VM calls blockpool. The libvirt hook and the Proxmox plug-in do that, and `disk run` does it for tools.
- After a migration, the guest's writes wait until the source has ended.
- A change of peer holds that disk's writes until the log is copied and the head renamed.
- Clones take more space, and reading a layered database in order costs up to six times the ops. That is what plain disks are for.
- New data on a plain disk is written twice again, though the second time is when the array is idle.
