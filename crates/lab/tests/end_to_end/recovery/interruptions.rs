//! Runs of `blockpool recover`, and commands of the old cluster, that are paused, killed or overtaken.

use super::{ALL_LEFT, NONE_WAITS, REOPEN, SpareEtcd, keys, on_mount, stop_site};
use crate::harness::{Background, Cluster, Held, MIB, Run, random_bytes, tool, wait_until};
use blockpool_lab::array::{MountFault, Scope};
use blockpool_lab::cluster::{Node, OPERATORS_MOUNT};
use rustix::process::Signal;
use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::os::unix::net::{UnixListener, UnixStream};

fn marker(cluster: &Cluster) -> String {
    fs::read_to_string(cluster.volumes_dir().join(".blockpool/marker")).unwrap()
}

/// A run that is paused with its claim and its marker in place.
fn pause_a_recovery(cluster: &Cluster) -> Background {
    cluster.break_mount(MountFault::Hang, Scope::volume("vm")).unwrap();
    let before = marker(cluster);
    let run = cluster.command(&["recover"]).start();
    wait_until("the marker is replaced", || marker(cluster) != before);
    run.signal(Signal::STOP);
    cluster.heal_mounts(None).unwrap();
    run
}

fn written_and_stopped() -> Option<Cluster> {
    let cluster = on_mount()?;
    cluster.ok("disk create vm --size 1MiB");
    cluster.write(0, "vm", 0, &[7; 4096]);
    stop_site(&cluster);
    cluster.lose_etcd();
    Some(cluster)
}

#[test]
fn nothing_is_served_before_the_end_and_a_run_that_was_overtaken_changes_nothing() {
    let Some(cluster) = written_and_stopped() else { return };
    let mut first = pause_a_recovery(&cluster);
    (0..3).for_each(|host| cluster.start(Node::Host(host)).unwrap());
    for command in ["status", "disk create other --size 1MiB", "array init --take-over", REOPEN] {
        assert!(cluster.fails(command).contains("run it again"), "{command}");
    }
    assert_eq!(keys(&cluster, "/blockpool/hosts/"), "");

    assert!(cluster.ok("recover --accept-data-loss").contains("disks: 1."));
    cluster.wait_for_all_hosts().unwrap();
    let mut guest = cluster.start_guest(1, "vm");
    guest.write(4096, &[8; 4096]);
    first.signal(Signal::CONT);
    assert!(first.finish().stderr.contains("has taken over"));
    cluster.ok("drain");
    assert_eq!(cluster.connect(2, "vm").read(0, 8192), [[7; 4096], [8; 4096]].concat());
}

#[test]
fn a_run_that_was_killed_is_finished_even_if_etcd_is_lost_again() {
    let Some(cluster) = written_and_stopped() else { return };
    drop(pause_a_recovery(&cluster));
    cluster.lose_etcd();
    let runs = [(); 3].map(|()| cluster.command(&["recover"]).start());
    let succeeded = runs.map(|mut run| run.finish().status.success());
    assert!(succeeded.contains(&true));
    cluster.start_all_hosts().unwrap();
    assert_eq!(cluster.connect(2, "vm").read(0, 4096), [7; 4096]);
}

#[test]
fn a_clone_that_was_paused_across_a_recovery_harms_no_disk_of_the_new_cluster() {
    // An adoption ends the plain clone's identity. The layered one is whole, and is found by the next recovery.
    pause_a_clone("--plain", "images: 2, disks: 0.\nThe array");
    pause_a_clone("--layered", "images: 2, disks: 1.\nWarning: vm: several had this name");
}

fn pause_a_clone(layout: &str, found_later: &str) {
    let Some(cluster) = on_mount() else { return };
    let image = random_bytes(1, MIB);
    cluster.import("golden", &image);
    let held = Held::at(&cluster, &format!("disk clone vm --from golden {layout}"), "create .blockpool/bins/", 0);
    assert!(!keys(&cluster, "/blockpool/names/vm").is_empty());
    held.run.pause();
    let mut clone = held.resume();
    stop_site(&cluster);

    // The old etcd lives on, and still tells the command that its claim stands.
    let spare = SpareEtcd::start(&cluster);
    let said = cluster.ok(&spare.command("recover"));
    assert!(said.contains("images: 1, disks: 0."), "{said}");
    let golden = cluster.volumes_dir().join("golden");
    fs::copy(&golden, cluster.volumes_dir().join("vm")).unwrap();
    cluster.ok(&spare.command("image adopt vm"));
    clone.signal(Signal::CONT);
    assert!(!clone.finish().status.success());
    assert_eq!(fs::read(cluster.volumes_dir().join("vm")).unwrap(), image);
    cluster.lose_etcd();
    let said = cluster.ok("recover");
    assert!(said.contains(found_later), "{said}");
}

#[test]
fn a_delete_that_was_paused_across_a_recovery_removes_nothing() {
    let Some(cluster) = on_mount() else { return };
    let detour = Node::Host(2);
    fs::create_dir(cluster.volumes_dir().join("kept")).unwrap();
    fs::write(cluster.volumes_dir().join("kept/vm"), vec![0; MIB]).unwrap();
    std::os::unix::fs::symlink(cluster.mount_point(Some(detour)).join("kept/vm"), cluster.volumes_dir().join("vm"))
        .unwrap();
    cluster.ok("disk adopt vm");
    let (spare, hosts) = (SpareEtcd::start(&cluster), [0, 1, 2].map(Node::Host));
    // The command finds the array, and then waits to see where the link leads.
    cluster.break_mount(MountFault::Hang, Scope::mount(detour)).unwrap();
    let mut delete = cluster.command(&["disk", "delete", "vm"]).start();
    std::thread::sleep(std::time::Duration::from_secs(1));
    delete.signal(Signal::STOP);
    cluster.heal_mounts(None).unwrap();
    assert_eq!(cluster.disk("vm")["state"], "clean");
    hosts.iter().for_each(|host| cluster.pause_daemon(*host));
    assert!(cluster.ok(&spare.command("recover --abandon-hosts")).contains("disks: 1."));
    cluster.kill_all_hosts().unwrap();

    delete.signal(Signal::CONT);
    assert!(delete.finish().stderr.contains("another cluster"));
    cluster.lose_etcd();
    assert!(cluster.volumes_dir().join("vm").exists());
    let said = cluster.ok("recover");
    assert!(said.contains("disks: 1.") && !said.contains("Warning"), "{said}");
}

