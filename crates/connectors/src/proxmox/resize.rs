//! Grows a volume, so that Proxmox's next step, `block_resize`, works on a running VM.
//!
//! QEMU learns an export's size only in a handshake, and makes a new one only for a request.

use super::monitor::Monitor;
use super::node::Node;
use super::volume::Volume;
use anyhow::{Result, bail};
use blockpool_admin::Operator;
use serde_json::json;

pub async fn resize(operator: &Operator, node: &Node, volume: &Volume, size_bytes: u64) -> Result<()> {
    let (disk, client) = (&volume.stored(), node.client_of(volume)?);
    // QEMU makes such a name up for a drive that it was given as a path, which can't ask it to reconnect.
    if let Some((vm, _)) = client.as_ref().filter(|(_, name)| name.starts_with('#')) {
        bail!("VM {vm} has a machine version before 10.0, and can't learn a new size while it runs; stop it first");
    }
    operator.resize_disk(disk, size_bytes).await?;
    let Some((vm, name)) = client else { return Ok(()) };
    operator.reconnect_writer(disk).await?;
    let read = json!({ "command-line": format!("qemu-io {name} \"read -q 0 512\"") });
    Monitor::connect(&node.monitor_of(vm))?.run("human-monitor-command", read).map(drop)
}
