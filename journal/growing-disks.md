# Growing a disk under its VM

The store could already grow a disk by one checkpoint (D12). Two things were missing: the guest has to learn of it, and a plain disk's volume has to grow while hosts write it.

## Telling QEMU

NBD gives the size in the handshake. Its resize extension is experimental, and QEMU lacks it: `block_resize` fails with "Cannot grow NBD nodes" beyond the size of the last handshake.
But a reconnection is a handshake. QEMU makes one only for a request, and pausing a VM sends a flush.

| Option | Verdict |
|---|---|
| Export every disk as huge, and limit it with the `raw` driver's `size` | Every other client would see a wrong size |
| Add a second NBD node, and reopen onto it | Needs two connections at once, and monitor commands behind libvirt's back. Not tried |
| Hang up on every client at each growth | A client without `reconnect-delay` gets errors |
| **Hang up when asked, pause and resume, then `block_resize`** | Chosen. `libvirt resize` first checks the XML for `<reconnect>` |

A Linux guest, idle or busy, then sees the size and writes its last sector, with no failed request (`a_running_guest_sees_its_disk_grow`). The scene `growth` does it under libvirt 11.3 and QEMU 10.0.

## The home volume

Nothing fences a command. A `truncate` that was held up could come after a larger growth, and cut off blocks that only the volume has.

| Option | Worst case |
|---|---|
| Look at the size, then truncate | Loses all beyond that size |
| The owner grows it in its session | None, but a resize would wait for the fence of a dead host, and the core would need a new operation |
| **`fallocate` of the last byte** | None: it never shrinks or overwrites. Chosen |
| Write one zero at the end, under a lock, if the file is shorter | Used where there is no `fallocate`, as on NFS 3 |

With `nolock` that lock holds only on one machine. A command that stalls between its look and its write, while another machine grows the disk and the guest's data is written back there, would spoil that one block. So the write is refused on such a mount. That refusal has not run on real NFS.
Its fingerprint shows that (D1), so it is unreadable and never wrong.

A LUN that the array has grown may have old data in its new part. The disk would read zeros there, but the volume would no longer be the disk (D13). Zeroing it would be another unfenced write, so the command refuses.
A host that has not rescanned the LUN would take it for shrunk, so each running host is asked first.

The stand-in array first grew a volume by adding a layer. The episode `growth` failed on that, since its file was then no longer the volume, and `disk export --from` reads the file. It now grows in place.

A resize took 0.10 to 0.14 s, plain and layered, to 2 GiB, 1 TiB and 7 TiB, on the lab of [the resets](resetting-disks.md#figures).
