//! Queues that disks and peers share.

use super::*;

scripts! {
    hung_folder_fills_smaller_peer, [Fuse], Fixed;
    moved_stuck_disk_stops_neighbours, [Fuse], Fixed;
    #[ignore = "judges times, and crates/disk has it in virtual time"]
    slow_link_drowns_in_resends, [Namespaces], Fixed;
    waiting_writes_hold_up_reads, [], Fixed;
    #[ignore = "judges times, and crates/disk has it in virtual time"]
    dead_peer_jams_owners_link, [Namespaces], Fixed;
}
