# dead-peer-jams-owners-link

**Found** by a model, as tester core. When a peer dies and the network is slow, copying its logs fills the owner's link, and disks whose peer is alive stall for seconds.

**Cause,** at f518cb3a. `COPY_WINDOW` in crates/disk/src/state/stream.rs is for each disk, so all disks together put up to 8 MiB each into one queue (`Links::send` in crates/cluster/src/links/table.rs).
Guests' writes and heartbeats wait behind that. `Stream::tick` sends all again after 0.3 s without an answer, although the first copy is still queued.

**Open,** and untried. The script of this name shows it.
