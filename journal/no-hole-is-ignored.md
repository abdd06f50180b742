# NBD's `NO_HOLE` was ignored

**How it showed.** A guest wrote zeros with the flag, and the volume lost the space that it had. NBD's specification demands support for the flag of every server that offers write-zeroes.

**Cause.** A trim, a write-zeroes and a written block of zeros were one kind of entry, in memory, on the wire and in the folder. Its write-back punched a hole.

| Option | Verdict |
|---|---|
| Don't offer write-zeroes | Clients would send the zeros as data, which is stored as holes too. Wiping 40 GiB would take ten million entries, and not ten |
| Never punch holes in a volume | Trims would free nothing |
| Wait for the write-back, allocate, and only then answer | No format changes. But QEMU sets the flag on most zeros, which would then wait for the array, and for its outages |
| **A second kind of zeros** | It was thought to need a flag in every message and table. A block that is marked by its address in memory (`Block::kept_zeros`) passes through all of those unchanged |

**Fix.** That block is one byte on the wire, and `KeptZeros` in batches and leaves. Views show it as zeros, so no reader knows of it. Its write-back punches the hole and then allocates the range, since NFS has no request that does both.
Where allocating isn't supported, as on a LUN or on NFS 3, the zeros are written.

**Tests.** `regressions/clients/no-hole-is-ignored`, and `end_to_end/holes.rs`, in which the owner dies first.

**Cost.** One more request to the array for each such range. A guest that zeroes a thin plain disk with the flag now fills its volume, as it has asked.

**What failed.** Allocating takes no time, so one guest's zeroing of a thin disk took all of the array within seconds. A failed allocation keeps what it has got, and then no disk could be logged, nor the trim that would have freed the room.
Failing that write-back would stall the disk over room that its zeros don't need. So the range now stays a hole if it would leave less than a tenth of the array, unless it takes only what it had, or the volume would fit a hundred times into the rest.
An allocation that fails all the same is punched again (`regressions/operating/one-zeroing-fills-the-array`).

**Limits.** A layered disk has no place that a block will be written to, so it reserves nothing. On any disk a later write first needs room in a segment. It waits for that, and never fails with `ENOSPC`.
Block status still reports such zeros as a hole, which in NBD says just that. Zeros that are written as data still punch a hole, and the stand-in array ignores the flag.
