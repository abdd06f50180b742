# Pinned names, and the notes of plain ones

## The problem

QEMU hides a lost connection from its guest, and asks for the same name again. If that name has other content by then, the guest mixes the two with no error.
0.3.0 inferred who was coming back, from process numbers, socket inodes and libvirt's files. Four scripts and two leads showed what that missed: a relay at the Unix socket, a second drive,
a CD that went in just before a snapshot, and a VM that moved while its daemon was down. The missing fact was which content the reader means. Only the name can carry that.

## What was chosen

`DISK/@PIN` hashes the disk's identity, its `content_since` and its last writer. That is the number which saves already stored for a read-only disk, so their checks serve both kinds of name.
A prototype had shown the idea with a snapshot's pinned name as the CD: 0.3.0 reverted to the old content after a rollout, and failed once the snapshot was gone.

At first only the handshake checked the writer. A backup of a stopped VM's disk then read on when the VM started, and its copy mixed both contents with no error. So each connection keeps its pin, and is judged by every later head.

Plain names stay, since every tool and script uses them. Their rule is R36.

| Option for plain names | Result |
|---|---|
| Refuse them over TCP, and guard only QEMUs at the socket | Not built. It breaks every backup over TCP, and a relay still lets a reader mix |
| Note every reader. Only a goodbye or a direct QEMU's end clears a note, and any other note refuses the name to everyone | The plan. Checked by reading the tests, it refuses ordinary work: a libnbd script says no goodbye unless it calls `shutdown`, and nor does an interrupted `nbdcopy`. One such run would close the name on that host after the next reset |
| The same, but a process that is known to be the client itself is judged alone | Built. A local tool is never refused for another's sake, and leaves no note behind |

## How a client is told from a relay

The first idea was to look for libnbd in `/proc/PID/maps`. That needs `CAP_SYS_PTRACE`, which the lab has and the packaged unit lacks, so it would have worked only in tests.
The handshake works everywhere, and a relay passes it on unchanged. QEMU and nbdkit always ask for a metadata context, and nbd-client never asks for the block size. Any other client that asks for the block size is taken
to open its exports itself. Only QEMU's and libnbd's handshakes were tried. Three of libnbd's tools ask for a context too, and are known by name. Whatever is left counts as a relay, which errs towards a refusal.

`script-without-goodbye-closes-plain-name` stays for that reason. By reading, a libnbd script that asks for block status has QEMU's handshake, and ends like a relay that is killed.
Its sockets and libraries would tell, but reading those takes `CAP_SYS_PTRACE`, with which the daemon could also write any process's memory. Knowing `nbdsh` by its name would only pass the script.

## The notes of 0.3.0

`relayed-reader-of-0-3-0-mixes` was first put down to 0.3.0 leaving no note of a reader behind a relay. It leaves one, under the relay's process. A forking relay ends that process with the connection, so the new daemon took the reader for gone.
0.3.0 listed sockets only for a client that reconnects. So a note of its with none, whose process has ended, now stands for an unseen reader. A tool that the upgrade has cut off counts too, which concerns only later readers behind a relay.
A reader whose daemon had already been restarted under 0.3.0, and that has been idle since, has lost its note there. Nothing can tell of that one.
The stop for the upgrade loses it too, if the relay's process ends just before 0.3.0's sweep, which comes once a second. On a busy machine that was 4 runs of 40, so the script now pauses that process until the daemon has ended,
and `reader-that-0-3-0-forgot-mixes` plays the other case. Counting an unseen reader for every disk of an upgraded site would close it, but would then refuse every plain name behind a relay after its disk's first reset.

## What can't be done

A backup over TCP that comes back after a daemon's restart and ends well should hold nobody up. With a plain name it must. These two histories send the same bytes from the same machine:

1. Reader A is cut off, connects again, reads, and says goodbye.
2. Reader A is cut off and stays idle. Tool B connects, reads, and says goodbye.

After a reset, the next connection must be served in the first and refused in the second. `tcp-reader-is-awaited-until-detached` plays the second, and `returned-tcp-reader-is-awaited-for-ever` the first, which stays a known issue.
On loopback, `/proc/PID/fd` would tell A from B and pass both scripts, but again only with `CAP_SYS_PTRACE`, and never for another machine. So the refusal stays, and names `disk uri`. With a pinned name both histories end well.

## Sizes

A reader used to be let in after 0.5 s with the size in etcd's record, which an interrupted resize or revert leaves old. The size was checked before the first read, but `nbdinfo --size` never reads.
Marking the record before each such command was considered, and would have needed every command to remember it. Now the reader's host learns etcd's head and asks the owner, which needs no array.
Only a disk that could answer no read leaves the handshake waiting. At first a new reader was refused after 30 s of that, for fear that it would fill the places for handshakes, which VMs need.
That failed backups which 0.3.0 had let wait in their first read. So a quarter of the places may now wait for as long as their clients stay connected, and only further readers are refused.

## What went

The inodes of clients' sockets, and the netlink code that read them. A QEMU that has been cut off now keeps its note until it ends, however many drives it has.
