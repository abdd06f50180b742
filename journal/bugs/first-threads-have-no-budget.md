# first-threads-have-no-budget

**Found** by CI: `threads-outgrow-memory` peaked at 561 MiB, where P55 allows 560. Four more runs gave 554 to 558, so it had been passing by luck.

**Cause.** The first 768 file threads, up to 24 MiB, counted as part of the program's 48 MiB. But the program's code alone has grown to 26 MiB, and with its links and its client of etcd it leaves them no room.

**Fix.** All file threads come out of `host.memory`, up to a 64th of it. From 1.5 GiB on that pays for every one. A smaller host would lose too much of its cache, and fewer threads would let a few hung volumes stop the rest.

**Tests.** `however_many_volumes_hang_…` in `threads.rs` asserted the old count, and now asserts that every thread is paid for. The script is unchanged, and peaks at 547 to 548 in three runs.

**Cost.** On files, the cache is smaller by 24 MiB, or by a 64th of a host of under 1.5 GiB.
