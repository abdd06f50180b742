# A process that does the writing, and marks that need no space

**The problems.** Three, all in [fencing on a shared mount](fencing-files.md).

- On NFS a killed process leaves its writes to the kernel. So after a crash of the daemon alone nobody could say that its session
  was over, and the hypervisor was powered off with all its desktops. A paused daemon fared the same.
- A session was a folder, and a mark was four bytes written to an empty file. On a full ext4 a host could neither mark its own
  session nor open the next, so one refused write stopped all its disks.
- A fence waited for every write of the session. One hung volume held up the takeover of all the host's other disks.

## Who can prove that the writes are over

1. *The next daemon, by waiting long enough.* A hard mount retries for ever, so no time is enough. Not built.
2. *The next daemon, by a call that makes Linux's NFS client wait for the file's direct writes.* Reading the kernel's source
   suggests such calls, but nothing promises that, and a wrong guess loses data in silence. It also does nothing for a paused
   daemon. Not built. It might one day spare the reboot after a killed writer.
3. *A second process that makes the writes, and isn't killed.* Its `pwrite` returns when the write is over, on any file system.
   Chosen (7cc6a86).

The daemon opens and checks each volume as before, and passes the descriptor. Each write in flight has its own socket and its own
thread in the writer. One socket with tagged requests, or shared memory, would need a queue, a table of open volumes and a way to
close them; here a volume closes when its sockets do. Passing the descriptor with every write was rejected unbuilt, since each
`close` is a request on FUSE. The writer is started as `/proc/self/exe`, so an upgrade can't pair two versions.

If the writer itself is killed, the daemon knows which writes it never had an answer to. With none, that is proof. Otherwise only
those volumes wait, for a reboot on NFS, and the daemon answers on the mount in the writer's place.

**What it costs.** `examples/file_io`, 3 s a figure, dev profile, on the lab's mount at 5 ms with no limit on ops that mattered.
The machine had a load of about 150 on 32 cores, so these are single noisy runs, and say little beyond depth 1.

| in flight | written by the daemon | through the writer | read | the writer's memory |
|---|---|---|---|---|
| 1 of 64 KiB | 187/s, p50 5.24 ms | 186/s, 5.30 ms | 188/s, 5.24 ms | 3.6 MiB |
| 100 of 4 KiB | 13,637/s, 6.41 ms | 12,295/s, 7.17 ms | 14,198/s, 6.24 ms | 5.9 MiB |
| 100 of 64 KiB | 11,744/s, 7.71 ms | 8,540/s, 10.93 ms | 12,009/s, 7.54 ms | 17 MiB |
| 300 of 4 KiB | 22,551/s, 12.27 ms | 20,798/s, 12.92 ms | 28,792/s, 9.63 ms | 11 MiB |

That is one host. Each of 120 needs a share of 20,000 a second.

## Marks

1. *Overwrite a block that was allocated beforehand.* Enough for ext4, but a copy-on-write server needs space for that too, and
   each new session still needs new files. Not built.
2. *Keep spare sessions.* They run out while the array stays full. Not built.
3. *Number a writer's sessions, and keep each number as the size of an empty file.* Chosen. A number is raised by shortening the
   file, which is what servers keep a reserve for, and read by `statx` with `FORCE_SYNC`. A host that ends its own session and opens
   the next changes nothing on the array. The list of retired sessions went away, since one file stands for 4,096 of them.

Every statement on the mount stays true once it is true, so a late or racing write can only claim too little. Only the list of
volumes with unfinished writes needs a block. Without it, all of that host's disks wait for the hung write, as they used to.

This has been run on a full ext4 and on the lab's full mount. It has not been run on ZFS, Btrfs or a filer.

## A fence for one volume

A holder whose writes hang closes the session and names the volumes concerned. Every other disk goes on (28fb46a). A session for
each disk would do the same, at 33 times the keys in etcd and the requests on the mount; it was not built. The simulator has two
planted bugs for this, `IgnoreUnfinishedWrites` and `IgnoreLingeringSession`, and finds both.

**A wrong guess.** The first holder answered "still writing" as soon as it saw a request with any write in flight. A busy host
always has one, so an ordinary fence failed its test. It now gives its writes 200 ms first.

**Not tested.** The systemd unit under systemd. A killed writer that has a thread stuck in a block device, which the daemon is meant
to notice by the state of its first thread.

## A session of a writer that was ending

`a_session_whose_files_are_gone_is_given_up` failed once in CI with a broken pipe. A writer that finds its files gone closes every session and
ends, but its refusal didn't say so, and the daemon looks for a dead writer only every 100 ms. In between it could open its next session on that
same writer. That cost one failed request and no data. The refusal now says whether the writer is finishing.

Running that test 400 times then showed a second race, in 18 of them: the writer ended while a request was on its way, and the daemon took that for
a write that might still land. Such a writer now goes on refusing until the daemon lets it go. A second request in that very moment can still be lost.
