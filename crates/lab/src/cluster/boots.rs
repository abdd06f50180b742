//! Rebooting a host, although all the hosts of a lab share one kernel.
//!
//! On a network mount only a reboot proves that a killed writer's writes are over. A daemon knows of one because the
//! boot id that its earlier writers left on the array is not the machine's. The lab can't change the machine's, so it
//! changes those on the array, and the daemon needs nothing that is made for tests. A real NFS client may still be
//! sending for the host then, which can make a check fail but never pass.

use super::layout::Layout;
use super::{Backend, Node};
use anyhow::{Context, Result};
use std::fs::{self, File};
use std::path::Path;

const SESSIONS: &str = ".sessions/v2";
const EARLIER_BOOT: &str = "0ff";
/// The size of the mark that says that all of a writer's sessions are fenced.
const ALL_FENCED_BYTES: u64 = 4096;

/// Call this once all of the node's processes have ended.
pub(super) fn power_off(layout: &Layout, node: Node) {
    _ = fs::remove_file(layout.boot_file(node));
    // A real host keeps it under /run.
    _ = fs::remove_file(layout.socket(node));
}

/// Call this before a node starts. It does nothing for a host that has not been powered off since it last started.
pub(super) fn power_on(layout: &Layout, node: Node) -> Result<()> {
    let is_on_network_mount = layout.spec.backend == Backend::Mount || layout.spec.mounts.is_some();
    if !matches!(node, Node::Host(_)) || !is_on_network_mount || layout.boot_file(node).exists() {
        return Ok(());
    }
    move_writers_to_earlier_boot(&layout.volumes(), &node.to_string())
        .with_context(|| format!("can't reboot {node}"))?;
    Ok(fs::write(layout.boot_file(node), "")?)
}

/// `array` is the folder as its server has it. None of the host's processes may be running.
pub fn move_writers_to_earlier_boot(array: &Path, host: &str) -> Result<()> {
    let sessions = array.join(SESSIONS);
    let holders = sessions.join("holders");
    for entry in fs::read_dir(&holders).into_iter().flatten() {
        let name = entry?.file_name().to_string_lossy().into_owned();
        let [writer, machine, _, lock, owner] = name.splitn(5, '.').collect::<Vec<_>>()[..] else { continue };
        if owner != host {
            continue;
        }
        fs::rename(holders.join(&name), holders.join([writer, machine, EARLIER_BOOT, lock, host].join(".")))?;
        // A machine with no id, such as a container, can't prove its reboot. The lab then vouches, as an operator would.
        if machine.is_empty() {
            File::options().write(true).open(sessions.join("fenced").join(writer))?.set_len(ALL_FENCED_BYTES)?;
        }
    }
    File::open(&holders).map_or(Ok(()), |folder| Ok(folder.sync_all()?))
}
