//! A daemon whose machine has other things mounted than the lab gives it.

use crate::harness::{Background, Cluster, MIB, Run, assert_same, program, random_bytes, tool, wait_until};
use blockpool_lab::abilities::Ability;
use blockpool_lab::array::{MountFault, Scope};
use blockpool_lab::cluster::{Backend, Node};
use std::os::unix::net::UnixStream;

const HOST: Node = Node::Host(0);

/// Its host 0 has ended, and has left no writer behind.
fn cluster() -> Option<Cluster> {
    let cluster = Ability::Fuse.is_here_or_skip().then(|| Cluster::with(|spec| spec.backend = Backend::Mount))?;
    cluster.terminate(HOST).unwrap();
    wait_until("the writer has ended", || cluster.writer_pids(HOST).is_empty());
    Some(cluster)
}

/// Starts host 0 in a mount namespace of its own, once the script has run there in the lab's folder. All its processes
/// end with the one that this gives.
fn start_after(cluster: &Cluster, script: &str) -> Background {
    let daemon = format!("{} --config config/host-0.toml host", program("blockpool").display());
    let mut unshare = tool("unshare");
    unshare.args(["--mount", "--pid", "--kill-child", "--mount-proc", "bash", "-ec"]);
    let mut running = unshare.arg(format!("{script}; exec {daemon}")).current_dir(cluster.dir()).start();
    wait_until("the daemon serves", || {
        assert!(running.is_running(), "{:?}", running.finish());
        UnixStream::connect(cluster.socket(0)).is_ok()
    });
    running
}

#[test]
fn a_container_that_starts_again_with_a_new_boot_id_has_not_rebooted() {
    const CONTAINER: &str = "cat /proc/sys/kernel/random/uuid >boot-id
        mount --bind boot-id /proc/sys/kernel/random/boot_id";
    let Some(cluster) = cluster() else { return };
    let (container, old, new) = (start_after(&cluster, CONTAINER), random_bytes(1, MIB), random_bytes(2, MIB));
    cluster.ok("disk create vm --size 1MiB");
    let mut guest = cluster.start_guest(0, "vm");
    guest.write(0, &new);
    cluster.ok("drain vm");
    cluster.break_mount(MountFault::LateWrites, Scope { volume: Some("vm".into()), ..Scope::mount(HOST) }).unwrap();
    guest.write(0, &old);
    let drain = cluster.command(&["drain", "vm"]).start();
    wait_until("its volume hangs", || cluster.metrics(0).get("blockpool_volumes_in_trouble", "hung") >= 1.0);
    let kill = |container: Background| {
        drop(container);
        wait_until("the daemon has ended", || UnixStream::connect(cluster.socket(0)).is_err());
    };
    drop(drain);
    kill(container);

    let container = start_after(&cluster, CONTAINER);
    cluster.write(1, "vm", 0, &new);
    cluster.assert_waits_for_a_fence("vm");
    cluster.heal_mounts(None).unwrap();
    kill(container);
    let report = || cluster.command(&["fence", "host-0", "--powered-off"]).start().finish();
    wait_until("the host is reported off", || {
        let report = report();
        eprint!("{}", report.stderr);
        report.status.success()
    });
    cluster.ok("drain vm");
    assert_same("the volume", &cluster.stored("vm"), &new);
}

#[test]
fn a_mount_whose_path_is_not_utf_8_does_not_hide_the_array() {
    let Some(cluster) = cluster() else { return };
    let _daemon = start_after(&cluster, r"mkdir $'Donn\xe9es'; mount -t tmpfs stick $'Donn\xe9es'");
    let content = random_bytes(1, MIB);
    cluster.ok("disk create vm --size 1MiB");
    cluster.write(0, "vm", 0, &content);
    cluster.assert_holds(0, "vm", &content);
}

#[test]
fn a_new_mount_is_found_while_the_old_one_hangs() {
    let Some(cluster) = cluster() else { return };
    let daemon = start_after(&cluster, "true");
    let content = random_bytes(1, MIB);
    cluster.ok("disk create vm --size 1MiB");
    cluster.write(1, "vm", 0, &content);
    cluster.ok("drain vm");
    cluster.break_mount(MountFault::Hang, Scope::mount(HOST)).unwrap();
    let misses_the_array = || cluster.metrics(0).sum("blockpool_array_trouble") >= 1.0;
    wait_until("the host misses the array", misses_the_array);

    let [hung, sound] = [HOST, Node::Host(2)].map(|host| cluster.mount_point(Some(host)).display().to_string());
    let replace = format!("umount --lazy --no-canonicalize {hung}; mount --bind {sound} {hung}");
    let namespaces =
        [format!("--target={}", daemon.pid()), format!("--pid=/proc/{}/ns/pid_for_children", daemon.pid())];
    tool("nsenter").args(namespaces).args(["--mount", "sh", "-ec", &replace]).succeeds();
    wait_until("the host has found the array", || !misses_the_array());
    assert_same("the disk", &cluster.content(&cluster.uri(0, "vm")), &content);
}
