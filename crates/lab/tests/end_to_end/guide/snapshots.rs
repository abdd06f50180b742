//! docs/snapshots.md.

use super::guest::{Guest, assert_nothing_lost, start_guests};
use super::page::Procedure;
use super::site::{ANY, Site};
use crate::harness::assert_same;
use std::fs;

pub fn a_running_vm_is_snapshotted_backed_up_and_restored(guide: &Procedure) {
    let site = Site::install();
    let [vm1, vm2, vm3] = start_guests(&site);
    let file = |name: &str| fs::read(site.home(ANY).join(name)).unwrap();
    // Runs a step, after which the export must be a moment of the guest's disk from during that step.
    let capture = |guest: &Guest, words: &str, export: &str| {
        let before = guest.acknowledged();
        site.run(guide.next(words));
        let in_flight = guest.acknowledged() + 1;
        guest.goes_on();
        let content = site.content("hv3", export);
        assert!(guest.history.assert_had(export, &content, before) <= in_flight, "{export} has later writes");
        content
    };

    let before_patch = capture(&vm1, "disk snapshot vm1 before-patch", "vm1/before-patch");
    site.run(guide.next("nbdcopy"));
    ["copy.raw", "exported.raw"].iter().for_each(|name| assert_same(name, &file(name), &before_patch));
    vm1.stop();
    site.detach("vm1");
    site.run(guide.next("disk revert"));
    site.assert_holds("hv3", "vm1", &before_patch);
    let vm1 = Guest::start(&site, "hv1", "vm1", before_patch);
    site.run(guide.next("disk delete-snapshot"));

    capture(&vm1, "image create", "vm4");

    let monday = capture(&vm1, "snapshot vm1 2027-03-01", "vm1/2027-03-01");
    let tuesday = capture(&vm1, "qemu:dirty-bitmap", "vm1/2027-03-02");
    let changed = monday.chunks(4096).zip(tuesday.chunks(4096)).filter(|(old, new)| old != new).count();
    let map: Vec<serde_json::Value> =
        serde_json::from_str(&site.sh(ANY, "qemu-img map --output=json 2027-03-02.qcow2")).unwrap();
    let copied: u64 = map.iter().filter(|run| run["depth"] == 0).map(|run| run["length"].as_u64().unwrap()).sum();
    assert_eq!(copied, 4096 * changed as u64, "the incremental backup has just the blocks that changed");

    site.sh(ANY, "blockpool disk delete-snapshot vm1 2027-03-02");
    site.run(guide.next("vm1-restored"));
    site.assert_holds("hv3", "vm1-restored", &tuesday);
    assert_nothing_lost(&site, "array", [vm1, vm2, vm3]);
}
