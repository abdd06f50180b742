//! libvirt starts a guest's CPUs before it calls `started`, so a boot that has failed may have run.

use super::*;

/// The first disk has auto-reset, and the second has not.
fn saved_desktop(cluster: &Cluster) -> (Libvirt<'_>, String) {
    let libvirt = Libvirt::new(cluster, 0, &DISKS);
    libvirt.start();
    libvirt.assert_writes(1);
    let saved = libvirt.save();
    wait_until("the save's detach", || is_detached(cluster));
    (libvirt, saved)
}

#[test]
fn a_failed_boot_that_has_written_is_not_undone() {
    let cluster = cluster_of_clones();
    let (libvirt, saved) = saved_desktop(&cluster);
    let xml = libvirt.calls(&libvirt.xml(""), &["prepare", "start"]).unwrap();
    libvirt.assert_writes(2);
    libvirt.release_with(&xml, "failed");
    wait_until("the detach", || is_detached(&cluster));
    assert_refused(libvirt.launch(Some("restore"), &saved), CHANGED);
    libvirt.start();
    assert_eq!(bytes_of_disks(&cluster), [100, 2]);
}

#[test]
fn a_boot_whose_host_dies_before_qemu_leaves_a_persistent_disk_its_save() {
    let cluster = cluster_of_clones();
    let (libvirt, saved) = saved_desktop(&cluster);
    libvirt.calls(&libvirt.xml(""), &["prepare", "start"]).unwrap();
    Libvirt::new(&cluster, 1, &DISKS).launch(Some("restore"), &saved).unwrap();
    assert_eq!(bytes_of_disks(&cluster), [1, 1]);
}
