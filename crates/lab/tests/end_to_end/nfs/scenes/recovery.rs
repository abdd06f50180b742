//! A rescue file is written on one client, and read on another.

use crate::harness::{MIB, random_bytes};
use crate::nfs::site::Site;
use blockpool_lab::cluster::Node;

#[test]
#[ignore = "played inside the NFS machine"]
fn etcd_is_lost_and_then_the_owners_daemon() {
    let site = Site::start();
    site.ok("disk create vm --size 1MiB");
    let (mut guest, content) = (site.start_guest(0, "vm"), random_bytes(1, MIB));
    guest.write(0, &[1; MIB]);
    site.lose_etcd();
    guest.write(0, &content);
    site.kill_daemon(Node::Host(0)).unwrap();

    site.ok("recover --abandon-hosts");
    for host in [1, 2].map(Node::Host) {
        site.wait_for_exit(host).unwrap();
    }
    (0..3).for_each(|host| site.restart(Node::Host(host)).unwrap());
    site.assert_holds(2, "vm", &content);
    site.assert_exports("vm", &content);
    site.finish();
}
