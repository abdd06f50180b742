# vhost-user-blk as a second front end

**The problem.** Once [hits skipped the driver](hits-skip-the-driver.md), 95 of a hit's 105 µs passed on the way to the daemon and back. Through QEMU and NBD a read has four wake-ups, and its data is copied twice.

**The roofline** is two wake-ups, of 20 to 27 µs each on the machine of these runs, and one copy, of 5 µs for a typical read of 32 KiB. A file in the page cache needs the same.

## The front ends

These are from a prototype at 413b4366, with no leases, eviction or budgets, on ten cores. They are the waits for a warm boot's reads in seconds: the median of three runs, and the worst.

| | 1 boot | 33 boots | KSM | A daemon's restart |
|---|--:|--:|---|---|
| A file in the page cache, with io_uring | 5.2 (5.4) | 9.2 (9.6) | yes | |
| NBD, a thread for each disk | 9.7 (10.0) | 20.2 (20.8) | yes | reconnects |
| FUSE | 10.7 (10.7) | 20.8 (22.0) | yes | another process must hold the mount |
| QEMU's libblkio driver | 10.5 (12.6) | 16.1 (17.1) | only with virtio-scsi | no reconnect |
| vhost-user on the driver | 5.1 (6.2) | 50.3 (55.7) | no | reconnects |
| **vhost-user, a thread for each disk** | **4.3** (4.5) | **6.7** (6.9) | no | reconnects |

It needs shared memory and leaves out QEMU's block layer, so NBD stays the default.

## What was chosen, and why

- **The rings look like an NBD client to the connection.** The alternative was a second kind of connection, with its own budgets, long requests, hang-ups and hit threads.
  This way costs a request 44 bytes of headers, and no copy of its data. A limit or a rule that is added for one front end holds for the other.
- **No `vhost-user-backend`.** It has threads for each device. The `vhost` crate's own handler waits for the rest of a message, can't put off the reply that stops a ring, and can't announce a new size. So only its types are used, with `virtio-queue` and `vm-memory`.
- **A socket for each export, whose file is its only record.** The protocol has no names. QEMU could listen instead, but a daemon that starts would still have to find those sockets.
- **Only attachments and pinned names get one,** since QEMU connects again unasked, and has no way to say goodbye.
- **A growth hangs up.** The new connection passes the same checks of the size as any other, and then asks QEMU to read the configuration again. That also covers a growth while the daemon is down. It holds the guest's requests for a second. [That was undone](bugs/growth-of-paused-vm-hangs-it-later.md).

## Which requests are open after a crash

QEMU then assumes that requests have ended in order, and goes on from the used index. If they haven't, it repeats a request that has ended, whose descriptors may by now describe another, and skips one that is open.

| Option | What is wrong with it |
|---|---|
| End requests in order | Each hit waits behind any miss or throttled write |
| The protocol's record of requests in flight, which QEMU keeps | It doesn't migrate. A VM that leaves a host whose daemon has crashed would arrive with a wrong ring, and no hook could prevent that |
| **Rearrange the available ring** | The specification gives that ring to the driver. But the entries between the two indexes have been handed over, so a driver has no reason to touch them |

When a request ends, the oldest open one takes its place in the available ring. So QEMU's assumption is always true, and the state travels with the guest's memory.
An end has three steps: the used entry, the available entry, and the used index. After a crash between the last two, the oldest request is there twice, which tells the next daemon to do the third.
A test tries every order of four ends, with a crash before each step. Linux's driver and libblkio's have been tried, and Windows's has not.

A repeated write is one that the guest has no answer to, as after an NBD reconnect, and the same rules keep its first copy from landing later (A3, A4, S5).
A front end that comes back is served only once its last device has been dropped, since two threads must not have one ring.

## A daemon that ends during a migration

We had listed a gap of a few instructions: QEMU copies a ring's page between a mark and its store, and the daemon dies before a second mark. QEMU's source (7.2.0 and 11.2.50) shows that this was wrong twice.

**That gap is harmless.** QEMU marks the used ring itself whenever it stops a ring, since it unmaps it as written. The only other store is to the available ring, and comes before the used index. If that is missed, the request is still open. So the mark before each store is gone.

**The real gap lasts for a whole pass over the guest's memory.** QEMU reads the log only between passes. When the socket closes, `vhost_user_async_close` clears `started`. So `vhost_sync_dirty_bitmap` skips its last reading, the log is freed, and the migration goes on.
Every page that was read into since the last pass, and had been sent before, then stays old at the destination. Any end of the connection was enough: a crash, an orderly restart, or a growth.
Under QEMU 7.2.22, the first try with a killed daemon left the destination with a counter of 0x147 where the source had 0x460.

| Option | What is wrong with it |
|---|---|
| End requests in order, or repair the ring at the destination | The stale pages are the guest's buffers, and not the rings |
| Answer a request only once QEMU has read its marks | Each request would wait for a pass, which takes seconds or minutes, in every migration |
| Have the destination refuse a ring that bears a flag | QEMU 7.2 waits for no reply after it has named the rings, so the guest runs with that memory anyway |
| Have the next daemon mark all memory | It may come too late. It is done too, at the price of one more pass |
| Relay every connection through a second process | That process's death would be the same single fault |
| **A standby process for each log, which has the socket too** | One process for each migrating disk. After a crash, the guest waits until the end of the pass |

A silent standby would not do: at the migration's end QEMU stops the rings and waits for their indexes, and a hang-up then loses the log too. So the device keeps notes in a memfd: each used index, and the message that has no answer yet.
They cost one `pwrite` for each request, and only during a migration. An index is noted before it is stored, since the destination accepts one that is ahead and refuses one that lags.

