//! Every procedure of the operator's guide, run from its page on a site of containers (`site`).

mod coverage;
mod desktops;
mod guest;
mod installing;
mod maintenance;
mod page;
mod power_cuts;
mod recovery;
mod running_vms;
mod setting_up;
mod site;
mod snapshots;
mod trouble;
mod upgrading;

use blockpool_lab::abilities::Ability;
use page::Procedure;

const README: &str = "README.md";
const GETTING_STARTED: &str = "docs/getting-started.md";
const DESKTOPS: &str = "docs/desktops.md";
const OWN_ETCD: &str = "docs/own-etcd.md";
const SECURITY: &str = "docs/security.md";
const ALERTS: &str = "docs/alerts.md";
const ARRAY: &str = "docs/array.md";
const DISKS: &str = "docs/disks.md";
const FENCING: &str = "docs/fencing.md";
const HOSTS: &str = "docs/hosts.md";
const IMAGES: &str = "docs/images.md";
const MONITORING: &str = "docs/monitoring.md";
const VMS: &str = "docs/vms.md";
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
    setting_up::eight_commands_lead_to_a_running_vm: GETTING_STARTED, ["Installing", "A first VM"];
    setting_up::a_fourth_host_takes_the_place_of_one_that_leaves: HOSTS, ["Adding a host"];
    setting_up::the_first_host_dies_and_is_replaced: HOSTS, ["Replacing a dead host"];
    setting_up::a_lost_certificate_assert_shut_out_of_etcd: SECURITY, ["Revocation"];
    installing::bare_hosts_become_a_cluster: OWN_ETCD, site::INSTALLING;
    installing::the_drill_fences_a_frozen_host_once_it_is_off: FENCING, ["The drill"];
    installing::prometheus_accepts_its_configuration: MONITORING, ["Prometheus"];
    running_vms::a_vm_on_a_clone_outlives_a_restart: VMS, ["Running VMs", "QEMU"];
    running_vms::a_vm_over_vhost_user_outlives_a_restart: VMS, ["vhost-user"];
    running_vms::a_disk_follows_its_vm_through_starts_and_migrations: VMS, ["Attachments", "Readers"];
    running_vms::a_vm_on_an_overlay_outlives_a_restart: VMS, ["A qcow2 overlay on an image"];
    running_vms::an_image_is_indexed_and_warmed: IMAGES, ["Indexes, and new versions of an image"];
    running_vms::desktops_are_reset_and_a_disk_grows: DISKS, ["Resetting desktops", "Growing a disk"];
    desktops::a_set_is_made_patched_and_rolled_back: DESKTOPS, [
        "1. Import the image, and rehearse it", "2. Make the desktops", "3. Define their VMs", "4. Patch", "5. Roll back",
        "6. See how the morning went", "7. Grow, shrink and delete",
    ];
    running_vms::disks_are_deleted_and_their_neighbours_spared: DISKS, ["Deleting disks"];
    running_vms::files_are_adopted_backed_up_and_released: DISKS, [
        "Existing disks and backups", "Interrupted commands",
    ];
    running_vms::blockpool_is_taken_out: HOSTS, ["Taking blockpool out"];
    maintenance::hosts_are_restarted_under_their_guests: HOSTS, ["Restarting or upgrading"];
    maintenance::a_host_is_taken_out: HOSTS, ["Taking a host out"];
    maintenance::a_host_gets_a_new_address: HOSTS, ["A new address"];
    maintenance::the_site_is_shut_down_and_started: HOSTS, ["Shutting the site down"];
    maintenance::the_array_is_moved: ARRAY, ["Moving the array"];
    trouble::a_dead_host_and_a_killed_writer_lose_nothing: FENCING, ["Is it safe on my storage?", "The writer process"];
    trouble::a_write_through_disk_is_freed_before_the_fence: FENCING, ["While a former owner is unfenced"];
    trouble::the_advice_for_alerts_brings_disks_back: ALERTS,
        ["BlockpoolDiskWaiting", "BlockpoolHostUnfenced", "BlockpoolShortOfCopies", "BlockpoolImageChanged"];
    upgrading::hosts_are_upgraded_and_go_back_under_their_guests: UPGRADING, ["Host by host", "Going back", "Raising the floor"];
    upgrading::a_site_of_0_3_0_is_upgraded_under_its_guests: UPGRADING, ["From 0.3.0"];
    upgrading::a_cluster_of_0_2_0_is_upgraded: UPGRADING, ["From 0.2.0"];
    upgrading::an_array_of_0_2_0_is_upgraded_without_its_etcd: UPGRADING, ["If the old etcd is lost"];
    upgrading::a_cluster_of_0_1_0_is_upgraded: UPGRADING, ["From 0.1.0"];
    power_cuts::each_setting_keeps_what_it_promises: POWER_CUTS, ["What a power cut loses", "After a power cut"];
    power_cuts::damaged_and_old_files_are_given_up: POWER_CUTS, ["Damaged or old files"];
    power_cuts::snapshots_are_taken_and_restored: POWER_CUTS, ["Snapshots on the array"];
    snapshots::a_running_vm_is_snapshotted_backed_up_and_restored: SNAPSHOTS,
        ["Taking and reading a snapshot", "Reverting and deleting", "A golden image from a VM", "Backups"];
    recovery::etcd_is_lost_under_running_guests: RECOVERY, ["Empty etcd", "Recover"];
    recovery::a_sites_own_etcd_is_emptied_and_told_of_revocations: OWN_ETCD, ["Revoking at etcd", "Emptying etcd"];
    recovery::new_machines_are_set_up_on_the_old_array: RECOVERY, ["On new machines"];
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
