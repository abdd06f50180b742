//! Drains, backups, imports and upgrades that must prove their result.

use super::*;

scripts! {
    drain_passes_broken_trail, [], Fixed;
    durable_flush_passes_broken_trail, [], Fixed;
    full_destination_empties_incremental, [Root], Fixed;
    #[ignore = "needs the programs of 0.2.0"]
    second_upgrade_keeps_first_ones_folder, [], Fixed;
    arriving_file_is_imported_short, [], Fixed;
    #[ignore = "downloads a package"]
    dynamic_vhd_loses_its_end, [], Fixed;
    fixed_vhd_is_imported_with_footer, [], Fixed;
    guests_header_steers_import, [], Fixed;
    proxmox_backup_is_imported_as_raw, [], Fixed;
    refused_full_backup_spoils_next_incremental, [], Fixed;
    repeated_backup_restores_former_disk, [], Fixed;
    vmdk_snapshot_passes_for_whole_disk, [], Fixed;
    backup_reconnects_to_later_snapshot, [], Fixed;
    cut_compressed_qcow2_is_imported, [], Fixed;
    drain_without_hosts_passes_old_volume, [], Fixed;
    frozen_host_serves_old_read, [Namespaces], Fixed;
    resumed_host_overwrites_drained_writes, [Fuse], Fixed;
    #[ignore = "needs the programs of 0.2.0"]
    release_copies_image_unchecked, [], Fixed;
    write_hides_old_volume_from_drain, [], Fixed;
    #[ignore = "needs the programs of 0.2.0"]
    bad_sector_strands_upgraded_site, [], Fixed;
    #[ignore = "needs the programs of 0.2.0"]
    full_array_strands_upgraded_site, [LoopDevices], Fixed;
    #[ignore = "needs the programs of 0.2.0"]
    upgraded_clone_ignores_later_index, [], Fixed;
    #[ignore = "needs the programs of 0.2.0"]
    upgrade_forgets_disk_without_manifest, [], Fixed;
    evacuated_host_still_needs_fence, [Fuse], Fixed;
    check_misses_lost_image_index, [], Fixed;
    half_restored_backup_is_called_finished, [], Fixed;
}
