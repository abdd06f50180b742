# Driving the new core

The daemon moved from the redo log to `crates/disk`. The core had run only in a simulator, which counts no memory and never hangs up on a read. Most of what follows was found by the old scripts of `known_issues/clients.rs`.
All figures are from single runs of test builds on a busy machine.

## The handshake

It needs a size, and a head in which to find the token.

| Option | |
|---|---|
| Only etcd's record and witness | No op on the array. But the record's size is only a copy, and a recovered etcd may have no witness |
| Only `LookUp` | Always current, and free on the host that has just attached the disk. But it waits for as long as the disk does, and QEMU doesn't start if its handshake fails |
| **`LookUp` for 0.5 s, and then the newest head that the host or etcd has** | An old head is safe, since each request checks its token (A4) |

A command names a disk by its id, so the host doesn't learn the name from an attach. The command tells it (`Question::Expect`), or a VM couldn't connect if etcd failed in between.

## Sweeps

One host of each cell reads all witnesses, 10 s after a change of members and every five minutes. The head says whether a closed disk needs upkeep, so the others cost the array nothing.
The first plan was to open each closed disk and see, at an op or two for each. It was not built. No sweep was run on thousands of disks.

## Stopping

`handle_leave` closes all connections at once. But a daemon that can't end has always served its guests meanwhile, so after a signal it first *lingers*: until etcd and the array answer and none of its logs is stuck, or its guests have gone.
The first version only put leaving off. One guest then kept all of a host's disks from being rescued, and six of eight needed a reopen after the power went. A lingering host now closes or rescues each disk that no guest can write to.

That still left a disk waiting in the check's `shutdown_amid_moves`, seed 2001. Its guest stayed connected, and its peer lingered for another guest. So that peer never said that it was leaving, and the owner served until the power went.
Now a peer says that it lingers, and an owner that lingers too takes that for leaving. The price is that a guest which still runs there waits until etcd is back, as it did already if the peer had no guests.
An owner that has not been told to stop ignores it, so its guests go on (P44). The test is `regressions/operating/lingering-hosts-need-reopen`.

## Memory

P55 allows a daemon of 512 MiB to take 560. Peaks are in MiB.

| Script | `host.memory` | Redo log | New core, at first | With causes 1 to 3 mended |
|---|--:|--:|--:|--:|
| `many-clones-outgrow-memory` | 512 | 572 | 735, 757 | 562 |
| `threads-outgrow-memory` | 512 | | 1,088 | 572 |
| `abandoned-merges-outgrow-memory` | 32 | | 306 | 46 |
| `forwarded-reads-add-up` | 32 | | 107 | 49 |
| `hung-disks-outgrow-memory` | 32 | 205 | 114 | 67 |
| `long-hellos-outgrow-memory` | 64 | | 161 | 101 |

The first guess for the clones was their prefetches. heaptrack showed that it was wrong. The three fixes were measured only together.

1. **Tasks.** 166 MiB were the 528 disks' stewards, at 320 KiB each. `race` was an `async fn` that pinned its arguments, so it had room for each twice, and races nest. With `futures_lite::future::or` and two boxes a steward has 4 KiB.
2. **Jobs.** Each held 64 MiB of blocks, and every disk may have one. A limit on their number would let jobs that hang stop the others. So a job asks for each group of blocks, and gets half of what is free of a 64th of the memory, or at least 64 KiB. It never waits.
3. **Partial writes.** The loads of their old content outlived their connections.
4. **Waiting reads.** A read of 4 KiB takes about twice that for its tasks, which no budget counted. A sixteenth of the memory, up to 128 MiB, is now set aside, and the cache is that much smaller.
   That took the clones to 547, and `threads-outgrow-memory` only to 570, since the heap was still faulted in to its full size. Without that it reached 562. So a connection now also keeps only eight reads open while the budget is overdrawn, which gave 550.

Two more were found by reading, and mended before the first run.

- **Abandoned reads.** A read that is dropped now cancels its request, at the pool or in the daemon. One that has a thread keeps its turn and its buffer's permit until the thread returns.
  The redo log stopped a disk's reads at 1,024 abandoned ones instead, which also stopped its cached reads.
- **Buffers of hung reads.** Each hung volume could keep a 32nd of the memory. While slow reads hold more than an eighth, a read now gets its buffer only after its volume has answered a read of one block.

## Left alone

`write_bytes` is read from the mount once, at the start. The array's driver cuts longer writes up by itself, so a later mount with a smaller `wsize` is safe.
