//! What a reopen or a revert gives up.

use super::*;

scripts! {
    failed_revert_discards_disk_later, [LoopDevices], Open("these disks lost their drained content");
    refused_rollback_discards_first_disk, [], Fixed;
    revert_to_damaged_image_discards_disk, [], Open("the revert has succeeded; the disk is now");
    damaged_rescue_beats_sound_one, [], Open("and its sound copy on the array has been");
    late_deletes_ruin_restored_folder, [], Open("the 4 MiB that both drains and the copy");
    old_head_makes_sweep_delete_writes, [], Open("with no reopen and no warning, a read of");
    reopen_deletes_what_it_gives_up, [], Open("the drained writes that the reopen gave up");
    reopen_drops_living_holders_writes, [], Open("with no crash, an acknowledged write reads");
    reopen_erases_only_copy_from_volume, [], Open("of 256 drained blocks that the volume had");
    reopen_hides_that_image_is_gone, [], Open("the reopen has promised an earlier state");
    advised_reopen_shows_no_damage, [Fuse], Open("but the advised reopen shows no damage");
    reopen_is_silent_on_lost_snapshots, [], Open("the reopen names no damage and asks for no");
}
