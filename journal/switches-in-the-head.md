# A disk's switches are in its head

`durable-flush` and `write-through` say what an answer to a flush or a write means. An owner that misses a change breaks P22 or P34 without any sign.

0.2.0 kept them in the disk's record in etcd, with a copy in numbered manifests for `recover`, and a random number for a switch that was half done.
`flush-misses-the-switch`, `lost-manifest-undoes-durable-flush` and `switch-costs-sound-writes` all came from those copies disagreeing. The new design lets etcd go back unnoticed, which would have added a fourth.

| Option | For | Against |
|---|---|---|
| In etcd, as before | No change | An etcd that goes back switches durability off. Hosts must be told |
| In etcd, compared with the manifest at each handshake | The same | At least two more ops for each VM's start, and still two copies |
| In the checkpoint | One copy | It needs room on the array, and a listing would have to open every disk |
| **In the head** | One copy, which every owner has read, etcd witnesses, and a backup contains | A switch is a takeover: one rename, and the writes wait for it |

The head had five bytes of checksum, and now has four and one of flags. No release had stored a head.

A switch names the epoch that its command has read, and always renames. So one that lay in a paused host does nothing once a later one has returned.
Writes that wait under write-through are answered when it is switched off, which is the way out while a fence is missing.

Both are off by default, because each awaited answer takes a batch, its flush, its read-back and a record: about five round trips to the array in place of none.
On a plain disk, write-through adds a checkpoint, the write-back and a second checkpoint. Turn `durable-flush` on for a database, and `write-through` only while a backup reads a home volume.
