//! Folders and arrays that go back.

use super::*;

scripts! {
    host_logs_into_copy_of_array, [], Fixed;
    reopen_ignores_living_owners_mark, [], Fixed;
    rescue_into_old_folder_loses_writes, [], Fixed;
    restart_on_copy_splits_array, [], Fixed;
    slow_copy_goes_back_to_snapshot, [], Fixed;
    export_steps_back_after_failover, [], Fixed;
    reopen_hides_lost_durable_writes, [], Fixed;
    quiet_reopen_leaves_plain_disk_damaged, [], Fixed;
    recover_accepts_former_array, [Namespaces], Fixed;
    recover_forgets_what_holders_knew, [], Fixed;
    restore_from_array_forgets_drain, [], Fixed;
    export_from_array_passes_old_folder, [], Fixed;
    right_folder_is_taken_for_old, [], Fixed;
    delete_in_drill_drops_live_writes, [], Fixed;
    reopen_misses_last_flushes, [], Fixed;
    reopen_is_silent_without_own_record, [], Open("that a reopen has given up without a word");
    reopen_without_owner_is_silent, [], Fixed;
}
