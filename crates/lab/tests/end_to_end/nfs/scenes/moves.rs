//! A disk goes from host to host, each of which may still have its file's pages and attributes cached.

use crate::harness::{MIB, Run, Workload, random_bytes, tool};
use crate::nfs::site::Site;
use blockpool_lab::cluster::Node;

#[test]
#[ignore = "played inside the NFS machine"]
fn disks_move_between_hosts() {
    let site = Site::start();
    // Direct I/O can't write the last sector of such a file, so that goes through a host's page cache.
    let golden = random_bytes(1, 4 * MIB + 512);
    let last_sector = golden.len() - 512;
    site.import("golden", &golden);
    site.ok("disk clone vm --from golden");

    let mut content = golden.clone();
    for (step, host) in [0, 1, 2, 0, 1].into_iter().enumerate() {
        let workload = Workload::start(site.start_guest(host, "vm"), content, step as u64);
        workload.goes_on_for(50);
        content = workload.stop();

        let (hole, byte) = (step * MIB / 2, step as u8 + 1);
        let commands = [format!("write -z -u {hole} 256k"), format!("write -P {byte} {last_sector} 512")];
        tool("qemu-io")
            .args(["-f", "raw", "-c", &commands[0], "-c", &commands[1], &site.attach_on(host, "vm").uri])
            .succeeds();
        content[hole..][..256 << 10].fill(0);
        content[last_sector..].fill(byte);

        // So the disk moves both with dirty data and without.
        if step % 2 == 0 {
            site.assert_holds(host, "vm", &content);
        }
    }

    // Hosts that have just started have nothing in memory, so they read it all through their old mounts.
    for host in [1, 0, 2] {
        assert!(site.terminate(Node::Host(host)).unwrap().unwrap().success());
    }
    for host in [0, 1, 2] {
        site.restart(Node::Host(host)).unwrap();
    }
    site.assert_holds(2, "vm", &content);
    site.assert_serves(0, "golden", &golden);
    site.assert_exports("golden", &golden);
    site.finish();
}
