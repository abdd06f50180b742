# One guard for all that discards data

## The problem

In 0.3.0 a delete, a reset, a revert and a release each picked their own checks, from five files. Each new kind of dependent had to be added to each command, and some were forgotten.
These were shown on the real programs, with no option given:

- A rollout wiped a persistent desktop that was only switched off ([script](../crates/lab/tests/regressions/discarding/rollout-wipes-persistent-desktop)).
- A delete took the disk's snapshots, and a restore dropped auto-reset ([script](../crates/lab/tests/regressions/discarding/defaults-discard-data)).

`image delete` and `disk delete-snapshot` also ignored saved VMs. A delete without etcd asked about neither readers nor LUNs, and a look for a rescue that had timed out counted as "none".

## The choice

`may_discard` in `commands/discard.rs` takes a `Loss`, which says what would go and on whose word, and gives a `MayDiscard`. The steps that end a disk, replace its content, delete a snapshot or clear an image take that value.
It carries the disk and the `attachments_since` that was judged. Hosts and heads follow the same rules as before, so no model has changed.

Two things stay outside. The hook decides when an auto-reset is due, and the guard only confirms that the disk has the switch. Clearing a half-made or half-removed name needs no permission, since it has no content or has had one.

## Which clones a rollout may reset

| Option | Why not, or why |
|---|---|
| Only those with auto-reset | A pool that was just cloned, or just reset, could not be rolled out, although it would lose nothing |
| Go by the head's `used` mark | Only the hook sets it. A disk that `disk run` or Proxmox has written would be wiped |
| Go by the head's last writer | It was the first guess. But a revert, a reopen and a restore clear it and leave written blocks |
| **Read the disk's map** | It is the fact itself. It takes a drain if the disk is open, then the checkpoint and the map's first written part. Disks with auto-reset skip it. Its cost was not measured |

A rollout that skips a disk fails, as it always has for an attached one. A script that takes success for "every desktop is fresh" would otherwise hand one user's data to the next.
`--force` covers written clones, so that managers without auto-reset keep a single command. It is also the old advice for dead VMs, so the refusal says what else it would take.

## Auto-reset after a restore

Both defaults lose something. Dropping the switch lets later users inherit data. Keeping it discards a copy that was restored in order to be kept, which was [a bug before](../crates/lab/tests/regressions/operating/restored-copy-is-auto-reset).
The backup's head records the switch, but not the purpose. So the command demands a choice. With `on` the disk is marked as used, so that no guest boots from the last user's data.
At first a disk that came back under its own name kept the switch. But whoever restores a desktop's content expects to find it after the boot, and may have deleted the backup by then.

## The readers of a silent host

At first a delete asked only the hosts that answered, since one dead host must not stop every delete. So a restart of a daemon was enough for a delete to take the disk of a running backup, or a VM's shared CD (`delete-takes-disk-of-silent-hosts-reader`).

| Option | Result |
|---|---|
| Refuse while any host is silent | A fleet nearly always has one, so operators would learn to add `--force`, which also takes snapshots |
| Refuse only while a member is silent | A host is no member 3 s later, and its readers still wait |
| Note each reader in etcd in its handshake | Readers must work without etcd, and 4,000 VMs with a CD would write 4,000 keys in a storm |
| **Each host keeps one key with the disks that it has readers of** | Only those disks wait for that host. The key is written when the set changes, at most once a second |

It misses a reader from the last 2 s before the silence, and one that came while etcd was down and whose host was gone before etcd was back. Such a reader gets errors, and no wrong data.