#[test]
fn a_delete_that_wakes_after_a_recovery_retires_no_manifest() {
    let Some(cluster) = on_mount() else { return };
    cluster.ok("disk create vm --size 1MiB");
    cluster.write(0, "vm", 0, &[7; 4096]);
    cluster.ok("drain");
    cluster.wait_for_state("vm", "clean");
    stop_site(&cluster);
    let delete = Held::when(&cluster, "disk delete vm", |change| change.contains("_manifest."));
    cluster.lose_etcd();
    cluster.ok(&format!("--config {}/config/host-1.toml recover", cluster.dir().display()));
    assert!(!delete.resume().finish().status.success());

    cluster.lose_etcd();
    let said = cluster.ok("recover --accept-data-loss");
    assert!(said.contains("disks: 0.") && said.contains("vm was being deleted or released"), "{said}");
    assert_eq!(cluster.volume("vm")[..4096], [7; 4096]);
    cluster.start_all_hosts().unwrap();
    assert!(!cluster.is_exported(1, "vm"));
    cluster.ok("disk delete vm");
    assert!(!cluster.volumes_dir().join("vm").exists());
}

/// A recovery into a spare etcd, whose changes to the array wait for the test.
struct SupervisedRecovery {
    run: Background,
    spare: SpareEtcd,
    changes: UnixListener,
    /// With which the guest of `vm` reconnects.
    uri: String,
}

impl SupervisedRecovery {
    fn start(cluster: &Cluster) -> SupervisedRecovery {
        cluster.ok("disk create vm --size 1MiB");
        let attached = cluster.attach_on(0, "vm");
        cluster.connect(0, &attached.export).write(0, &[1; 4096]);
        let (spare, socket) = (SpareEtcd::start(cluster), cluster.path("supervisor"));
        let changes = UnixListener::bind(&socket).unwrap();
        cluster.supervise_mount(OPERATORS_MOUNT, socket.as_ref()).unwrap();
        cluster.kill(Node::Etcd(0)).unwrap();
        let run = cluster.command(&["--config", &spare.config, "recover"]).start();
        SupervisedRecovery { run, spare, changes, uri: attached.uri }
    }

    /// Lets changes pass until one has these words. That one is made once a byte is written to the result.
    fn hold_at(&self, words: &str) -> UnixStream {
        let is_held = |mut change: &UnixStream| {
            let mut line = String::new();
            BufReader::new(change).read_line(&mut line).unwrap();
            line.contains(words) || change.write_all(&[1]).is_err()
        };
        self.changes.incoming().map(Result::unwrap).find(is_held).unwrap()
    }

    fn let_all_pass(&self, mut held: UnixStream) {
        let changes = self.changes.try_clone().unwrap();
        std::thread::spawn(move || {
            held.write_all(&[1]).unwrap();
            for mut change in changes.incoming().flatten() {
                _ = BufReader::new(&change).read_line(&mut String::new()).and_then(|_| change.write_all(&[1]));
            }
        });
    }
}

/// The sevens are not logged, and the old etcd is gone again afterwards.
fn bring_the_old_etcd_back_for_a_write(cluster: &Cluster, uri: &str) {
    cluster.restart(Node::Etcd(0)).unwrap();
    let write = ["-f", "raw", "-c", "write -P 7 0 4k", uri];
    wait_until("the host takes a write", || tool("qemu-io").args(write).start().finish().status.success());
    cluster.kill(Node::Etcd(0)).unwrap();
}

#[test]
fn a_run_that_was_paused_after_its_last_check_loses_no_write() {
    let Some(cluster) = on_mount() else { return };
    let mut recovery = SupervisedRecovery::start(&cluster);
    let held = recovery.hold_at("marker.draft-");
    bring_the_old_etcd_back_for_a_write(&cluster, &recovery.uri);
    recovery.let_all_pass(held);
    let said = recovery.run.succeeds();
    assert!(said.contains(ALL_LEFT), "{said}");

    for host in (0..3).map(Node::Host) {
        cluster.wait_for_exit(host).unwrap();
    }
    cluster.lose_etcd();
    cluster.ok("recover --accept-data-loss");
    cluster.start_all_hosts().unwrap();
    assert_eq!(cluster.connect(1, "vm").read(0, 4096), [7; 4096]);
}

#[test]
fn a_daemon_that_went_back_to_work_and_has_died_is_given_up_only_by_the_operators_word() {
    let Some(cluster) = on_mount() else { return };
    let mut recovery = SupervisedRecovery::start(&cluster);
    let held = recovery.hold_at("marker.draft-");
    bring_the_old_etcd_back_for_a_write(&cluster, &recovery.uri);
    cluster.kill_all_hosts().unwrap();
    recovery.let_all_pass(held);
    let said = recovery.run.succeeds();
    assert!(said.contains("has yet to take the writes of host-0") && !said.contains(NONE_WAITS), "{said}");
    assert!(cluster.ok(&recovery.spare.command("disk list")).contains("waiting"));
}
