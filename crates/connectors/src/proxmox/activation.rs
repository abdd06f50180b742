//! Attaching and detaching as Proxmox activates and deactivates volumes (journal/proxmox-plug-in.md).
//!
//! Those calls don't come in pairs, and also come for volumes whose VM is running. The ledger goes by the disk's name,
//! since a call doesn't say which VM it is for.

use super::hibernation;
use super::node::Node;
use super::volume::{ATTACHMENT_NAME, Kind, Volume};
use super::watch;
use crate::manager::ending::{end, resume_retries, settle};
use crate::manager::ledger::{Held, Step};
use crate::manager::site::Site;
use anyhow::{Context, Result, bail, ensure};
use blockpool_admin::{AttachMode, AttachOptions, Parting};
use blockpool_block::{Attachment, Token};
use blockpool_disk::MarkChange;
use std::time::Duration;
use tokio::time::sleep;

/// A poll reads the configurations of all of the node's VMs, and a copy may take hours.
const POLL: Duration = Duration::from_secs(1);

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
    let _alone = site.ledger.lock_for_attaching(disk)?;
    let is_hibernated = !volume.name.is_cloud_init() && node.is_hibernated(volume)?;
    if is_hibernated {
        // A deactivation that is owed would rename the last writer between the look at it and the resume.
        settle(site, |owed| owed == disk).await?;
    }
    let (earlier, attachments) = (site.ledger.held(disk)?, operator.attachments_of(disk).await?);
    // Proxmox rewrites a cloud-init volume under the running VM, which only reads it.
    let mut multi_conn = volume.name.is_cloud_init();
    let own =
        |slot: Option<Attachment>| slot.map(|it| it.token).filter(|token| earlier.iter().any(|it| it.token == *token));
    let is_active = own(attachments.current).is_some()
        || own(attachments.incoming).map_or(Ok(false), |token| may_yet_arrive(site, node, volume, token))?;
    // A task is refused too, since its token would hide the other writer from the VM's start.
    let start_mode = async || {
        if !is_hibernated || !node.running_users_of(volume)?.is_empty() {
            return anyhow::Ok(AttachMode::Start);
        }
        Ok(AttachMode::Resume { after: hibernation::resumable_after(volume, &operator.head_of(disk).await?)? })
    };
    let (mode, source) = match purpose {
        Purpose::Use if is_active => return Ok(()),
        Purpose::Use => {
            // An attach takes the disk from a host that is silent, which only a VM's start may do.
            ensure!(
                attachments.is_empty()
                    || node.vms()?.contains(&volume.name.owner)
                    || !node.users_of(volume)?.is_empty(),
                "volume {volume} is attached, and its VM is not on this node; run this on that VM's node, or see \
                 `blockpool disk list` and `blockpool disk detach`"
            );
            if let Some((vm, _)) = node.client_of(volume)? {
                bail!("VM {vm} has lost volume {volume}; stop it, and start it afresh");
            }
            let is_configured = !node.users_of(volume)?.is_empty();
            // Only a VM that Proxmox has moved here shows that its former node is off, and only if no other has the volume.
            if !is_configured || !node.vms()?.contains(&volume.name.owner) || node.is_drive_elsewhere(volume)? {
                operator.ensure_known_unused(disk, &operator.head_of(disk).await?).await?;
            }
            // Several tasks may copy a stopped VM's volume at once. The VM gets a token of its own when it starts.
            multi_conn |=
                node.running_users_of(volume)?.is_empty() && (is_configured || !node.is_running(volume.name.owner)?);
            (start_mode().await?, None)
        }
        Purpose::Start => (start_mode().await?, None),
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
    // A volume that is plugged in may be in no configuration yet.
    let is_for_running_vm = node.is_running(volume.name.owner)? && node.vms()?.contains(&volume.name.owner)
        || !node.running_users_of(volume)?.is_empty();
    let plug = is_for_running_vm && node.client_of(volume)?.is_none();
    let options = AttachOptions { name: Some(ATTACHMENT_NAME.into()), mode, multi_conn, ..site.attach_options() };
    let token = operator.attach(disk, options).await?.token;
    site.ledger.hold(disk, &Held { disk: disk.clone(), token })?;
    if plug {
        operator.plug(&site.attach_options().host, &volume.export(None)).await?;
    }
    end(site, disk, earlier, Step::Detach).await?;
    source.map_or(Ok(()), |source| watch::start(site, node, volume, source, token))
}

/// Nobody deactivates a migration's target if the source dies. HA may then bring the VM here, stopped.
fn may_yet_arrive(site: &Site, node: &Node, volume: &Volume, incoming: Token) -> Result<bool> {
    Ok(node.users_of(volume)?.is_empty()
        || !node.running_users_of(volume)?.is_empty()
        || !blockpool_daemon::holders_here(&site.socket, incoming)?.is_empty())
}

/// It decides without the cluster, so that the step is owed even if that is down.
pub async fn deactivate(site: &Site, node: &Node, volume: &Volume) -> Result<()> {
    for Held { token, .. } in site.ledger.held(&volume.stored())? {
        if !try_to_end(site, node, volume, token).await? {
            watch::spawn_for(site, node, volume, "deactivate", &[token])?;
        }
    }
    Ok(())
}

/// A failed migration's target is deactivated while its QEMU is still ending, and no later call comes.
pub async fn end_once_unused(site: &Site, node: &Node, volume: &Volume, token: Token) -> Result<()> {
    while !try_to_end(site, node, volume, token).await? {
        sleep(POLL).await;
    }
    Ok(())
}

/// False while the token is held by a process that is no VM of this node: another task's copy, or a migration's target.
async fn try_to_end(site: &Site, node: &Node, volume: &Volume, token: Token) -> Result<bool> {
    let disk = &volume.stored();
    let held = Vec::from_iter(site.ledger.held(disk)?.into_iter().filter(|held| held.token == token));
    if held.is_empty() || !node.running_users_of(volume)?.is_empty() {
        return Ok(true);
    }
    for pid in blockpool_daemon::holders_here(&site.socket, token).context("can't read the daemon's notes")? {
        // A VM of this node has had the volume unplugged. If it had no connection then, the daemon has not seen that.
        if !node.is_own_vm(pid)? {
            return Ok(false);
        }
    }
    // A migrating VM's configuration may have arrived since the first look.
    if !node.running_users_of(volume)?.is_empty() {
        return Ok(true);
    }
    let is_hibernated = node.is_hibernated(volume)?;
    let last_writer = Some(if is_hibernated { hibernation::memory_of(token) } else { token });
    let marks = MarkChange { saved: Some(is_hibernated), used: is_hibernated.then_some(true), ..MarkChange::NONE };
    let detach = Step::Part(Parting { last_writer, marks, ..Parting::default() });
    // A VM that is still this node's may have run since it sent its memory, so it hands nothing over (A6).
    // One that has moved while it was hibernated has no destination that waits.
    let step = if is_hibernated || node.has_as_drive(volume)? { detach } else { Step::Leave };
    end(site, disk, held, step).await.map(|()| true)
}
