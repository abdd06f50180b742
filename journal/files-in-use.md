# Files that QEMU is using

## The problem

`disk adopt` and `image import` took the file of a running VM. blockpool then served older data than the VM had written. QEMU also started on a plain disk's volume while blockpool served it.
QEMU's own tools refuse both, by shared locks on single bytes of the file. Byte 100 + n says that its holder uses permission n, and byte 200 + n that nobody else may.

## The options

| Decision | Chosen | Not chosen, and why |
|---|---|---|
| Which bytes | Forbid writing and resizing (201 and 203), and claim nothing | Also claiming to write (101), as QEMU does. Then `qemu-img convert` can't back up a drained volume without `-U`, and two hosts would refuse each other in a migration |
| What is refused | A writer. For a plain adoption also a reader, whose backing file would change | Any reader. An image that is the backing file of running VMs could not be imported |
| Who holds the lock | The command while it works, and each host while the disk has a client there | The handles through which hosts read and write. They are closed after 30 s of rest, and a lock that NFS has lost fails all I/O of its handle |
| A handshake finds a QEMU writing | It is refused | A warning. The guest would be served old data from the pool |
| The array doesn't answer | The handshake goes on after 0.5 s, and the lock is taken once it can be | Waiting. A disk must be served while the array is away (P45) |

## What it doesn't cover

- A volume whose disk has no client is not locked. A QEMU that writes to it then is noticed by the blocks' fingerprints (D1), and by a release (D13).
- Programs other than QEMU, and a QEMU with `locking=off`, take no locks.
- A lock on a block device, or on NFS that is mounted `nolock`, holds only on its own machine.

The tests run the real `qemu-io` and `qemu-img` on a local file system. Locks between two clients of NFS were not tried.
