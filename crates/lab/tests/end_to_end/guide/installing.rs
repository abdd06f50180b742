//! The first steps: a local cluster, and from bare hosts to a cluster that has passed its drill.

use super::guest::{assert_nothing_lost, start_guests};
use super::page::Procedure;
use super::site::{ADMIN, ANY, FenceAgent, HOSTS, Site};

pub fn a_local_cluster_is_tried_by_hand(guide: &Procedure) {
    let site = Site::empty();
    site.power_on(&[ADMIN]);
    site.sh(ADMIN, guide.next("make demo").script());
    let output = site.sh(ADMIN, guide.next("blockpool-lab up").script());
    assert!(output.contains("read 1048576/1048576 bytes") && output.contains("host-3"), "{output}");
    // A busy machine may have yet to reap those that have ended.
    let programs = site.sh(ADMIN, "cat /proc/[0-9]*/task/*/stat 2>/dev/null | grep -v ') [ZX] ' || true");
    assert!(programs.contains("(boot)"), "{programs}");
    assert!(!programs.contains("blockpool") && !programs.contains("etcd"), "still running:\n{programs}");
}

pub fn bare_hosts_become_a_cluster(guide: &Procedure) {
    let site = Site::install_by(guide, FenceAgent::Configured);
    assert_nothing_lost(&site, "array", start_guests(&site));
}

pub fn the_drill_fences_a_frozen_host_once_it_is_off(guide: &Procedure) {
    let site = Site::install();
    site.run(guide.next("blockpool status"));
    let output = site.run(guide.next("--signal=STOP"));
    assert!(output.contains("read 1048576/1048576 bytes"), "{output}");
    assert!(output.contains("can't drain until hv1 is fenced") && site.is_on("hv1"), "{output}");
    site.power_off(&["hv1"]);
    site.run(guide.next("blockpool drain trial"));
    assert_eq!(site.listed("disk", "trial"), None);
    site.power_on(&["hv1"]);
    site.wait_until_healthy();
}

pub fn prometheus_accepts_its_configuration(guide: &Procedure) {
    let site = Site::install();
    let configuration = guide.quoted("scrape_configs").text;
    std::fs::write(site.home(ANY).join("prometheus.yml"), &configuration).unwrap();
    site.sh(ANY, "promtool check config prometheus.yml; test -s /usr/share/blockpool/dashboard.json");
    let targets = configuration.split("targets: [").nth(1).unwrap().trim().trim_end_matches(']');
    for (host, target) in HOSTS.into_iter().zip(targets.split(", ")) {
        let setting = format!("s/^metrics_listen = .*/metrics_listen = \"{target}\"/");
        site.sh(host, &format!("sed -i '{setting}' /etc/blockpool/blockpool.toml; systemctl restart blockpool"));
        site.sh(ANY, &format!("python3 -c 'import urllib.request as r; r.urlopen(\"http://{target}/metrics\")'"));
    }
}
