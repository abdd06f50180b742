//! `status` and the metrics notice trouble with the array or a peer, on a cluster where nothing is going on.

use crate::harness::{Cluster, Run, wait_until};
use blockpool_lab::abilities::Ability;
use blockpool_lab::array::{MountFault, Scope};
use blockpool_lab::cluster::{Backend, Node};
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::sleep;
use std::time::{Duration, Instant};

/// Waits until `status` has this exit code and says all of `phrases`, and gives its text.
#[track_caller]
fn wait_for_status(cluster: &Cluster, code: i32, phrases: &[&str]) -> String {
    let (began, mut text) = (Instant::now(), String::new());
    wait_until(&format!("the status is {code}, with {phrases:?}"), || {
        let finished = cluster.command(&["status"]).start().finish();
        text = finished.stdout;
        finished.status.code() == Some(code) && phrases.iter().all(|phrase| text.contains(phrase))
    });
    println!("{phrases:?} after {:.1?}", began.elapsed());
    text
}

#[test]
fn a_paused_array_is_noticed() {
    let cluster = Cluster::start();
    wait_for_status(&cluster, 0, &[]);
    cluster.pause(Node::Array);
    wait_for_status(&cluster, 2, &["host-0", "host-1", "host-2", "the array doesn't answer"]);
    wait_until("the metrics say so", || cluster.metrics(1).get("blockpool_array_trouble", "kind=\"hung\"") == 1.0);
    cluster.resume(Node::Array);
    wait_for_status(&cluster, 0, &[]);
}

#[test]
fn a_missing_mount_a_hung_mount_and_a_hung_volume_are_told_apart() {
    if !Ability::Fuse.is_here_or_skip() {
        return;
    }
    let cluster = Cluster::with(|spec| spec.backend = Backend::Mount);
    let _clients = ["hung", "sound"].map(|disk| {
        cluster.ok(&format!("disk create {disk} --size 1MiB"));
        let mut client = cluster.start_guest(0, disk);
        client.write(0, &[1; 4096]);
        client
    });
    cluster.ok("drain");
    wait_for_status(&cluster, 0, &[]);
    cluster.break_mount(MountFault::Hang, Scope::volume("hung")).unwrap();
    cluster.break_mount(MountFault::Vanish, Scope::mount("host-1")).unwrap();
    cluster.break_mount(MountFault::Hang, Scope::mount("host-2")).unwrap();
    cluster.break_mount(MountFault::Hang, Scope::mount("operator")).unwrap();
    let troubles = [
        "] hung: its volume doesn't answer host-0\n",
        "] host-1: the array's mount is missing",
        "] host-2: the array doesn't answer\n",
    ];
    assert!(!wait_for_status(&cluster, 2, &troubles).contains("sound"));
    assert_eq!(cluster.metrics(0).get("blockpool_volumes_in_trouble", "kind=\"hung\""), 1.0);
    assert_eq!(cluster.metrics(1).get("blockpool_array_trouble", "kind=\"missing\""), 1.0);
    cluster.heal_mounts(None).unwrap();
    wait_for_status(&cluster, 0, &[]);
}

#[test]
fn a_slow_peer_is_named() {
    /// Ends the slowness also if the test fails.
    struct Slowness<'a>(&'a AtomicBool);
    impl Drop for Slowness<'_> {
        fn drop(&mut self) {
            self.0.store(false, Ordering::Relaxed);
        }
    }

    let cluster = Cluster::with(|spec| spec.hosts = 4);
    wait_for_status(&cluster, 0, &[]);
    let is_slow = AtomicBool::new(true);
    std::thread::scope(|scope| {
        let _slowness = Slowness(&is_slow);
        scope.spawn(|| {
            while is_slow.load(Ordering::Relaxed) {
                cluster.pause(Node::Host(2));
                sleep(Duration::from_millis(290));
                cluster.resume(Node::Host(2));
                sleep(Duration::from_millis(20));
            }
        });
        wait_for_status(&cluster, 1, &["] host-2: a slow peer"]);
        assert!([0, 1, 3].iter().any(|host| cluster.metrics(*host).sum("blockpool_slow_peers") > 0.0));
    });
}
