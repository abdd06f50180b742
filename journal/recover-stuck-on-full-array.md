# `recover` fails on a full array (partly open)

**How it shows.** etcd is lost while the array is full. `recover` can't post its first request, and no disk can be deleted before it has run. Nothing is lost, and the daemons keep their memory.

**Cause.** The requests, the answers, the saved logs and the new marker are all new files.

**Fix.** `array init` sets 2 MiB aside in a hidden file, and so does each starting daemon that finds it missing and 32 MiB free. `recover` removes that file before it posts anything.

**Test.** `known_issues/recover-on-full-ext4`, which fills a real file system.

**Cost.** 2 MiB of the array. A `recover` that refuses has used the file up too, until a daemon next starts.

**What is left.** Daemons whose writes the full array has refused take that room at once, and their saved logs may need far more than any fixed amount. Under a snapshot the removal frees nothing.
Nor does it on the lab's full mount, so the case that first showed the bug, `known_issues/recover-stuck-on-full-array`, is still expected to fail. Neither of these has been built:

- *Deleting a disk without etcd.* Only the daemons know whether it has a client, and asking them is what needs room.
- *Requests and answers by renaming files that were made beforehand.* That would do for daemons that hold nothing unlogged, and needs a second form of every notice and of the marker.

**The way out.** Give the array more room, or remove a file that is not blockpool's, and run `recover` again.
