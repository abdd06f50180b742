//! Troubles that outlive their cause.

use super::*;

scripts! {
    old_array_error_blocks_restart, [Fuse], Fixed;
    damaged_folder_fills_with_copies, [], Fixed;
    mended_array_is_still_blamed, [Fuse], Fixed;
    returned_etcd_is_still_blamed, [], Fixed;
    #[ignore = "takes over a minute, and crates/disk has it in virtual time"]
    spare_copies_fill_array, [Root, Fuse], Fixed;
    #[ignore = "depends on a race or on the machine's speed"]
    path_lost_in_checkpoint_voids_spares, [Fuse], Open("the reopen has passed over its spare copy");
    #[ignore = "depends on a race or on the machine's speed"]
    errand_sticks_on_second_hung_mount, [Fuse], Open("waits for a bystander's hung mount");
    #[ignore = "depends on a race or on the machine's speed"]
    hung_writes_get_no_spare_copies, [Fuse], Open("could still see the folder's names");
    #[ignore = "judges times, and crates/disk has it in virtual time"]
    migration_seals_disk_that_peer_cant_log, [Fuse], Fixed;
    #[ignore = "depends on a race or on the machine's speed"]
    resignations_fill_array, [Root, Fuse], Fixed;
    #[ignore = "depends on a race or on the machine's speed"]
    flushes_on_lost_path_fill_array, [Root, Fuse], Open("the flushes have filled the array");
    #[ignore = "depends on a race or on the machine's speed"]
    read_only_mount_pins_vm_with_full_buffers, [Root, Fuse, Qemu], Open("ended only once the host could write again");
    lost_path_keeps_writes_unlogged, [Root, Fuse], Fixed;
    #[ignore = "depends on a race or on the machine's speed"]
    slowly_arriving_file_is_adopted, [], Fixed;
    stalled_download_is_taken_for_whole, [], Fixed;
    own_pipeline_blocks_import, [], Fixed;
    mapped_writer_goes_unnoticed, [], Open("mapped for writing is imported without");
    packed_files_still_pass_for_raw, [], Fixed;
    #[ignore = "depends on a race or on the machine's speed"]
    recover_calls_half_import_an_image, [Fuse], Fixed;
    second_drive_lets_reader_mix, [Qemu], Fixed;
    later_drive_lets_reader_mix, [Qemu], Fixed;
    #[ignore = "depends on a race or on the machine's speed"]
    reopen_takes_disk_of_lapsed_holders, [Root, Namespaces], Fixed;
    returned_tcp_reader_is_awaited_for_ever, [], Open("has come back and hung up, but the next is refused");
    #[ignore = "depends on a race or on the machine's speed"]
    trim_waits_behind_its_batch, [LoopDevices], Open("the trim is never logged");
    #[ignore = "depends on a race or on the machine's speed"]
    dead_newcomer_stops_logging, [], Fixed;
}
