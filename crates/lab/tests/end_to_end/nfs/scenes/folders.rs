//! The operations on disks' folders, through clients that cache names as Linux does.

use crate::folders::contract::Machines;
use crate::folders::store;
use crate::nfs::site::{HOSTS, nfsctl};

fn start() -> Machines {
    nfsctl("reset");
    Machines::with_mounts((0..HOSTS).map(|host| format!("/nfs/host-{host}").into()))
}

#[test]
#[ignore = "played inside the NFS machine"]
fn folders_keep_their_contract() {
    let machines = start();
    machines.keep_the_contract(30);
    store::pass_a_disk_around(&machines, 3, || {});
    machines.move_disks_and_free_space_on_a_full_array(|| drop(nfsctl("fill")));
}

#[test]
#[ignore = "played inside the NFS machine"]
fn folders_outlast_a_crash_of_the_server() {
    start().keep_what_was_answered(|| _ = ["crash", "start"].map(nfsctl));
}
