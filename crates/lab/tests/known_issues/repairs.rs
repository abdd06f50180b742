//! What a reopen or a revert gives up.

use super::*;

scripts! {
    failed_revert_discards_disk_later, [LoopDevices], Fixed;
    refused_rollback_discards_first_disk, [], Fixed;
    revert_to_damaged_image_discards_disk, [], Fixed;
    damaged_rescue_beats_sound_one, [], Fixed;
    late_deletes_ruin_restored_folder, [], Fixed;
    old_head_makes_sweep_delete_writes, [], Fixed;
    reopen_deletes_what_it_gives_up, [], Fixed;
    reopen_drops_living_holders_writes, [], Fixed;
    reopen_erases_only_copy_from_volume, [], Fixed;
    reopen_hides_that_image_is_gone, [], Fixed;
    advised_reopen_shows_no_damage, [Fuse], Fixed;
    reopen_is_silent_on_lost_snapshots, [], Fixed;
}
