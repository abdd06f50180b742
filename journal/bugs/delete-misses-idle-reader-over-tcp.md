# delete-misses-idle-reader-over-tcp

**Found** by a model that tested the reports and guards. A VM read an image and a disk over TCP, and was idle through its daemon's restart. `image delete` and `disk delete` went through with no `--force`.

**Cause.** A reader whose process the host can't see counted only while it was connected. For an image's pinned name there was no note at all.

**Fix.** Every reader has a note. One that a daemon or the network has cut off counts until `disk detach NAME --readers`, which the refusal names, or `--force`.
A reader that hangs up by itself leaves nothing behind. In a container, where the kernel tells processes apart, its own return and end clear the note of a pinned name.

| Option | Why not |
|---|---|
| Let the next goodbye from that machine clear the note | It may be a tool's, or another VM's. The idle VM would lose its disk as before |
| Count connections that were cut and that came back | A tool's new connection looks like a return |

**Test.** The script of this name.

**Cost.** If a reader over TCP has lived through a daemon's restart, the delete of what it read needs `--readers` or `--force`, even after it has ended well.
