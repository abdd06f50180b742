//! Every procedure of the operator's guide, run from its page on a site of containers (`site`).

mod coverage;
mod guest;
mod installing;
mod maintenance;
mod page;
mod power_cuts;
mod recovery;
mod running_vms;
mod site;
mod snapshots;
mod trouble;
mod upgrading;

use blockpool_lab::abilities::Ability;
use page::Procedure;

const README: &str = "README.md";
const OPERATIONS: &str = "docs/operations.md";
const POWER_CUTS: &str = "docs/power-cuts.md";
const UPGRADING: &str = "docs/upgrading.md";
const SNAPSHOTS: &str = "docs/snapshots.md";
const RECOVERY: &str = "docs/recovery.md";

/// Makes a test of each function, which is given what stands under these headings and has to run all of it.
macro_rules! procedures {
    ($($module:ident::$function:ident: $page:expr, $headings:expr;)*) => {
        const TESTED: &[(&str, &[&str])] = &[$(($page, &$headings)),*];
        $(#[test]
        fn $function() {
            follow($page, &$headings, $module::$function);
        })*
    };
}

procedures! {
    installing::a_local_cluster_is_tried_by_hand: README, ["Try it"];
    installing::bare_hosts_become_a_cluster: OPERATIONS, site::INSTALLING;
    installing::the_drill_fences_a_frozen_host_once_it_is_off: OPERATIONS, ["6. Check it"];
    installing::prometheus_accepts_its_configuration: OPERATIONS, ["Watching"];
    running_vms::a_vm_on_a_clone_outlives_a_restart: OPERATIONS, ["Running VMs", "QEMU"];
    running_vms::a_disk_follows_its_vm_through_starts_and_migrations: OPERATIONS, ["Attachments"];
    running_vms::a_vm_on_an_overlay_outlives_a_restart: OPERATIONS, ["A qcow2 overlay on an image"];
    running_vms::an_image_is_indexed_and_warmed: OPERATIONS, ["Indexes, and new versions of an image"];
    running_vms::disks_are_deleted_and_their_neighbours_spared: OPERATIONS, ["Deleting disks"];
    running_vms::files_are_adopted_backed_up_and_released: OPERATIONS, ["Existing disks and backups"];
    running_vms::blockpool_is_taken_out: OPERATIONS, ["Taking blockpool out"];
    maintenance::hosts_are_upgraded_under_their_guests: OPERATIONS, ["Restarting or upgrading"];
    maintenance::a_host_is_taken_out: OPERATIONS, ["Taking a host out"];
    maintenance::a_host_gets_a_new_address: OPERATIONS, ["A new address"];
    maintenance::the_site_is_shut_down_and_started: OPERATIONS, ["Shutting the site down"];
    maintenance::the_array_is_moved: OPERATIONS, ["Moving the array"];
    trouble::a_dead_host_and_a_killed_writer_lose_nothing: OPERATIONS, ["Is it safe on my storage?"];
    trouble::a_write_through_disk_is_freed_before_the_fence: OPERATIONS, ["While a former owner is unfenced"];
    trouble::the_advice_for_alerts_brings_disks_back: OPERATIONS, ["Alerts"];
    upgrading::a_cluster_of_0_2_0_is_upgraded: UPGRADING, ["From 0.2.0"];
    upgrading::an_array_of_0_2_0_is_upgraded_without_its_etcd: UPGRADING, ["If the old etcd is lost"];
    upgrading::a_cluster_of_0_1_0_is_upgraded: UPGRADING, ["From 0.1.0"];
    power_cuts::each_setting_keeps_what_it_promises: POWER_CUTS, ["What a power cut loses", "After a power cut"];
    power_cuts::damaged_and_old_files_are_given_up: POWER_CUTS, ["Damaged or old files"];
    power_cuts::snapshots_are_taken_and_restored: POWER_CUTS, ["Snapshots on the array"];
    snapshots::a_running_vm_is_snapshotted_backed_up_and_restored: SNAPSHOTS,
        ["Taking and reading a snapshot", "Reverting and deleting", "A golden image from a VM", "Backups"];
    recovery::etcd_is_lost_under_running_guests: RECOVERY, ["Empty etcd", "Recover"];
    recovery::etcd_is_lost_with_one_host: RECOVERY, ["Recover without some hosts"];
    recovery::a_disk_comes_back_without_its_manifest: RECOVERY, ["A disk without a manifest"];
    recovery::only_the_array_is_left: RECOVERY, ["Recover without some hosts"];
}

fn follow(page: &str, headings: &[&str], test: fn(&Procedure)) {
    if !Ability::Namespaces.is_here_or_skip() || !Ability::Fuse.is_here_or_skip() {
        return;
    }
    let guide = Procedure::read(page, headings);
    test(&guide);
    assert!(guide.not_run().is_empty(), "the test has left out {:#?}", guide.not_run());
}
