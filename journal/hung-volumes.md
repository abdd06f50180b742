# What one hung volume may occupy

**The problem.** With a stopped LUN and 128 reads queued on it, a healthy disk of the same host could neither be read nor drained:
the daemon had 128 threads for all files. Reading on from there showed four more things that a hung volume could take whole. All
were changed in 7cc6a86 and 28fb46a.

| What | Before | Now |
|---|---|---|
| Threads | 128 for all | 64 for each volume, and up to 448 more from 1,024 that are shared |
| The pacer's window | Held for 3 s by each hung volume in turn. With three of them no pass began at all | Held for 0.8 s by the first. While it hangs, every pass starts with one write outside the window |
| The session | The next one waited for every write of the last | Only the disks concerned wait ([writer-process.md](writer-process.md)) |
| The last 5% of the write buffers | Open to any light writer, so a second hung disk filled it | Disks that can't drain get half of it |
| The budget for requests | Once it was held, other connections had one request at a time | 128 KiB of requests at a time |

**Threads.** One limit for each volume was not enough: a cold image needs a few hundred, and 33 hung disks would then hold over ten
thousand threads. io_uring was not tried. For NFS and FUSE it may fall back to threads in the kernel, which hang just the same.

**The pacer.** A shorter time alone doesn't do, because thirty hung volumes would each take their turn. A much shorter one would
make every hiccup of the array look like a hang, and have each disk send a full window into it. With one trial write, an array that
hangs as a whole gets one write for each disk. A hung pass drops what it has not sent, which replaces the limit on their number.
Answers that were overtaken by much later writes no longer count as the array's latency.

The pool needed nothing: it has no limit on reads in flight that one image could use up, short of 8,192 waiting hosts.

**What is left.** Once hung connections hold the whole budget for reads, another connection has two reads of 64 KiB in flight
instead of its full depth. With 4 GiB of memory that takes sixteen connections with 4 MiB queued each. A hung metadata volume
stops the destage of every clone that has newly diverged.
