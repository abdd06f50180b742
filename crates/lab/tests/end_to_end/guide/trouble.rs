//! What the guide tells an operator to do when a host fails or an alert fires.

use super::guest::{DeadGuest, Guest, assert_nothing_lost, desktop_image, start_guests_on};
use super::page::{Code, Procedure};
use super::site::{ANY, FenceAgent, HOSTS, Site};
use crate::harness::wait_until;
use blockpool_lab::array::{MountFault, Scope};
use serde_json::json;

/// Checks that a dead guest's disk has write `earliest` and is in a state that it really had, and starts another on it.
#[track_caller]
pub fn start_afresh(site: &Site, host: &str, dead: &DeadGuest, earliest: u64) -> Guest {
    let content = site.content(host, &dead.disk);
    dead.history.assert_had(&dead.disk, &content, earliest);
    Guest::start(site, host, &dead.disk, content)
}

/// `blockpool fence` refuses a host that died only seconds ago, and says to try again.
pub fn vouch_for(site: &Site, fence: Code, host: &str) {
    let fence = fence.with("HOST", host);
    wait_until("the dead host is no member any more", || {
        let finished = site.start(ANY, fence.script()).finish();
        assert!(finished.status.success() || finished.stderr.contains("try again"), "{finished:?}");
        finished.status.success()
    });
}

/// Cuts the power of hv1 under its guest, which is then started on hv3 before hv1 is fenced.
fn fail_over(site: &Site, guest: Guest, fence: Code) -> Guest {
    site.sh(ANY, "blockpool drain vm1");
    guest.goes_on();
    site.power_off(&["hv1"]);
    let dead = guest.died();
    let guest = start_afresh(site, "hv3", &dead, dead.acknowledged);
    guest.goes_on();
    assert_eq!(site.disk("vm1")["unfenced"], json!(["hv1"]));
    vouch_for(site, fence, "hv1");
    site.sh(ANY, "blockpool drain vm1");
    guest
}

pub fn a_dead_host_and_a_killed_writer_lose_nothing(guide: &Procedure) {
    let site = Site::install_with(FenceAgent::None);
    let [vm1, vm2, vm3] = start_guests_on(&site, "--plain");
    let vm1 = fail_over(&site, vm1, guide.quoted("blockpool fence HOST"));
    site.power_on(&["hv1"]);
    site.wait_until_healthy();

    // The whole unit is killed while its writer process is idle, which needs no reboot.
    let (_, content) = Guest::start(&site, "hv1", "vm1", vm1.stop().1).stop();
    site.sh(ANY, "blockpool drain vm1");
    site.sh("hv1", &format!("{} --signal=KILL; sleep 0.5", guide.quoted("systemctl kill").script()));
    site.wait_until_serving(&["hv1"]);

    // The writer process is killed in a write, which lands later.
    // The fault also holds reads, and only a volume's first write-back doesn't begin with one.
    let vm1 = Guest::start(&site, "hv2", "vm1", content);
    site.sh(ANY, "blockpool disk clone vm4 --from desktop --plain");
    let vm4 = Guest::start(&site, "hv1", "vm4", desktop_image());
    let scope = Scope { mount: Some("hv1".into()), volume: Some("vm4".into()) };
    site.control("array", async |array| array.break_mount(MountFault::LateWrites, scope).await);
    let _drain = site.start(ANY, "blockpool drain vm4");
    let kill_in_a_write = format!(
        "writer=$(dirname $(grep -lx blockpool-write /proc/[0-9]*/comm))
        until grep -qs '^{} ' $writer/task/*/syscall; do sleep 0.1; done; sleep 0.5; kill -KILL ${{writer#/proc/}}",
        libc::SYS_pwrite64
    );
    site.sh("hv1", &kill_in_a_write);
    site.control("array", async |array| array.heal_mounts(None).await);
    site.sh(ANY, "until [[ $(blockpool status) = *'evacuate HOST --disconnect'* ]]; do sleep 0.5; done");
    let (_, content) = vm4.stop();

    let advice = site.start(ANY, guide.quoted("--disconnect").with("HOST", "hv1").script()).finish().stdout;
    assert!(advice.contains("reboot it now"), "{advice}");
    site.power_off(&["hv1"]);
    site.power_on(&["hv1"]);
    site.wait_until_healthy();
    site.assert_holds("hv3", "vm4", &content);
    assert_nothing_lost(&site, "array", [Guest::start(&site, "hv1", "vm4", content), vm1, vm2, vm3]);
}

pub fn a_write_through_disk_is_freed_before_the_fence(guide: &Procedure) {
    let site = Site::install_with(FenceAgent::None);
    let [vm1, vm2, vm3] = start_guests_on(&site, "--plain");
    site.sh(ANY, "blockpool disk write-through vm1 on");
    site.power_off(&["hv1"]);
    let dead = vm1.died();
    let content = site.content("hv3", "vm1");
    dead.history.assert_had("vm1", &content, dead.acknowledged);

    let switch = site.start(ANY, guide.quoted("write-through DISK off").with("DISK", "vm1").script()).finish();
    assert!(switch.status.success() && site.disk("vm1")["write_through"] == json!(false), "{switch:?}");
    let vm1 = Guest::start(&site, "hv3", "vm1", content);
    vm1.goes_on();
    assert_eq!(site.disk("vm1")["unfenced"], json!(["hv1"]));
    site.sh(ANY, "blockpool fence hv1 --powered-off");
    assert_nothing_lost(&site, "array", [vm1, vm2, vm3]);
}

/// For disks that are reopened too early, while a former owner isn't fenced.
pub fn reopen_in_vain(site: &Site, reopen: Code) {
    let finished = site.start(ANY, reopen.script()).finish();
    assert!(!finished.status.success() && finished.stderr.contains("to be fenced"), "{finished:?}");
}

pub fn the_advice_for_alerts_brings_disks_back(guide: &Procedure) {
    let site = Site::install_with(FenceAgent::None);
    let [vm1, vm2, vm3] = start_guests_on(&site, "--plain");
    let guests = [fail_over(&site, vm1, guide.quoted("blockpool fence HOST")), vm2, vm3];

    // What a drain has covered outlives every host.
    let drained = guests.each_ref().map(Guest::acknowledged);
    site.run(guide.quoted("blockpool drain"));
    site.cut_power();
    let dead = guests.map(Guest::died);
    site.power_on(&HOSTS);
    site.wait_until_serving(&HOSTS);
    let reopen = |(dead, drained): (&DeadGuest, u64)| {
        site.run(guide.quoted("disk reopen").with("NAME", &dead.disk));
        start_afresh(&site, "hv1", dead, drained)
    };
    let guests: Vec<Guest> = dead.iter().zip(drained).map(reopen).collect();

    site.sh(ANY, "dd if=/dev/zero of=$(ls /srv/blockpool/_blockpool-index-*) bs=4k count=2 conv=notrunc,fsync");
    site.run(guide.quoted("image index").with("IMAGE", "desktop"));
    site.assert_holds("hv3", "desktop", &desktop_image());
    assert_nothing_lost(&site, "array", guests);
}
