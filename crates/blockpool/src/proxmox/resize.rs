//! Grows a volume, so that Proxmox's next step, `block_resize`, works on a running VM.
//!
//! QEMU learns an export's size only in a handshake, and makes a new one only for a request.

use super::monitor::Monitor;
use super::node::Node;
use super::volume::{VmId, Volume};
use crate::commands::Operator;
use anyhow::{Result, ensure};
use serde_json::json;

pub async fn resize(operator: &Operator, node: &Node, volume: &Volume, size_bytes: u64) -> Result<()> {
    let (disk, client) = (&volume.stored(), client_of(node, volume)?);
    operator.resize_disk(disk, size_bytes).await?;
    let Some((vm, name)) = client else { return Ok(()) };
    operator.reconnect_writer(disk).await?;
    let read = json!({ "command-line": format!("qemu-io {name} \"read -q 0 512\"") });
    Monitor::connect(&node.monitor_of(vm))?.run("human-monitor-command", read).map(drop)
}

/// The running VM that has the volume open, and QEMU's name for that connection.
fn client_of(node: &Node, volume: &Volume) -> Result<Option<(VmId, String)>> {
    let in_uri = format!("/{}?", volume.export(None));
    for vm in node.users_of(volume)? {
        if !node.is_running(vm)? {
            continue;
        }
        let all = Monitor::connect(&node.monitor_of(vm))?.run("query-named-block-nodes", json!({}))?;
        let mut clients = all.as_array().into_iter().flatten().filter(|it| it["drv"] == "nbd");
        let ours = clients.find(|it| it["file"].as_str().is_some_and(|uri| uri.contains(&in_uri)));
        let Some(name) = ours.and_then(|it| it["node-name"].as_str()) else { continue };
        // QEMU makes such a name up for a drive that it was given as a path, which can't ask it to reconnect.
        ensure!(
            !name.starts_with('#'),
            "VM {vm} has a machine version before 10.0, and can't learn a new size while it runs; stop it first"
        );
        return Ok(Some((vm, name.into())));
    }
    Ok(None)
}
