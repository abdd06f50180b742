//! Write-back and cleaning.

use super::*;

scripts! {
    #[ignore = "takes over five minutes"]
    long_upkeep_of_closed_disk_never_ends, [], Fixed;
    long_zeroing_restarts_at_each_move, [Fuse], Fixed;
    moving_disk_is_never_drained, [Fuse], Fixed;
    #[ignore = "depends on a race or on the machine's speed"]
    restarted_write_through_guest_gets_no_answer, [Fuse], Open("times the array's latency for one");
    cleaner_has_no_room, [LoopDevices], Fixed;
    write_backs_fill_array_and_stick, [LoopDevices], Fixed;
    damaged_segment_hangs_write_through_guest, [Fuse], Fixed;
    rotten_block_hangs_write_through_guest, [], Fixed;
}
