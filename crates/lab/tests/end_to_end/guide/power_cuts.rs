//! docs/power-cuts.md.

use super::guest::{Guest, assert_nothing_lost, start_guests};
use super::page::Procedure;
use super::site::{ANY, FenceAgent, HOSTS, Site};
use super::trouble::{start_afresh, vouch_for};
use std::fs;

pub fn each_setting_keeps_what_it_promises(guide: &Procedure) {
    let site = Site::install_with(FenceAgent::None);
    let mut guests = start_guests(&site);
    site.run(guide.quoted("durable-flush").with("NAME", "vm2"));
    site.run(guide.quoted("write-through").with("NAME", "vm3"));
    let reopen = guide.next("disk reopen");
    for hosts_that_return in [&HOSTS[..], &HOSTS[..2]] {
        let drained = guests[0].acknowledged();
        site.sh(ANY, "blockpool drain vm1");
        guests.iter().for_each(Guest::goes_on);
        site.cut_power();
        let [plain, durable, write_through] = guests.map(Guest::died);

        site.power_on(hosts_that_return);
        site.wait_until_serving(hosts_that_return);
        if !site.is_on("hv3") {
            vouch_for(&site, guide.quoted("blockpool fence"), "hv3");
        }
        site.run(reopen.clone());
        guests = [
            start_afresh(&site, "hv1", &plain, drained),
            start_afresh(&site, "hv2", &durable, durable.flushed),
            start_afresh(&site, hosts_that_return.last().unwrap(), &write_through, write_through.acknowledged),
        ];
    }
    assert_nothing_lost(&site, "array", guests);
}

pub fn snapshots_are_taken_and_restored(guide: &Procedure) {
    let site = Site::install();
    let [vm1, vm2, vm3] = start_guests(&site);
    let (drained, history) = (vm1.acknowledged(), vm1.history.clone());
    site.run(guide.quoted("blockpool drain").with("NAME", "vm1"));
    site.run(guide.quoted("write-through NAME on").with("NAME", "vm2"));
    vm1.goes_on();
    let written_through = vm2.acknowledged();
    site.snapshot_array();
    site.run(guide.quoted("write-through NAME off").with("NAME", "vm2"));
    vm2.history.assert_had("the volume alone", &fs::read(site.path("snapshot/vm2")).unwrap(), written_through);

    let in_flight = vm1.acknowledged() + 1;
    vm1.stop();
    site.run(guide.next("--as vm1-old"));
    site.run(guide.next("disk delete vm1"));
    let restored = site.content("hv3", "vm1");
    site.assert_holds("hv2", "vm1-old", &restored);
    assert!(history.assert_had("the restored disk", &restored, drained) <= in_flight, "the disk has not gone back");
    assert_nothing_lost(&site, "array", [Guest::start(&site, "hv3", "vm1", restored), vm2, vm3]);
}
