//! docs/power-cuts.md.

use super::guest::{Guest, assert_nothing_lost, restart_guests, start_guests};
use super::page::Procedure;
use super::site::{ANY, FenceAgent, HOSTS, Site};
use super::trouble::{reopen_in_vain, start_afresh, vouch_for};
use std::fs;

pub fn each_setting_keeps_what_it_promises(guide: &Procedure) {
    let site = Site::install_with(FenceAgent::None);
    let mut guests = start_guests(&site);
    site.run(guide.quoted("durable-flush").with("NAME", "vm2"));
    site.run(guide.quoted("write-through").with("NAME", "vm3"));
    let reopen = guide.next("disk reopen");
    // The first cut finds a host taking a clean disk over. Hiding the disk's redo log until then holds that up.
    site.sh(ANY, "blockpool disk create starting --size 1MiB; dd if=$(ls /srv/blockpool/_redo.starting.*) of=notes bs=64k count=1");
    let put_notes =
        |from| format!("dd if={from} of=$(ls /srv/blockpool/_redo.starting.*) bs=64k count=1 conv=notrunc,fsync");
    site.sh(ANY, &format!("{}; ! blockpool drain starting", put_notes("/dev/zero")));
    let (all, two) = (&HOSTS[..], &HOSTS[..2]);
    for (hosts_that_return, fences_late) in [(all, false), (two, false), (all, false), (two, true)] {
        let drained = guests[0].acknowledged();
        site.sh(ANY, "blockpool drain vm1");
        guests.iter().for_each(Guest::goes_on);
        site.cut_power();
        let [plain, durable, write_through] = guests.map(Guest::died);

        site.power_on(hosts_that_return);
        site.wait_until_serving(hosts_that_return);
        site.sh(ANY, &put_notes("notes"));
        if fences_late {
            reopen_in_vain(&site, reopen.clone());
        }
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
    site.run(guide.quoted("write-through NAME on").with("NAME", "vm3"));
    vm1.goes_on();
    let written_through = vm3.acknowledged();
    site.snapshot_array();
    site.run(guide.quoted("write-through NAME off").with("NAME", "vm3"));
    vm3.history.assert_had("the volume alone", &fs::read(site.path("snapshot/vm3")).unwrap(), written_through);

    let in_flight = vm1.acknowledged() + 1;
    site.run(guide.next("--as vm1-old"));
    let restored = site.content("hv3", "vm1-old");
    assert!(history.assert_had("the restored disk", &restored, drained) <= in_flight, "the disk has not gone back");
    let beside = Guest::start(&site, "hv3", "vm1-old", restored.clone());
    site.assert_holds("hv3", "vm1", &vm1.stop().1);
    site.detach("vm1");

    // A snapshot that turns out to be unusable must not cost the disk.
    let (in_place, now) = (guide.next("disk delete vm1"), site.content("hv3", "vm1"));
    assert!(!site.start(ANY, &in_place.script().replace("/snapshot", "/tmp")).finish().status.success());
    site.assert_holds("hv3", "vm1", &now);
    site.run(in_place);
    site.assert_holds("hv3", "vm1", &restored);
    assert_nothing_lost(&site, "array", [Guest::start(&site, "hv3", "vm1", restored), beside, vm2, vm3]);
}

pub fn damaged_and_old_redo_logs_are_given_up(guide: &Procedure) {
    let site = Site::install();
    let earlier = start_guests(&site).map(Guest::stop);
    // The first row of the table is for a volume that holds the whole disk, which a linked clone's doesn't.
    site.detach("vm1");
    site.sh(ANY, "blockpool disk release vm1; blockpool disk adopt vm1");
    site.sh(ANY, "blockpool drain");
    site.snapshot_array();
    let [vm1, _, vm3] = restart_guests(&site, earlier.clone()).map(Guest::stop);
    site.sh(ANY, "blockpool drain");

    // One disk for each row of the table: a redo log is missing, a whole disk is old, and only a redo log is old.
    let [log1, log2, log3] = ["vm1", "vm2", "vm3"].map(|disk| site.disk(disk)["redo_log"].as_str().unwrap().to_owned());
    site.sh(
        ANY,
        &format!("rm /srv/blockpool/{log1}; cd /snapshot; cp --sparse=always vm2 {log2} {log3} /srv/blockpool/"),
    );
    assert!(!site.start(ANY, guide.quoted("blockpool drain").script()).finish().status.success());
    for (disk, option) in [("vm1", ""), ("vm2", ""), ("vm3", guide.quoted("--volume-only").script())] {
        assert_eq!(site.disk(disk)["state"], "waiting", "the drain should have found {disk}");
        let output = site.run(guide.quoted("disk reopen").with("NAME", &format!("{disk} {option}")));
        assert!(output.contains(disk), "{output}");
    }
    site.sh(ANY, "ls /srv/blockpool/damaged-redo.vm3.*");
    let [_, vm2, _] = earlier;
    assert_nothing_lost(&site, "array", restart_guests(&site, [vm1, vm2, vm3]));
}
