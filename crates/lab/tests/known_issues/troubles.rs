//! Troubles that outlive their cause.

use super::*;

scripts! {
    old_array_error_blocks_restart, [Fuse], Fixed;
    damaged_folder_fills_with_copies, [], Fixed;
    mended_array_is_still_blamed, [Fuse], Fixed;
    returned_etcd_is_still_blamed, [], Fixed;
}
