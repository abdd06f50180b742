# `recover` fails on a full array

**How it shows.** etcd is lost while the array is full. `recover` can't post its first request, and no disk can be deleted before it has run. Nothing is lost, and the daemons keep their memory.

**Cause.** The requests, the answers, the saved logs and the new marker are all new files.

**Fix.** `array init` sets 2 MiB aside in a hidden file, and so does each starting daemon that finds it missing and 32 MiB free. `recover` removes that file before it posts anything.

**Test.** `regressions/without_etcd/recover-on-full-ext4`, which fills a real file system.

**Cost.** 2 MiB of the array. A `recover` that refuses has used the file up too, until a daemon next starts.

## When others take that room

Daemons whose writes the full array has refused take the 2 MiB at once. On the lab's full mount a removal frees nothing either.

| Option | Verdict |
|---|---|
| Requests, answers and the marker by renaming files that were made beforehand | Every notice needs a second form. The marker's swap rests on a hard link, and NFS has no rename that refuses to replace |
| **Deleting a disk without etcd** | It was first rejected, since only the daemons knew whether a disk had a client. Now its head says so, and renaming that ends the disk for every host (D11) |

So while etcd is empty and the array has less than 32 MiB free, `disk delete` takes a disk whose head is closed, and names no attachment and no writer of its volume (`recover/make_room.rs`). A `recover` that fails on a full array says so.
It gives the disk its last head, and removes its other files and its volume. The head and the manifest stay. Removing those too would have lost the name (R33), since there may be no room to record it yet.
The recovery finds an interrupted delete, and asks for it to be repeated.

**Tests.** `regressions/without_etcd/recover-stuck-on-full-array`, and `recover-after-making-room`, which goes to the end on a real file system.

**Limits.** If every disk is attached or open, or the array's snapshots keep what is removed, the array must be given more room. Without etcd, nothing notices that a folder has gone back to a time when its disk was closed.
