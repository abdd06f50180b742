# Manifests, and commands that destroy nothing by inference

## The problem

At 2db79e1 only etcd knew which files made up a disk. Without it, commands guessed by name, and six scripts showed what that cost on real processes:

| What happened | The guess |
|---|---|
| Adopting a disk applied and removed the redo log of a snapshot that lay beside it | A redo log's name holds the volume's identity, so it is that volume's |
| A restored disk got an earlier user's blocks | A redo log with the disk's name is the disk's |
| The guide's `cp _redo.vm1.*` set the disk `vm1.data` back | The same, in a shell |
| `disk delete`, advised after an interrupted adoption, deleted the volume | The adoption had not finished |
| `disk release` removed a chain that the volume had never been given | A clean record means an empty chain |
| A delete removed the link and the redo log of a LUN | What this machine can't see is gone |

The choices below were argued and then tested. Only the cost of cloning was measured, and no rival was built.

## Where manifests lie

- *In the redo log's head.* Images have none, and a damaged redo log would take the disk's settings with it.
- *In a hidden folder.* Tidy, and no more names in the main folder. But snapshots are copied with `cp FOLDER/*`, which leaves it out.
- *In a visible folder.* The same `cp` then fails.
- *Chosen:* plain files beside the volumes, named by the volume's identity and a number.

That costs a third link in the main folder for each disk, and a client makes those one at a time. For 500 clones of a small image on the slow mount at 5 ms
(3 hosts, one run each, on a machine so busy that only the ops mean much; cf2911c also has other changes):

| | Clone: ops for each disk | seconds | Delete: ops for each disk | seconds |
|---|--:|--:|--:|--:|
| 2db79e1 | 53 | 16 | 62 | 22 |
| cf2911c | 65 | 22 | 98 | 31 |

## Changing and retiring one

- *Renaming a new file over the old* lets a paused command put an old manifest back, even after a delete.
- *A last manifest that says "deleted"* needs room, and a delete must work on a full array.
- *Chosen:* each number is created exclusively, and all of them count only while number 0 is there.

A switch writes two manifests: one before it swaps the record, and one after. The second is written even if the first is still right, since it takes
the number that a paused rival would use for an older record.

The first version (c5c0313) kept a paused maker from writing number 0 by putting its draft in the identity's bin, and meant to retire once more after the bin had
gone. The model of recovery found that too late: the maker links number 0 after the remover has checked the marker, `recover` brings the disk back,
and the remover wakes and destroys it. The draft now has a folder of its own, which a retirement removes first (fb2b483).

## Repeating a command

- *Resuming* the first run's work would save a long import. But a first run that is only paused would then write to the same volume, and nothing fences a command.
- *Chosen:* take the claim, clear it, and begin again with new identities. Only the same command line may do so, or a second operator's import of
  another file would end the first one's.

If the first run had finished, a command that makes something still fails, and says that this may be why. Succeeding would be friendlier. But nothing shows
who made the disk, and a script that took the success for a new disk would give one VM's data to another.

## A delete that races a create

The audit noted that this could leave a file under the name, to be removed by hand. There were two ways:

- The maker woke after the name was freed, made its volume, and was killed before it found out. It now checks its claim between giving the volume its identity and its name.
  Killed there, it still leaves a hidden file, which takes space and is in nobody's way.
- The name arrived just as the delete removed the pin, and the delete was killed before it looked again. It now notes the file in the bin first. On a full array that note may fail.

The stand-in gives identity and name at once, so the first way is still open there.

## Restoring

A restore copies, where the old procedure adopted a copy in place. It reads the snapshot as plain files, so it needs no hidden names and no write access.

- The image is found by name, on purpose: the disk is compared with it block by block, so another image of that name costs only sharing.
- An image that is restored gets a new id. Hosts key what they hold by that id, and may still connect the old one with a volume that is gone. Overlays that use the
  old pinned name must be rebased.
- Two manifests can have one name, if a volume was removed by hand. Where the snapshot has hard links, they show which is meant. Otherwise the operator must say.
  A file's time was rejected as the judge, since copying changes it.

One guess survived into fb2b483. `adopt --volume-only` moved aside every redo log whose name held the volume's old identity, which includes a snapshot's copy.
The test for the first defect above caught it. It now moves only the one that the manifest names.
