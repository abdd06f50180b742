//! With files and a fence agent, a host hangs under load and nobody tells the cluster anything.

use super::Draw;
use super::rig::Rig;
use crate::cluster::Node;
use anyhow::Result;
use blockpool_block::Random;
use std::fs;
use std::path::Path;

/// Fails for all hosts but the one whose process id lies beside it, so that it adds no crash beyond N.
const AGENT: &str = r#"pid=$(cat "$0/$(sed -n "s/^nodename=//p").plug") || exit 1; kill -9 -$pid; while [ $(ls /proc/$pid/task | wc -l) -gt 1 ]; do sleep 0.05; done"#;

pub fn settings(dir: &Path) -> Vec<String> {
    vec![format!("array.fence.command = ['sh', '-c', '{AGENT}', {dir:?}]"), "array.fence.grace_seconds = 3".to_owned()]
}

/// The victim is the owner of `disk`, if that has one.
pub fn hang(rig: &Rig, disk: usize, random: &mut Random) -> Result<()> {
    let owner = rig.eventually(|| rig.status(disk))?.owner;
    let host = owner.map_or(Ok(Node::Host(random.index(rig.lab.spec().hosts))), |name| rig.lab.node(&name))?;
    rig.inspect(host)?;
    rig.recorder.note(format!("HangUntilFenced {host}"));
    let plug = rig.lab.dir().join(format!("{host}.plug"));
    fs::write(&plug, rig.lab.pid(host).to_string())?;
    rig.lab.pause(host);
    rig.await_copies(&[host])?;
    rig.recorder.note(if rig.lab.is_running(host) { "it held nothing to fence" } else { "the agent powered it off" });
    rig.lab.kill(host)?;
    fs::remove_file(plug)?;
    rig.lab.restart(host)?;
    rig.await_copies(&[])
}
