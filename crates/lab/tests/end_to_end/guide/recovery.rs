//! docs/recovery.md.

use super::guest::{Guest, assert_nothing_lost, desktop_image, restart_guests, start_guests};
use super::page::Procedure;
use super::site::{ANY, FenceAgent, HOSTS, INSTALLING, Site};
use super::trouble::{reopen_in_vain, start_afresh, vouch_for};
use super::{OPERATIONS, RECOVERY};

pub fn etcd_is_lost_under_running_guests(guide: &Procedure) {
    let site = Site::install();
    let [vm1, vm2, vm3] = start_guests(&site);
    site.sh(ANY, "blockpool disk durable-flush vm2 on");
    site.run(guide.next("systemctl stop etcd"));
    site.run(guide.next("mv /var/lib/etcd"));
    // One VM is shut down, as the page advises, and two are left running.
    let (_, content) = vm3.stop();
    site.run(guide.next("blockpool recover"));
    site.wait_until_serving(&HOSTS);
    let before = [&vm1, &vm2].map(Guest::acknowledged);
    site.run(guide.next("disk reopen"));
    // Their tokens are lost with etcd, so they try to reconnect in vain.
    for host in ["hv1", "hv2"] {
        let refusal = "refusing a client: .* has no such attachment";
        site.sh(host, &format!("until grep -q '{refusal}' /site/$HOSTNAME/blockpool.log; do sleep 0.2; done"));
    }
    assert_eq!([&vm1, &vm2].map(Guest::acknowledged), before);
    let dead = [vm1.destroy(&site, "hv1"), vm2.destroy(&site, "hv2")];
    let [vm1, vm2] = dead.each_ref().map(|dead| start_afresh(&site, "hv1", dead, dead.acknowledged));

    assert!(HOSTS.iter().all(|host| site.is_on(host)));
    assert_eq!(site.disk("vm2")["durable_flush"], true);
    site.assert_holds("hv1", "desktop", &desktop_image());
    site.assert_holds("hv3", "vm3", &content);
    assert_nothing_lost(&site, "array", [vm1, vm2, Guest::start(&site, "hv3", "vm3", content)]);
}

pub fn etcd_is_lost_with_one_host(guide: &Procedure) {
    let site = Site::install_with(FenceAgent::None);
    let [vm1, vm2, vm3] = start_guests(&site);
    site.sh(ANY, "blockpool disk durable-flush vm3 on");
    vm3.goes_on();
    let usual = Procedure::read(RECOVERY, &["Empty etcd", "Recover"]);
    site.run(usual.next("systemctl stop etcd"));
    let disks = [vm1.stop(), vm2.stop()];
    site.power_off(&["hv3"]);
    let dead = vm3.died();
    site.run(usual.next("mv /var/lib/etcd"));

    // The page's first try is left out here. It takes long to give up on hv3, and changes nothing.
    _ = usual.next("blockpool recover");
    site.run(guide.next("--abandon-hosts"));
    vouch_for(&site, guide.quoted("blockpool fence"), "hv3");
    site.wait_until_serving(&HOSTS[..2]);
    site.run(usual.next("disk reopen"));
    site.run(guide.quoted("blockpool drain"));
    let [vm1, vm2] = disks.map(|(disk, content)| {
        site.assert_holds("hv1", &disk, &content);
        Guest::start(&site, "hv1", &disk, content)
    });
    assert_nothing_lost(&site, "array", [vm1, vm2, start_afresh(&site, "hv2", &dead, dead.flushed)]);
}

/// The new machines get the old ones' names and addresses.
pub fn only_the_array_is_left(guide: &Procedure) {
    let site = Site::install();
    let guests = start_guests(&site);
    let drained = guests.each_ref().map(Guest::acknowledged);
    site.sh(ANY, "blockpool drain; blockpool disk durable-flush vm3 on");
    guests.iter().for_each(Guest::goes_on);
    site.cut_power();
    let dead = guests.map(Guest::died);

    let installing = Procedure::read(OPERATIONS, &INSTALLING);
    site.set_up_machines(&installing, FenceAgent::Configured);
    site.run(installing.next("array init").with("blockpool array init", guide.next("--abandon-hosts").script().trim()));
    let usual = Procedure::read(RECOVERY, &["Recover"]);
    _ = usual.next("blockpool recover");
    reopen_in_vain(&site, usual.next("disk reopen"));
    HOSTS.iter().for_each(|host| vouch_for(&site, guide.quoted("blockpool fence"), host));
    site.run(guide.quoted("blockpool drain"));
    let kept = dead.iter().zip([drained[0], drained[1], dead[2].flushed]);
    let guests: Vec<Guest> = kept.map(|(dead, earliest)| start_afresh(&site, "hv3", dead, earliest)).collect();
    assert_nothing_lost(&site, "array", guests);
}

pub fn a_disk_comes_back_without_its_manifest(guide: &Procedure) {
    let site = Site::install();
    let [vm1, vm2, vm3] = start_guests(&site);
    let redo_log = site.disk("vm1")["redo_log"].as_str().unwrap().to_owned();
    site.sh(ANY, &format!("rm /srv/blockpool/_manifest.{}.*", redo_log.split('.').nth(2).unwrap()));
    let usual = Procedure::read(RECOVERY, &["Empty etcd", "Recover"]);
    site.run(usual.next("systemctl stop etcd"));
    site.run(usual.next("mv /var/lib/etcd"));
    let disks = [vm1, vm2, vm3].map(Guest::stop);
    assert!(site.run(usual.next("blockpool recover")).contains(&redo_log));
    site.wait_until_serving(&HOSTS);
    site.run(usual.next("disk reopen"));

    site.run(guide.next("--redo-log").with("REDO_LOG", &redo_log));
    site.run(guide.next("disk release"));
    site.assert_holds("hv2", "vm1", &disks[0].1);
    assert_nothing_lost(&site, "array", restart_guests(&site, disks));
}
