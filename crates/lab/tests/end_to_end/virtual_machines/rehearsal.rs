//! `image rehearse`, with an emulated guest.

use super::qemu::guest_file;
use crate::harness::{Cluster, Run, assert_same, tool, wait_until};
use blockpool_lab::cluster::Backend;
use rustix::process::Signal;
use serde_json::Value;
use std::fs;
use std::process::Command;

fn rehearse(cluster: &Cluster, idle: &str) -> Command {
    let mut command = cluster.command(&["image", "rehearse", "golden", "--memory", "256M", "--idle", idle, "--"]);
    command.envs(tool("qemu").get_envs().filter_map(|(name, value)| Some((name, value?))));
    command.env("TMPDIR", cluster.path("scratch")).args(["-machine", "accel=tcg", "-cpu", "Nehalem"]);
    command.args(["-kernel", &guest_file("vmlinuz"), "-initrd", &guest_file("initrd.img")]);
    command.args(["-append", "root=/dev/vda ro console=ttyS0 quiet no_timer_check"]);
    command
}

fn listed(cluster: &Cluster, key: &str) -> Value {
    serde_json::from_str::<Value>(&cluster.ok("image list --json")).unwrap()[0][key].take()
}

#[test]
fn a_rehearsal_leaves_a_trace_and_nothing_else_even_if_it_is_killed() {
    let (cluster, image) = (Cluster::with(|spec| spec.backend = Backend::Files), guest_file("disk.raw"));
    fs::create_dir(cluster.path("scratch")).unwrap();
    cluster.ok(&format!("image import golden {image}"));
    cluster.ok("disk clone vm --from golden");
    assert!(cluster.ok("status").contains("image rehearse"));
    assert!(cluster.fails("image rehearse golden").contains("no boot sector"));
    assert!(rehearse(&cluster, "1s").arg("-no-such-option").fails().contains("-no-such-option: invalid option"));

    // With `-S` the guest never starts, so this one leaves no trace either.
    let mut killed = rehearse(&cluster, "1h").arg("-S").start();
    wait_until("QEMU has opened the image", || listed(&cluster, "clients") == 1);
    killed.signal(Signal::KILL);
    killed.finish();
    wait_until("QEMU has ended", || listed(&cluster, "clients") == 0);
    assert_eq!(listed(&cluster, "boot_bytes"), Value::Null);

    let said = rehearse(&cluster, "5s").succeeds();
    assert!(said.contains("by BIOS") && said.contains("100% is in the pool"), "{said}");
    assert!(listed(&cluster, "boot_bytes").as_u64().unwrap() >= 256 << 10);
    assert!(!cluster.ok("status").contains("image rehearse"));
    assert_eq!(fs::read_dir(cluster.path("scratch")).unwrap().count(), 0);
    assert_eq!(listed(&cluster, "clones"), 1);
    assert_same("the image", &fs::read(cluster.volumes_dir().join("golden")).unwrap(), &fs::read(image).unwrap());
}
