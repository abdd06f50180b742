# What the array's ops are for

## The count

These are the model's ops at the start of this work, in thousands.

| | Batches | Misses | Read-ahead, used; not | Index | Read-backs | Looks | Records and other names | In all |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `workday` | 42 | 26 | 2.0; 4.9 | 11.2 | 14.0 | 3.2 | 9.4 | 113 |
| `login` | 151 | 28 | 6.6; 6.1 | 10.1 | 24.4 | 2.9 | 6.3 | 237 |
| `rush` | 70 | 0.9 | 4.1; 2.4 | 3.3 | 28.9 | 20.2 | 25.3 | 156 |

A start took four requests in turn: reading the head, the epoch's first file, the rename, and the base's header. Then it listed the folder, and deleted the last epoch's empty files.
A batch takes its writes, a read-back at its seam, one for each further two writes, and a record.

In `workday` all 533 disks open at once, so each op of a start adds 0.2 s. Then the cold pool's misses and their pieces of the index fill the array until 4 s. That is two thirds of the wait, and no change below shortens it much.

## Options

| Option | Result | |
|---|---|---|
| A record is renamed, and not created and deleted. So is the epoch's first file | `workday`: 3,700 fewer ops, and a p99 of 8.6 s for 10.6. `login`: 1,900 fewer | Built |
| A disk that was closed in good order is swept at its first checkpoint, or when it is idle | One op less for a new clone, and about six for a used one. `workday`'s wait is the same | Built |
| The base's header is read beside the first file | Three round trips, not four | Built |
| An idle guest's folder is asked for its attributes, and not listed | One op for each probe, not 2.6. On NFS a listing also made and removed a file | Built |
| On a busy array, one op reads 16 pieces of an index into the pool ([patch](trials/pieces-in-groups.patch)) | 4% fewer index ops for 312 MiB more. The lab scatters its pages over the image, so a real file system may gain more | Dropped |
| Writes of 512 KiB; of 1 MiB | `login` has 9,000 and 13,000 fewer read-backs, but a p99 of 44.7 and 59.2 s for 39.2 | Dropped |
| Take a closed head from etcd, and let the rename check it | One op less. But an attach to a folder that has gone back would leave a log that nothing ends | Not built |

The renaming request is never sent to another host, which gets a create and then a delete. So the previous release needn't know it.
At first the delete was left to the next sweep. A copy that was made file by file then missed the newest record, found an old one, and silently gave a state from before a drain.

## What can't be reached this way

- **`workday` at 0.6 and `login` at 0.7 of 413b4366.** With no floor at all and the changes above, the model gives 1.0 and 0.91. Real processes gave 0.75 for `workday`. What is left is data, misses, and the checks of R13 and D2.
- **Idle hosts and guests at 2% of the array.** A hung folder must show within 11 s, and a request is hung after 4 s. So each of 4,000 idle guests needs an op every 6 s, which is 3.3%. A host's own 7.7 ops a second are 4.6%:
  2.0 for the marker, about 3 for the notices of `recover`, and the rest for the writer's looks. By calculation that makes 8%, where it was 14%.
- **A durable flush in four round trips on the slow mount.** It took 8.2 before these changes, and should still take eight: the write; two look-ups and a read for the read-back; two look-ups, the rename and opening the folder for the record.
  That mount remembers no name in a disk's folder. An NFS client needs no sync of the folder and should save three of the look-ups, which was not measured.
