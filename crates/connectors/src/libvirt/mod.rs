//! Attaching, handing over and detaching disks as libvirt starts, migrates and stops their VMs (docs/libvirt.md).
//!
//! libvirt runs the hook while it holds the VM's lock, so the hook must neither call libvirt about that VM nor wait for
//! long. What needs either is left to two processes that outlive it: `watch` and `retry`.

mod admission;
mod announcing;
mod arrival;
mod departure;
mod disk_xml;
mod domain;
mod early_snapshots;
mod files;
mod hook;
mod lineage;
mod lost_logs;
mod newcomers;
mod notes;
mod pin;
mod plug;
mod readers;
mod resize;
mod save_file;
mod stamp;
mod virsh;
mod vouching;
mod wanted;
mod watch;

pub use newcomers::expect_vm;

use crate::manager::background::logged;
use crate::manager::ending;
use crate::manager::site::{Manager, Site};
use anyhow::Result;
use blockpool_admin::Parting;
use blockpool_block::Token;
use blockpool_disk::MarkChange;
use clap::Subcommand;
use disk_xml::DiskXml;
use domain::Uuid;
use files::Files;
use std::path::{Path, PathBuf};

#[derive(Subcommand)]
pub enum Command {
    /// Print a disk's XML, for a VM's definition
    Xml(DiskXml),
    /// Add a disk to a VM that is running on this host
    Plug {
        /// The VM's name or UUID
        vm: String,
        #[command(flatten)]
        disk: DiskXml,
        /// Also add it to the VM's definition
        // Keeps the disk after the VM's next stop. Off as in virsh, since a transient VM has no definition. Use it
        // unless the disk is only lent (journal/libvirt-hook.md).
        #[arg(long)]
        persistent: bool,
    },
    /// Put pinned names into a VM's definition, for all that it only reads
    ///
    /// Run it again after a rollout to such a disk. A VM that is running gets the new names at its next start.
    Pin {
        /// The VM's name or UUID
        vm: String,
    },
    /// Make a disk larger, and show that to the VM that is running on it on this host
    ///
    /// The VM is paused for a moment. The guest must then grow its partition and its file system.
    Resize {
        /// The VM's name or UUID
        vm: String,
        /// The disk's name
        disk: String,
        /// The new size, such as 80G
        #[arg(long, value_parser = blockpool_admin::parse_size)]
        size: u64,
    },
    /// Vouch for a save that the hook has not seen, so that it can be restored
    ///
    /// The refusal of the restore gives the arguments. If the VM has run since that save, restoring it corrupts the disk.
    ConfirmSave {
        /// The disk's name
        disk: String,
        /// The token that the VM had
        token: Token,
        /// Names the saved memory
        memory: Token,
    },
    /// Answer a call of libvirt's QEMU hook, with the VM's XML on standard input
    #[command(hide = true)]
    Hook {
        vm: String,
        operation: String,
        phase: String,
        reason: String,
        /// Where etc/libvirt and run/libvirt are
        #[arg(long, default_value = "/")]
        root: PathBuf,
    },
    /// Keep a VM's tokens in its metadata, and end a migration that can't finish
    #[command(hide = true)]
    Watch {
        vm: Uuid,
        number: u64,
        #[arg(long)]
        incoming: bool,
        /// Where run/libvirt is
        #[arg(long, default_value = "/")]
        root: PathBuf,
    },
    /// Have the VM that gets DISK@NAME watched
    #[command(hide = true)]
    AwaitVm {
        disk: String,
        name: String,
        token: Token,
        /// Where run/libvirt is
        #[arg(long, default_value = "/")]
        root: PathBuf,
    },
    /// Give the running VMs watchers of this version, since an upgrade has locked theirs out
    #[command(hide = true)]
    WatchOlder,
    /// Repeat the handovers and detaches that have failed, until they succeed
    #[command(hide = true)]
    Retry,
}

impl Command {
    /// Gives what is to be printed.
    pub async fn run(self, config: &Path) -> Result<Option<String>> {
        match self {
            Command::Xml(disk) => return disk_xml::xml(config, &disk).await.map(Some),
            Command::Hook { vm, operation, reason, root, .. } => {
                return hook::hook(config, &Files::of(&root, &vm), &operation, &reason).await;
            }
            Command::ConfirmSave { disk, token, memory } => {
                let marks = MarkChange { saved: Some(true), ..MarkChange::NONE };
                let saved = Parting { last_writer: Some(memory), marks, ends_reservation: true, ..Parting::default() };
                Site::load(config, Manager::Libvirt)?.operator().await?.part(&disk, token, saved).await?
            }
            Command::Pin { vm } => return pin::pin(config, &vm).await,
            Command::Plug { vm, disk, persistent } if disk.read_only => {
                virsh::attach_device(&virsh::uuid_of(&vm)?, &disk_xml::xml(config, &disk).await?, persistent)?
            }
            Command::Plug { vm, disk, persistent } => plug::plug(config, &vm, &disk, persistent).await?,
            Command::Resize { vm, disk, size } => resize::resize(config, &vm, &disk, size).await?,
            Command::Watch { vm, number, incoming, root } => {
                logged(watch::watch(config, &vm, &root, number, incoming).await)?
            }
            Command::AwaitVm { disk, name, token, root } => {
                logged(newcomers::await_vm(&Site::load(config, Manager::Libvirt)?, &root, &disk, &name, token).await)?
            }
            Command::WatchOlder => watch::replace_all(&Site::load(config, Manager::Libvirt)?)?,
            Command::Retry => logged(ending::retry(config, Manager::Libvirt).await)?,
        }
        Ok(None)
    }
}