**What is left.** If both processes are killed and no daemon is back in time, nothing of ours is left that could reach QEMU. That is a known issue, and its cure is QEMU's: read the log before freeing it.
If the daemon dies between receiving a message and noting it, or between clearing that note and replying, QEMU waits for a reply while the standby waits for QEMU. Each gap is between two system calls. That would be a hang and no wrong answer, and it has not been seen.

**Tests.** `vhost/src/tests/migration.rs` puts a pass and the device's end at each step of three reads. Three scripts compare all memory of a real source and destination. They have run only under QEMU 7.2.

### A second tester's tries

Under QEMU 7.2.22, the destination's memory was whole and no standby stayed after each of these: two cancelled migrations and a third with a crash, two disks, an orderly restart, SIGTERM to daemon and standby, a killed destination and another try, and a replaced program file.
A killed source and a pause each ended the standby. A growth is refused while a disk has an incoming attachment.

**QEMU 7.2 starts the rings at a reconnect even if the VM is stopped,** if it had noticed the hang-up while the VM ran. The daemon can't tell, and serves the open requests.

- After a migration has ended, that changes only the source's memory. It first looked like a stale destination: a status byte and the used index differed. The destination repeats the request after the handover. That source has a standby until its QEMU ends.
- Before the end, QEMU sends the index that it had noted at the hang-up, which now lags. The destination says `last_avail_idx 0xa1b - used_idx 0xa1c` and ends, and the source can go on. `pause-before-switchover` gives the same. This is a known issue.

## A reconnect that QEMU misses

If its connection ends while the rings are stopped, QEMU 7.2 connects again but tells its device nothing, then or ever after. At the next start it sent only the regions of memory that were new to it, so the daemon had none, and the guest hung for good.
A paused VM and one restart were enough. To hang up once the rings run is no help, since QEMU misses that too.

So QEMU is not offered `CONFIGURE_MEM_SLOTS`, and sends its whole table at each start. That costs it all regions beyond eight. libblkio demands the feature, and is told apart by the order of its first messages.
After a later restart that QEMU starts no ring until the VM is paused and resumed, which no back end can change.

## Hostile memory

- Each descriptor and header is read once. A write is copied out before it is hashed. A device holds at most 256 requests and 8,192 segments.
- A guest that breaks a ring stops only that ring. To hang up would have QEMU connect again each second.
- A truncated file raises SIGBUS. To demand a sealed memfd would have shut out files on hugetlbfs, and libblkio. So a handler puts blank pages there, and what was read is thrown away.
- Only tmpfs and hugetlbfs are mapped, since a page of any other file could hold up every guest.
- The daemon locks its memory, and shrinks its cache if it outgrows its limit. Both had to leave the guests' pages out.
- The daemon may be the last to unmap an ended guest's memory, and then has to free it. A thread does that.
- With `CONFIGURE_MEM_SLOTS`, a front end replaces a region by removing it and adding others, while the guest runs. So a removed one stays until the next message of another kind. [That was undone](bugs/libblkio-client-is-dropped-after-128-buffers.md).

## What it gains

These are waits in seconds for `warm-boots --sample 8 --reads-only --desktops 1`, three runs in turn. The build was a debug one, and the 32 cores had a load of 115, so they are rough.

| `--through` | Wait | Median read, µs |
|---|---|---|
| `qemu`, over NBD | 0.86, 1.20, 0.90 | 62, 87, 73 |
| `vhost-user` | 0.55, 0.35, 0.54 | 42, 20, 48 |
| `page-cache` | 0.37, 0.25, 0.32 | 24, 20, 25 |

So there it missed its target, which is 0.9 of the page cache's wait. In a profile of eight boots, the threads for hits spent 40% of their time in the kernel and 17% copying. No function of the rings took over 3%.

## What it costs

A thousand idle devices, each with 4 GiB of memory and one started ring, added no thread but the one that unmaps, under 3 MiB, and four descriptors each. The daemon took 0.6% of a core with them, and 0.4% without.

The first copy into each page of a guest's is a page fault. The lab's guests use a few buffers again and again, so its figures leave that out. These are from a small program, in µs of CPU for 32 KiB, in two runs.

| The pages | A plain copy | With a read of each page first |
|---|--:|--:|
| are mapped | 2.1 to 4.7 | |
| exist, and lie together | 17, 17 | 10, 11 |
| exist, and are scattered | 19, 19 | 18, 18 |
| have never been touched | 22 to 32 | 27 to 37 |

A read's fault also maps its neighbours, but that helps in only one case of three, so it isn't done. To map all of a guest's memory at the start would allocate it all.
A new page costs its fault with any front end. Huge pages should remove most of this, and were not tried.

## The prototype's stall of 30 s

The prototype didn't offer `VIRTIO_RING_F_EVENT_IDX`. Without it, the test's driver (virtio-driver 0.6.1) switches interrupts on with a plain store, and then reads the used index with no fence between.
So it can miss an answer while the device misses that it wants an interrupt. With the feature, which is now offered, the library has the fence. This is from reading its source, and the stall was not reproduced.
It doesn't explain the two stalls in restarts behind `qemu-storage-daemon`.

## Found on the way

QEMU refuses post-copy with vhost-user before the destination runs. If the VM had been restored, the hook's undo then carried the source's mark of a save, and waited for a handover that never came. That was so over NBD too.

## Not tried

KVM, Windows, huge pages and packed rings. Looking at the rings while the daemon polls: it polls their kicks, so a guest still leaves its VM once for each batch.
The check of the promises can't play on it, since its guests need odd offsets and several connections.
