# recover-stuck-without-inodes

**Found** by a model, as a tester. etcd is lost while the array has no inode left. `recover` fails with "No space left on device", and `disk delete` only says to recover. With etcd that delete works, and so does all of this on an array that lacks bytes.

That breaks P152.

**Cause.** The spare room is one file, so it frees at most one inode. `full_array` in recover/make_room.rs looks only at free bytes, so by the code a quota that `statvfs` doesn't show is a dead end too.

**Open.** No fix was built. Reporting no room when no inode is left would also stop the logging into files that exist, so `Room` needs a count of its own.
