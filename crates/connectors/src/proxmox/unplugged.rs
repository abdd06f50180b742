//! Proxmox frees a running VM's volume with no deactivation. QEMU closes a read-only one without a request, so a daemon
//! that has restarted still awaits that client.

use super::node::Node;
use super::volume::Volume;
use crate::manager::ending::end;
use crate::manager::ledger::Step;
use crate::manager::site::Site;
use anyhow::Result;

/// Detaches the tokens that only VMs of this node have had, if their QEMUs say that they have closed the volume.
pub async fn detach_if_unplugged(site: &Site, node: &Node, volume: &Volume) -> Result<()> {
    let disk = &volume.stored();
    let has_closed = |pid: &i32| matches!(node.vm_with_process(*pid), Ok(Some(vm)) if matches!(node.connection_of(vm, volume), Ok(None)));
    for held in site.ledger.held(disk)? {
        let holders = blockpool_daemon::holders_here(&site.socket, held.token)?;
        if !holders.is_empty() && holders.iter().all(has_closed) {
            end(site, disk, vec![held], Step::Detach).await?;
        }
    }
    Ok(())
}
