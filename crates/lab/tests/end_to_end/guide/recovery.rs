//! docs/recovery.md.

use super::guest::{Guest, assert_nothing_lost, desktop_image, restart_guests, start_guests};
use super::page::{Code, Procedure};
use super::setting_up::{EtcdCaller, init_and_join, installing, managed_site};
use super::site::{ANY, FenceAgent, HOSTS, INSTALLING, Site};
use super::trouble::{start_afresh, vouch_for};
use super::{GETTING_STARTED, OWN_ETCD, RECOVERY};

pub fn etcd_is_lost_under_running_guests(guide: &Procedure) {
    let site = managed_site();
    let [stop, reset, recover] = ["systemctl stop", "etcd reset", "blockpool recover"].map(|words| guide.next(words));
    let refusal = |before| site.start("hv1", &format!("{before}\n{}", reset.text)).finish().stderr;
    assert!(refusal("").contains("is running") && refusal(&stop.text).contains("still runs at"));
    recover_under_guests(&site, [stop, reset, recover]);
    site.sh(ANY, "until [ \"$(jq length /var/lib/blockpool/endpoints.json)\" = 3 ]; do sleep 0.2; done");
}

pub fn a_sites_own_etcd_is_emptied_and_told_of_revocations(guide: &Procedure) {
    let site = Site::install();
    let [revoke, tell, stop, empty] = ["ca revoke", "ca crl", "stop etcd", "mv /var/lib/etcd"].map(|it| guide.next(it));
    recover_under_guests(&site, [stop, empty, Procedure::read(RECOVERY, &["Recover"]).next("blockpool recover")]);

    let callers = [2379, 2380].map(|port| EtcdCaller::connect(&site, "hv3", "/etc/blockpool/tls", port));
    site.sh(ANY, "blockpool evacuate hv3; blockpool forget hv3");
    site.run(revoke);
    site.sh("hv3", "systemctl stop etcd");
    // hv3 is no member any more, and stays on only for its callers.
    site.run(tell.with("systemctl restart", "[ $HOSTNAME = hv3 ] || systemctl restart"));
    callers.into_iter().for_each(|caller| caller.assert_shut_out(&site));
    site.sh(ANY, "blockpool disk create after --size 1MiB");
}

fn recover_under_guests(site: &Site, [stop, empty, recover]: [Code; 3]) {
    let [vm1, vm2, vm3] = start_guests(site);
    site.sh(ANY, "blockpool disk durable-flush vm2 on");
    site.run(stop);
    site.run(empty);
    // One VM is shut down, and two are left running.
    let (_, content) = vm3.stop();
    site.run(recover);
    site.wait_until_serving(&HOSTS);
    [&vm1, &vm2].into_iter().for_each(Guest::goes_on);

    assert!(HOSTS.iter().all(|host| site.is_on(host)));
    assert_eq!(site.disk("vm2")["durable_flush"], true);
    site.assert_holds("hv1", "desktop", &desktop_image());
    site.assert_holds("hv3", "vm3", &content);
    assert_nothing_lost(site, "array", [vm1, vm2, Guest::start(site, "hv3", "vm3", content)]);
}

pub fn etcd_is_lost_with_one_host(guide: &Procedure) {
    let site = Site::install_with(FenceAgent::None);
    let [vm1, vm2, vm3] = start_guests(&site);
    site.sh(ANY, "blockpool disk durable-flush vm3 on");
    vm3.goes_on();
    let usual = Procedure::read(OWN_ETCD, &["Emptying etcd"]);
    site.run(usual.next("systemctl stop etcd"));
    let disks = [vm1.stop(), vm2.stop()];
    site.power_off(&["hv3"]);
    let dead = vm3.died();
    site.run(usual.next("mv /var/lib/etcd"));

    // The page's first try is left out here. It would wait as long for hv3.
    site.run(guide.next("--abandon-hosts"));
    vouch_for(&site, guide.quoted("blockpool fence"), "hv3");
    site.wait_until_serving(&HOSTS[..2]);
    site.run(guide.next("disk reopen"));
    site.run(guide.quoted("blockpool drain"));
    let [vm1, vm2] = disks.map(|(disk, content)| {
        site.assert_holds("hv1", &disk, &content);
        Guest::start(&site, "hv1", &disk, content)
    });
    assert_nothing_lost(&site, "array", [vm1, vm2, start_afresh(&site, "hv2", &dead, dead.acknowledged)]);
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

    let installing = Procedure::read(OWN_ETCD, &INSTALLING);
    site.set_up_machines(&installing, FenceAgent::Configured);
    site.run(installing.next("array init").with("blockpool array init", guide.next("--abandon-hosts").script().trim()));
    site.run(guide.next("disk reopen"));
    HOSTS.iter().for_each(|host| vouch_for(&site, guide.quoted("blockpool fence"), host));
    site.run(guide.quoted("blockpool drain"));
    let kept = dead.iter().zip([drained[0], drained[1], dead[2].flushed]);
    let guests: Vec<Guest> = kept.map(|(dead, earliest)| start_afresh(&site, "hv3", dead, earliest)).collect();
    assert_nothing_lost(&site, "array", guests);
}

pub fn new_machines_are_set_up_on_the_old_array(guide: &Procedure) {
    let site = Site::install();
    let disks = start_guests(&site).map(Guest::stop);
    let recover = guide.next("--recover");
    assert!(site.start("hv1", recover.script()).finish().stderr.contains("set up by hand"));
    site.sh(ANY, "blockpool drain");
    HOSTS.iter().for_each(|host| _ = site.sh(host, "systemctl stop blockpool"));

    let [install, _, join] = installing(&Procedure::read(GETTING_STARTED, &["Installing"]));
    init_and_join(&site, [install, recover, join]);
    assert_nothing_lost(&site, "array", restart_guests(&site, disks));
}

pub fn a_disk_comes_back_without_its_manifest(guide: &Procedure) {
    let site = Site::install();
    let [vm1, vm2, vm3] = start_guests(&site);
    let identity = site.disk("vm1")["folder"].as_str().unwrap().rsplit('/').next().unwrap().to_owned();
    site.sh(ANY, &format!("rm /srv/blockpool/_manifest.{identity}.*"));
    let usual = Procedure::read(OWN_ETCD, &["Emptying etcd"]);
    site.run(usual.next("systemctl stop etcd"));
    site.run(usual.next("mv /var/lib/etcd"));
    let mut disks = [vm1, vm2, vm3].map(Guest::stop);
    assert!(site.run(Procedure::read(RECOVERY, &["Recover"]).next("blockpool recover")).contains(&identity));
    site.wait_until_serving(&HOSTS);

    site.run(guide.next("disk restore").with("0123456789abcdef", &identity));
    disks[0].0 = "vm1-saved".into();
    site.assert_holds("hv2", &disks[0].0, &disks[0].1);
    assert_nothing_lost(&site, "array", restart_guests(&site, disks));
}
