//! Parts of a volume that nothing checks.

use super::*;

scripts! {
    grown_clones_volume_is_unchecked, [], Fixed;
    restore_takes_another_luns_snapshot, [LoopDevices], Fixed;
    bad_sector_stops_fingerprints, [], Fixed;
    drain_passes_undone_zeroing, [], Fixed;
    old_adopted_volume_is_fingerprinted_as_right, [], Fixed;
    release_keeps_given_up_growth, [], Fixed;
    release_skips_clones_grown_part, [], Fixed;
    reopen_mixes_moments_of_adopted_disk, [], Fixed;
    refused_reopen_has_a_way_out, [], Fixed;
    write_through_starves_fingerprints, [], Fixed;
    release_reads_holes_between_blocks, [Fuse], Fixed;
    trim_of_thin_disk_fills_array, [LoopDevices], Fixed;
    damaged_reopen_reads_all_holes, [Fuse], Fixed;
}
