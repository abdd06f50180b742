//! A host fails while its writes are on their way. The kernel's NFS client delivers them all the same, and by then
//! another host serves the disk.

use crate::harness::{MIB, Run, random_bytes, tool, wait_until};
use crate::nfs::relay::Relay;
use crate::nfs::site::{PAST_A_TAKEOVER, Site};
use blockpool_lab::cluster::Node;
use std::time::Instant;

const OWNER: Node = Node::Host(0);

/// Host 1 writes over every other block, and host 2 over half of those. So a late write of any length would show, and
/// so would the loss of what any of the three hosts has acknowledged.
fn overwrite(site: &Site, host: usize, content: &mut [u8]) {
    let mut client = site.start_guest(host, "vm");
    for offset in (0..content.len()).step_by(8192 * host) {
        content[offset..][..4096].copy_from_slice(&random_bytes((offset + host) as u64, 4096));
        client.write(offset, &content[offset..][..4096]);
    }
}

/// The writes are to a plain disk's home volume. `fence` comes once they have landed, and must end the drain's wait.
fn fail_with_writes_in_flight(fail: impl FnOnce(&Site), fence: impl FnOnce(&Site)) {
    let relay = Relay::default();
    let site = Site::after(|| relay.put_in_front_of("host-0"));
    site.ok("disk create vm --size 1MiB");
    let mut guest = site.start_guest(0, "vm");
    guest.write(0, &[1; MIB]);
    site.ok("drain vm");

    relay.hold_writes_to(&site.on_server("vm"));
    let mut content = random_bytes(1, MIB);
    guest.write(0, &content);
    let drain = site.command(&["drain", "vm"]).start();
    wait_until("a write is on its way to the server", || relay.held_writes() > 0);
    drop(drain);
    fail(&site);

    overwrite(&site, 1, &mut content);
    let since = Instant::now();
    while since.elapsed() < 2 * PAST_A_TAKEOVER {
        site.assert_waits_for_a_fence("vm");
    }
    relay.let_writes_land();
    overwrite(&site, 2, &mut content);
    site.assert_serves(2, "vm", &content);
    fence(&site);
    site.ok("drain vm");
    site.assert_exports("vm", &content);
    site.assert_holds(2, "vm", &content);
    site.finish();
}

#[test]
#[ignore = "played inside the NFS machine"]
fn a_daemon_is_killed_with_writes_in_flight_and_stays_down() {
    fail_with_writes_in_flight(|site| site.kill_daemon(OWNER).unwrap(), |_| {});
}

#[test]
#[ignore = "played inside the NFS machine"]
fn a_daemon_is_killed_with_writes_in_flight_and_is_started_again() {
    fail_with_writes_in_flight(|site| site.kill_daemon(OWNER).and_then(|()| site.start(OWNER)).unwrap(), |_| {});
}

#[test]
#[ignore = "played inside the NFS machine"]
fn a_host_is_paused_with_writes_in_flight_until_they_have_landed() {
    let wake = |site: &Site| {
        site.assert_waits_for_a_fence("vm");
        site.resume(OWNER);
    };
    fail_with_writes_in_flight(|site| site.pause(OWNER), wake);
}

#[test]
#[ignore = "played inside the NFS machine"]
fn a_host_dies_with_writes_in_flight_and_the_operator_reports_it_off() {
    let report = |site: &Site| {
        site.kill(OWNER).unwrap();
        site.assert_waits_for_a_fence("vm");
        site.ok("fence host-0 --powered-off");
    };
    fail_with_writes_in_flight(|site| site.signal(OWNER, libc::SIGKILL), report);
}

#[test]
#[ignore = "played inside the NFS machine"]
fn a_mount_is_unmounted_by_force_with_writes_in_flight() {
    let unmount = |site: &Site| {
        // The daemon would send the writes again, and a fence would then wait for those.
        site.pause_daemon(OWNER);
        // It fails, since the mount is in use, but only after it has ended every call that waits for the server.
        tool("umount").args(["-i", "-c", "--force", "/nfs/host-0"]).start().finish();
        site.kill_daemon(OWNER).unwrap();
    };
    fail_with_writes_in_flight(unmount, |site| site.restart(OWNER).unwrap());
}

#[test]
#[ignore = "played inside the NFS machine"]
fn a_layered_disk_fails_over_with_no_fence_and_its_dead_owners_batch_lands_late() {
    let relay = Relay::default();
    let site = Site::after(|| relay.put_in_front_of("host-0"));
    site.import("golden", &random_bytes(2, MIB));
    site.ok("disk clone vm --from golden");
    let mut guest = site.start_guest(0, "vm");
    guest.write(0, &[1; MIB / 2]);
    site.ok("drain vm");

    relay.hold_writes();
    let mut content = random_bytes(1, MIB);
    guest.write(0, &content);
    wait_until("a batch is on its way to the server", || relay.held_writes() > 0);
    site.signal(OWNER, libc::SIGKILL);
    // No guest and no command asks for this takeover.
    wait_until("a peer has logged the dead owner's writes", || site.exported("vm") == content);

    overwrite(&site, 1, &mut content);
    site.assert_holds(1, "vm", &content);
    relay.let_writes_land();
    site.assert_holds(2, "vm", &content);
    overwrite(&site, 2, &mut content);
    site.assert_holds(1, "vm", &content);
    site.ok("disk check vm");
    site.finish();
}
