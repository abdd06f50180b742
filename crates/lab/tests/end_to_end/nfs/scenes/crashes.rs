//! A daemon is killed while its writes are on their way. The kernel's NFS client delivers them all the same.

use crate::harness::{MIB, Run, random_bytes, wait_until};
use crate::nfs::relay::Relay;
use crate::nfs::site::{GRACE, Site};
use blockpool_lab::cluster::Node;
use std::thread;
use std::time::{Duration, Instant};

const OWNER: Node = Node::Host(0);

/// Long enough for the others to miss the daemon, and then to run out of patience with its host.
const HELD_FOR: Duration = GRACE.saturating_mul(2);

/// Writes over every other block through host 1, and drains. So a late write of any length would show, and so would
/// the loss of what host 0 had acknowledged.
fn overwrite_and_drain(site: &Site, mut content: Vec<u8>) -> Vec<u8> {
    let mut client = site.connect(1, "vm");
    for offset in (0..content.len()).step_by(8192) {
        content[offset..][..4096].copy_from_slice(&random_bytes(offset as u64, 4096));
        client.write(offset, &content[offset..][..4096]);
    }
    site.ok("drain vm");
    content
}

fn crash_with_writes_in_flight(after_the_crash: impl FnOnce(&Site)) {
    let relay = Relay::default();
    let site = Site::after(|| relay.put_in_front_of("host-0"));
    site.ok("disk create vm --size 1MiB");
    let mut guest = site.connect(0, "vm");
    guest.write(0, &[1; MIB]);
    site.ok("drain vm");

    relay.hold_writes();
    let acknowledged = random_bytes(1, MIB);
    guest.write(0, &acknowledged);
    let drain = site.command(&["drain", "vm"]).start();
    wait_until("a write is on its way to the server", || relay.held_writes() > 0);
    site.kill_daemon(OWNER).unwrap();
    drop(drain);
    after_the_crash(&site);

    let content = thread::scope(|scope| {
        let successor = scope.spawn(|| overwrite_and_drain(&site, acknowledged));
        let since = Instant::now();
        wait_until("host 1 has had its chance", || successor.is_finished() || since.elapsed() > HELD_FOR);
        relay.let_writes_land();
        successor.join().unwrap()
    });
    site.assert_exports("vm", &content);
    site.assert_holds(2, "vm", &content);
    site.finish();
}

#[test]
#[ignore = "played inside the NFS machine"]
fn a_daemon_is_killed_with_writes_in_flight_and_stays_down() {
    crash_with_writes_in_flight(|_| {});
}

#[test]
#[ignore = "played inside the NFS machine"]
fn a_daemon_is_killed_with_writes_in_flight_and_is_started_again() {
    crash_with_writes_in_flight(|site| site.start(OWNER).unwrap());
}
