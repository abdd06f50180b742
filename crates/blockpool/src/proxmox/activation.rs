//! Attaching and detaching as Proxmox activates and deactivates volumes (journal/proxmox-plug-in.md).
//!
//! Those calls don't come in pairs, and also come for volumes whose VM is running. The ledger goes by the disk's name,
//! since a call doesn't say which VM it is for.

use super::node::Node;
use super::volume::{ATTACHMENT_NAME, Kind, Volume};
use super::watch;
use crate::commands::{AttachMode, AttachOptions};
use crate::manager::ending::{end, resume_retries};
use crate::manager::ledger::{Held, Step};
use crate::manager::site::Site;
use anyhow::{Context, Result, ensure};

pub enum Purpose {
    /// A copy, a restore, a backup, a resize or a hot-plug. A VM may be running on the volume.
    Use,
    Start,
    Migration {
        from: String,
    },
}

pub async fn activate(site: &Site, node: &Node, volume: &Volume, purpose: Purpose) -> Result<()> {
    let (operator, disk) = (site.operator().await?, &volume.stored());
    if volume.name.kind == Kind::Template {
        return operator.pinned_name_of(disk).await.map(drop);
    }
    resume_retries(site)?;
    let (earlier, attachments) = (site.ledger.held(disk)?, operator.attachments_of(disk).await?);
    let (mode, source) = match purpose {
        Purpose::Use if attachments.iter().any(|it| earlier.iter().any(|held| held.token == it.token)) => return Ok(()),
        Purpose::Use => {
            // That it has no client would not do, since a VM has none while its daemon restarts.
            ensure!(
                attachments.is_empty()
                    || node.vms()?.contains(&volume.name.owner)
                    || !node.users_of(volume)?.is_empty(),
                "volume {volume} is attached, and its VM is not on this node; run this on that VM's node, or see \
                 `blockpool disk list` and `blockpool disk detach`"
            );
            (AttachMode::Start, None)
        }
        Purpose::Start => (AttachMode::Start, None),
        Purpose::Migration { from } => {
            let host = operator.id_of_host(&from).await.context("each host must have the name of its Proxmox node")?;
            let source = attachments
                .current
                .filter(|current| current.host == host)
                .with_context(|| format!("the VM on {from} has lost volume {volume}; stop it, and start it afresh"))?;
            // Proxmox migrates a VM to one place at a time, so that target has failed and couldn't detach.
            if let Some(leftover) = attachments.incoming {
                operator.detach(disk, leftover.token).await?;
            }
            (AttachMode::Incoming { from: Some(from) }, Some(source.token))
        }
    };
    // Proxmox rewrites a cloud-init volume under the running VM, which only reads it.
    let multi_conn = volume.name.is_cloud_init();
    let options = AttachOptions { name: Some(ATTACHMENT_NAME.into()), mode, multi_conn, ..site.attach_options() };
    let token = operator.attach(disk, options).await?.token;
    site.ledger.hold(disk, &Held { disk: disk.clone(), token })?;
    end(site, disk, earlier, Step::Detach).await?;
    source.map_or(Ok(()), |source| watch::start(site, node, volume, source, token))
}

/// It decides without the cluster, so that the step is owed even if that is down.
pub async fn deactivate(site: &Site, node: &Node, volume: &Volume) -> Result<()> {
    let disk = &volume.stored();
    let (held, users) = (site.ledger.held(disk)?, node.users_of(volume)?);
    for vm in &users {
        if node.is_running(*vm)? {
            return Ok(());
        }
    }
    // A VM that is still this node's may have run since it sent its memory, so it hands nothing over (A6).
    end(site, disk, held, if users.is_empty() { Step::Leave } else { Step::Detach }).await
}
