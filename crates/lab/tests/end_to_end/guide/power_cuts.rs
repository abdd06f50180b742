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
    // The first cut finds a host opening a closed disk. Hiding the disk's files until then holds that up.
    site.sh(ANY, "blockpool disk create starting --size 1MiB");
    let folder = format!("/srv/blockpool/{}", site.disk("starting")["folder"].as_str().unwrap());
    site.sh(ANY, &format!("mkdir hidden; mv {folder}/*.* hidden; timeout 10 blockpool disk attach starting || true"));
    let (all, two) = (&HOSTS[..], &HOSTS[..2]);
    for (hosts_that_return, fences_late) in [(all, false), (two, false), (all, false), (two, true)] {
        let drained = guests[0].acknowledged();
        site.sh(ANY, "blockpool drain vm1");
        guests.iter().for_each(Guest::goes_on);
        site.cut_power();
        let [plain, durable, write_through] = guests.map(Guest::died);

        site.power_on(hosts_that_return);
        site.wait_until_serving(hosts_that_return);
        site.sh(ANY, &format!("! ls hidden/* || {{ mv hidden/* {folder}; sync {folder} {folder}/*; }}"));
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
    let export = guide.next("disk export");
    site.run(guide.next("--as vm1-old"));
    let restored = site.content("hv3", "vm1-old");
    assert!(history.assert_had("the restored disk", &restored, drained) <= in_flight, "the disk has not gone back");
    let beside = Guest::start(&site, "hv3", "vm1-old", restored.clone());
    site.assert_holds("hv3", "vm1", &vm1.stop().1);
    site.detach("vm1");

    // A snapshot that turns out to be unusable must not cost the disk.
    let (in_place, now) = (guide.next("disk delete vm1"), site.content("hv3", "vm1"));
    site.sh(ANY, export.script());
    assert!(["now.raw", "then.raw"].map(|file| fs::read(site.home(ANY).join(file)).unwrap()) == [&now[..], &restored]);
    assert!(!site.start(ANY, &in_place.script().replace("/snapshot", "/tmp")).finish().status.success());
    site.assert_holds("hv3", "vm1", &now);
    site.run(in_place);
    site.assert_holds("hv3", "vm1", &restored);
    assert_nothing_lost(&site, "array", [Guest::start(&site, "hv3", "vm1", restored), beside, vm2, vm3]);
}

pub fn damaged_and_old_files_are_given_up(guide: &Procedure) {
    let site = Site::install();
    let earlier = start_guests(&site).map(Guest::stop);
    site.sh(ANY, "blockpool drain");
    site.snapshot_array();
    let [vm1, _, _] = restart_guests(&site, earlier.clone()).map(Guest::stop);
    site.sh(ANY, "blockpool drain");
    let check = guide.next("disk check");
    site.run(check.clone());

    // A clone loses one copy of its headers. Another, and a plain disk with its volume, become old copies.
    let [one, two, three] = ["vm1", "vm2", "vm3"].map(|disk| site.disk(disk)["folder"].as_str().unwrap().to_owned());
    let go_back = format!("rm -rf {two} {three}; cd /snapshot; cp -r --parents {two} {three} vm3 /srv/blockpool/");
    site.sh(ANY, &format!("cd /srv/blockpool; rm {one}/*.header; {go_back}"));
    while !site.start(ANY, check.script()).finish().stderr.contains("3 of 3 are not sound") {
        // This fails unless a host has tidied the clone meanwhile, and so has mended it with new headers.
        site.sh(ANY, &format!("rm /srv/blockpool/{one}/*.header"));
    }
    for disk in ["vm2", "vm3"] {
        let refusal = site.start(ANY, guide.quoted("disk reopen").with("NAME", disk).script()).finish().stderr;
        let code = refusal.split_once("--accept-damage ").expect(&refusal).1.split_whitespace().next().unwrap();
        let output = site.run(guide.quoted("disk reopen").with("NAME", &format!("{disk} --accept-damage {code}")));
        assert!(output.contains(disk), "{output}");
    }
    let [_, vm2, vm3] = earlier;
    assert_nothing_lost(&site, "array", restart_guests(&site, [vm1, vm2, vm3]));
}
