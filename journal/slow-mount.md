# A slow and faulty mount, and torture on it

## The problem

An outside audit lost acknowledged writes on the file back end with no host crashing, though torture had passed on it. Torture's
files were a local folder: as fast as memory, never hung, full or missing, with one cache for all hosts. Its operator ran one
command at a time, between faults. Its fence agent refused every host but the one that the test had chosen, so it could do no harm.

## What to put under the back end

| Option | Why not, or why |
|---|---|
| Linux's NFS | This kernel has none. In an emulated machine it tests NFS's caching, but is too slow to measure a storm on |
| A loop device with a throttle | One kernel's cache for all hosts, and no fault for one host or one volume |
| Hooks in the back end | Tests the hooks. Misses whatever goes round them, such as a path used in place of a handle |
| **FUSE, served by the stand-in array's process** | Chosen (b471efc). The same budget and counters by construction, a mount for each host, and the real system calls |

Only the last was built.

**What a request costs** decides whether a comparison is fair. With no caching, every part of a path would cost 5 ms, which no
NFS client pays. With FUSE's own caching, a name would stay stale longer than on NFS. So the mount charges what a client of NFS
would send. I got that wrong twice, and found both by reading how the back end had come to use it:

- At first the mount answered `stat` itself, free for 3 s after any request. FUSE doesn't say whether the caller forced a trip to the
  server, so the looks for a fence request cost nothing and went on through a hang. Now the kernel keeps attributes, and all that
  reaches the mount is charged (877fa66).
- Names were kept by the kernel for 30 s. NFS also drops them when it sees that the folder has changed, and R19's checks rely on
  that. Now the kernel keeps no name, and the mount plays that cache (812ab41).

**Clones.** An image is 40 GiB with no holes, and FUSE has no reflinks, so 533 copies would be 21 TiB. I considered teaching the back
end `copy_file_range`, which the mount could have made thin. But on NFS 3 that fills a sparse image's holes, which would harm real
users for a test's sake. So generated files are empty shells, whose content is in the stand-in's thin volumes, and they are cloned
behind the mounts. The storm therefore says nothing about how long cloning takes on files.

**A killed process** can't end while a FUSE request of its own is unanswered. FUSE's interrupt comes once, for any signal, where NFS
yields only to SIGKILL. So a hung request watches its thread for SIGKILL. It is then dropped, as in a power cut, or with
`late-writes` lands afterwards, as on NFS.

## The storm

At a5763ae, in turn on an otherwise idle machine with 32 cores. [results.md](results.md#on-the-file-back-end) has more figures.

| Storage wait, p99, s | seed 1 | seed 2 | seed 3 | median |
|---|--:|--:|--:|--:|
| stand-in | 10.0 | 9.31 | 9.41 | 9.41 |
| mount | 9.87 | 9.82 | 9.98 | 9.87 |

That is 1.05 times, where 1.25 is allowed, so nothing was tuned. I had expected the hop to the writer process and the checks after
each flush to show. But the p99 belongs to the first desktops, which wait for cold reads, and a read costs the same on both. The
checks show in the array's ops, 9% more, and in the drain, 4.9 s for 2.0. About 2,700 of the 12,400 extra ops are reads, and nearly
all the rest are not about content. By arithmetic, not by count: two looks after each flush are 4,000, looks for a fence request
2,500, and the marker and the opening of volumes about 1,600 each.

One earlier pair, at 83f77e3 with a development build and a load average of about 100, gave 22.4 s on the mount and 21.7 s on the
stand-in. That measured the machine.

## An agent that may do harm

The checker must not excuse a loss by the agent's kills, yet one kill and one real crash may fairly lose data with N = 1. Telling the
checker about both would need the moment of each decision, which can't be seen from outside. So torture avoids the doubtful case
instead: it deals no crash while a host that the agent might hit would make it more than N. The agent itself is never held back,
and the checker knows nothing of it.

"Might hit" is the same test as "may hit": silent both on the network and on the mount, for at least a second, since the cluster
last had no order. It is lenient in two ways. A cut between hosts counts as silence on the network for all of them, and a host
stays excused until its episode is over.

## Commands that race

A killed command's outcome is unknown, and so is the order of two that overlap. Rather than search for an order, every disk or image
that a round might make has a size of its own. The listing then says which one has the name, and the usual checker judges its content.
A paused command is resumed only when the name has gone to a new disk with new writes, since that is when it can do harm.

My first check was wrong: it held a paused `create` to the success that it reported on waking, though the disk had been made
before the pause and rightly deleted since.

## What it finds

The daemon and commands of 5d7203d failed all six runs of 40 s (seeds 1 to 6). All six powered off a host that could answer. Two gave
wrong data under a reused name. Four left the files of interrupted commands, four failed guests' reads, and all got stuck.

With planted bugs, in runs of the length that the tests use:

| Bug | Noticed |
|---|---|
| NoFence | 1 run of 1, by wrong data |
| IgnoreUnfinishedWrites | 2 of 2, by wrong data |
| StillWritingIsSilent | 0 of 1 while the daemon was restarted at once, since it then answered on the network. 1 of 1 once it stayed down, by a needless power-off |
| SilentHostIsCopy | 1 of 5, by a disk that waited for good. That one is the simulator's to find |

The new back end ran 18 times once it had its writer process, and two runs failed. Each was a bug, and has a test in
`end_to_end/mount_races.rs`:

- **Seed 8.** When a FUSE server ends, a read in flight gets `ECONNABORTED`. The back end waited out the other errors of a lost
  mount, but gave this one to the guest (a9a2bc5).
- **Seed 16.** A `delete` found a half-made volume without a name, and emptied it. Its creator then linked the name, just before
  the pin went. That left an empty file, which could be neither adopted nor deleted, and blocked the name. Now a delete looks
  again when the pin is gone (1acf617). If it is killed just then as well, the file must still be removed by hand.

A first test for the aborted read went through a guest, and passed without the fix. It now calls the back end itself.
