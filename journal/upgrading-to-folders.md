# The upgrade from redo logs to folders

## The problem

Disks of 0.2.0 must open whole, but the code that read redo logs took some 3,000 lines, and two engines must not stay. The upgrade can be interrupted anywhere,
and neither version may run on a half-converted array.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| How much of the old reader to keep | All of it; only a drained note's map; or the map and the chain | The map and the chain, in about 220 lines, with no mending or salvage. The chain is needed anyway to refuse an undrained disk, and with it a snapshot of a disk in use can be exported and restored |
| Where the list of disks comes from | etcd; or the manifests | etcd if it is there, since only it shows writes that were in memory, and how far a redo log had got. `--without-etcd` goes by the manifests, and is off for that reason |
| How to keep both versions out meanwhile | Empty etcd and recover; or a third form of etcd's identity | The third form. The old records stay until the last transaction, so a second run has all that the first had. The marker's version is raised by one byte in place |
| Fencing the old daemons | Fence all sessions; or none | None. A daemon of 0.2.0 changes a clean disk's record before it writes, and that fails on the new identity. Without etcd, every daemon must have signed out |
| The new disk's identity | A new one for each run (D10); or the old volume's | The volume's, so that its hidden name and its manifests carry on. Runs then share a draft, so a lock on the marker admits one at a time |
| A whole clone | Keep its image and fingerprint its listed blocks; or adopt it | Adopt it (D14). That reads nothing, and the pool shares its blocks again once it has fingerprints |
| Writes that a power cut had left in unlisted blocks | Refuse; write the volume; or cover them in segments | Cover them. Only a host may write a home volume (S13), and it does so at the next drain |

Bitmaps of 0.1.0 are no longer read. Five known bugs came from trusting them, and each volume of that version holds its whole disk.

## How it is tested

`upgrading/make-0.2.0` ran d766f73 and kept its array and etcd twice, in use and drained, with what its clients read: nine disks of every kind, two of them after a
failover, two images, their indexes and a boot trace. The archive takes 600 KB. The same script upgrades the live cluster, and checks that the old programs then refuse it.

The first try used a build that was thought to be 0.2.0. It refused the guests' writes, since it was a later commit that had attachments.
