# `recover` fails on a full array (open)

**How it shows.** etcd is lost while the array is full. `recover` can't post its first request, and no disk can be deleted before it has run. Nothing is lost, and the daemons keep their memory.

**Cause.** The requests, the answers, the saved logs and the new marker are all new files.

**What was considered.** None of these has been built.

- *A reserve file that `recover` removes.* Daemons whose writes the full array has refused take that room at once, and their saved logs may need far more than any fixed reserve.
- *Deleting a disk without etcd.* Only the daemons know whether it has a client, and asking them is what needs room.
- *Requests and answers by renaming files that were made beforehand.* That would do for daemons that hold nothing unlogged, and needs a second form of every notice and of the marker.

**The way out.** Give the array more room, or remove a file that is not blockpool's, and run `recover` again.

**Test.** `recover-stuck-on-full-array`, among the known issues.
