//! Planned work on hosts, on the site and on the array.

use super::guest::{Guest, assert_nothing_lost, restart_guests, start_guests};
use super::page::Procedure;
use super::setting_up::managed_site;
use super::site::{ANY, HOSTS, Site};

pub fn hosts_are_restarted_under_their_guests(guide: &Procedure) {
    let site = Site::install();
    let guests = start_guests(&site);
    site.run(guide.next("systemctl restart"));
    for host in HOSTS {
        let starts = site.sh(host, "grep -c ' serving ' /site/$HOSTNAME/blockpool.log");
        assert_eq!(starts, "2\n", "the daemon of {host} should have started twice");
    }
    assert_nothing_lost(&site, "array", guests);
}

pub fn a_host_is_taken_out(guide: &Procedure) {
    let site = Site::install();
    let [vm1, vm2, vm3] = start_guests(&site);
    let (_, content) = vm3.stop();
    site.run(guide.next("evacuate"));
    site.power_off(&["hv3"]);
    let vm3 = Guest::start(&site, "hv1", "vm3", content);
    site.run(guide.next("forget"));
    let only_etcd_misses_it =
        r#"[.problems[] | select(.severity != "ok") | .subjects] == [["https://192.0.2.3:2379"]]"#;
    site.sh(ANY, &format!("until jq -en 'input | {only_etcd_misses_it}' <(blockpool status --json); do sleep 1; done"));
    assert_nothing_lost(&site, "array", [vm1, vm2, vm3]);
}

pub fn a_host_gets_a_new_address(guide: &Procedure) {
    let site = Site::install();
    let guests = start_guests(&site);
    site.sh("hv3", "ip address add 192.0.2.13/24 dev eth0");
    site.run(guide.next("forget"));
    site.sh(ANY, ": </dev/tcp/192.0.2.13/7400");
    site.wait_until_healthy();
    assert_nothing_lost(&site, "array", guests);
}

pub fn the_site_is_shut_down_and_started(guide: &Procedure) {
    let site = managed_site();
    let guests = start_guests(&site);
    let drain = guide.next("drain");
    assert!(!site.start(ANY, drain.script()).finish().status.success(), "a forgotten VM should stop the shutdown");
    let disks = guests.map(Guest::stop);
    site.run(drain);
    site.run(guide.next("systemctl stop"));
    site.cut_power();
    site.power_on(&HOSTS);
    site.wait_until_healthy();
    assert_nothing_lost(&site, "array", restart_guests(&site, disks));
}

pub fn the_array_is_moved(guide: &Procedure) {
    let site = Site::install();
    let mut guests = start_guests(&site);
    let [drain, copy, start] = ["drain", "cp -a", "systemctl start"].map(|words| guide.next(words));
    for (folder, with_a_mistake) in [("second", false), ("third", true)] {
        site.start_file_server(folder);
        site.mount(folder, "/mnt/new");
        let disks = guests.map(Guest::stop);
        site.run(drain.clone());
        site.run(copy.clone());
        site.lose_unflushed(folder);
        if with_a_mistake {
            // A daemon that starts on the old folder decides that this is the array.
            site.sh("hv1", "systemctl start blockpool; systemctl stop blockpool");
        }
        site.mount(folder, "/srv/blockpool");
        if with_a_mistake {
            assert!(site.start(ANY, "blockpool disk create new --size 1MiB").finish().stderr.contains("copy"));
            site.run(guide.quoted("--take-over"));
        }
        site.run(start.clone());
        site.wait_until_healthy();
        guests = restart_guests(&site, disks);
    }
    assert_nothing_lost(&site, "third", guests);
}
