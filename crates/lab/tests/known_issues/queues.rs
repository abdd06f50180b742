//! Queues that disks and peers share.

use super::*;

scripts! {
    hung_folder_fills_smaller_peer, [Fuse], Open("another disk's folder hangs, and a write");
    moved_stuck_disk_stops_neighbours, [Fuse], Open("moves of the stuck disk, a write to the");
    #[ignore = "depends on a race or on the machine's speed"]
    slow_link_drowns_in_resends, [Namespaces], Open("MiB of new writes; the quiet guest's");
    waiting_writes_hold_up_reads, [], Open("MiB of waiting writes, a read has had no");
    #[ignore = "depends on a race or on the machine's speed"]
    dead_peer_jams_owners_link, [Namespaces], Open("MiB sent; the quiet disk's longest write");
}
