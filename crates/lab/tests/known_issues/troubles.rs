//! Troubles that outlive their cause.

use super::*;

scripts! {
    old_array_error_blocks_restart, [Fuse], Open("the array works, but the daemon has not");
    damaged_folder_fills_with_copies, [], Open("s after one write of 16 MiB, the folder of");
    mended_array_is_still_blamed, [Fuse], Open("a minute after a drain has succeeded");
    returned_etcd_is_still_blamed, [], Open("a minute after etcd's return the guest");
}
