//! Parts of a volume that nothing checks.

use super::*;

scripts! {
    grown_clones_volume_is_unchecked, [], Open("and the release leaves a volume with");
    restore_takes_another_luns_snapshot, [LoopDevices], Open("the restore succeeded without");
    bad_sector_stops_fingerprints, [], Open("bytes that nobody wrote to the disk and");
    drain_passes_undone_zeroing, [], Open("zeroed bytes that have their older content");
    old_adopted_volume_is_fingerprinted_as_right, [], Open("bytes that the guest has read as new, and");
    release_keeps_given_up_growth, [], Open("are writes that the reopen gave up");
    release_skips_clones_grown_part, [], Open("bytes of the released volume that are not");
    reopen_mixes_moments_of_adopted_disk, [], Open("the reopened disk has the second write and");
    write_through_starves_fingerprints, [], Open("bytes that nobody wrote to the disk and");
    release_reads_holes_between_blocks, [Fuse], Open("MiB of data has no end in 60 s");
    trim_of_thin_disk_fills_array, [LoopDevices], Open("MiB and filled the array, and another");
    damaged_reopen_reads_all_holes, [Fuse], Open("after 120 s the reopen of a disk with 2");
}
