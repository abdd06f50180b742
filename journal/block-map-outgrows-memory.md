# The block map was outside the memory limit

This page covers `block-map-outgrows-memory` and `trims-swell-block-map`. The rule is R30.

**How it showed.** With two writes and a trim in each 256 MiB of a 4 TiB disk, a guest added 256 MiB to a daemon of 64.

**Cause.** The library keeps such a chunk as a bitmap of 8 KiB until it is told to pack it, and a map has two sets. A chunk whose runs had merged also kept its allocation. And a map that
really is scattered takes 32 MiB for each TiB, and several times that while it is written out. The cache made way for one copy, but the logs didn't, and nothing stopped the growth.

**Fix.**

- A map is packed, and copied to shed its slack, whenever it may have grown by 256 KiB and by an eighth.
- What it takes beyond a map of whole chunks, and beyond 64 KiB, is counted four times, for the copies that a snapshot needs. The fingerprint maps and the logs make way for that, as well as the cache.
- A record is written and read block by block, since one large allocation would not fit the places of evicted blocks.
- Once that comes to a quarter of a host's memory, the disks with more than an equal share take no more writes. `status` says `block map full`, and what to do. Reads, logging, drains and the other disks go on.
- A map that is stopped doesn't shrink when its share does, so k hostile disks in turn could reach 1 + 1/2 + … + 1/k quarters. Each map is therefore also held to what all together
  leave of half the memory. That changes nothing while they take under a quarter.

At first the 64 KiB were counted too. The simulator then found disks stuck on its smallest hosts, for a map of a few kilobytes (seeds 89128966 and 95420604).

Refusing a large disk on a small host would stop many disks whose maps will always be tiny. Filling the gaps from the origin would shrink the map with no waiting, but it is a new kind of write
to the volume, and would need the simulator's checks.

**Tests.** In `crates/log/tests/corners/memory.rs`: `a_block_map_of_few_runs_is_small_however_it_came_about` (16 MiB before, against a bound of 2),
`a_large_block_map_is_written_and_read_in_small_pieces`, `block_maps_that_each_take_their_share_in_turn_stop_at_half_of_the_memory`, and `a_disk_whose_block_map_outgrows_its_host_waits_alone_until_it_moves_to_a_larger_one`.

**Cost.** Availability: such a disk's writes, overwrites too, wait until the operator gives it more memory. That takes at least 1 TiB of disk for each 512 MiB of `host.memory`, written in scattered blocks all over.
With the package's 8 GiB that is 16 TiB on one host. Letting overwrites pass would gain little, since a guest soon waits for one of its other writes.
There is a new reason in `status --json` and in `blockpool_disks_throttled`.

**What is left.**

- A takeover loads a map of any size, since the disk's writes must be saved. A map that grew on a much larger host can take a small one past its limit.
  `a_takeover_of_a_block_map_from_a_much_larger_host_keeps_to_the_memory` is expected to fail.
- The cache makes way for all that the maps take, but the logs for one quarter only. And several hostile disks leave their neighbours less room for scattered writes, though always the 64 KiB.
- The factor of four is reasoned. The process's real size was not measured with a map of hundreds of megabytes.
