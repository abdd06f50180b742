//! What Proxmox VE's storage plug-in calls (docs/proxmox.md). The plug-in only passes arguments on and answers back.

mod activation;
mod hibernation;
mod monitor;
mod naming;
mod node;
mod resize;
mod storage;
mod unplugged;
mod volume;
mod watch;

use crate::manager::background::logged;
use crate::manager::ending;
use crate::manager::site::{Manager, Site};
use activation::Purpose;
use anyhow::Result;
use blockpool_block::Token;
use clap::{Args, Subcommand};
use node::Node;
use serde_json::{Value, json};
use std::path::{Path, PathBuf};
use storage::Storage;
use volume::{StorageId, Volume, VolumeName};

#[derive(Subcommand)]
pub enum Command {
    /// Answer a call of the plug-in, with JSON on the last line
    Call {
        #[command(flatten)]
        place: Place,
        #[command(subcommand)]
        call: Call,
    },
    /// Hand a volume over as soon as its VM has migrated to this node
    Watch {
        #[command(flatten)]
        place: Place,
        volume: VolumeName,
        source: Token,
        incoming: Token,
    },
    /// End a deactivated volume's token once no process holds it
    Deactivate {
        #[command(flatten)]
        place: Place,
        volume: VolumeName,
        token: Token,
    },
    /// Repeat the handovers and detaches that have failed, until they succeed
    Retry,
}

#[derive(Args)]
pub struct Place {
    /// The folder that holds the node's etc/pve and run/qemu-server
    #[arg(long, default_value = "/")]
    root: PathBuf,
    #[arg(long)]
    storage: StorageId,
}

#[derive(Subcommand)]
pub enum Call {
    /// Say how QEMU reaches a volume. It needs no cluster
    Locate {
        volume: VolumeName,
        snapshot: Option<String>,
    },
    /// For a tool, or for a VM that is running
    Activate {
        volume: VolumeName,
    },
    /// For a QEMU that is about to start
    Start {
        volume: VolumeName,
        migrated_from: Option<String>,
    },
    Deactivate {
        volume: VolumeName,
    },
    Resize {
        volume: VolumeName,
        size_bytes: u64,
    },
    #[command(flatten)]
    Storage(storage::Call),
}

impl Command {
    /// Gives what is to be printed.
    pub async fn run(self, config: &Path) -> Result<Option<String>> {
        let site = || Site::load(config, Manager::Proxmox);
        match self {
            Command::Call { place, call } => return Ok(Some(answer(&site()?, place, call).await?.to_string())),
            Command::Watch { place: Place { root, storage }, volume, source, incoming } => {
                logged(watch::watch(&site()?, &Node::at(root), &storage.volume(volume), source, incoming).await)?;
            }
            Command::Deactivate { place: Place { root, storage }, volume, token } => {
                logged(activation::end_once_unused(&site()?, &Node::at(root), &storage.volume(volume), token).await)?;
            }
            Command::Retry => logged(ending::retry(config, Manager::Proxmox).await)?,
        }
        Ok(None)
    }
}

async fn answer(site: &Site, Place { root, storage }: Place, call: Call) -> Result<Value> {
    let node = Node::at(root);
    if let Call::Storage(storage::Call::Free { volume }) = &call {
        unplugged::detach_if_unplugged(site, &node, &storage.volume(volume.clone())).await?;
    }
    match call {
        Call::Locate { volume, snapshot } => return locate(site, &storage.volume(volume), snapshot.as_deref()),
        Call::Storage(call) if call.changes_names() => {
            return site
                .operator()
                .await?
                .changing_names(async |it| Storage::new(it, storage).answer(call).await)
                .await;
        }
        Call::Storage(call) => return Storage::new(site.operator().await?, storage).answer(call).await,
        Call::Activate { volume } => activation::activate(site, &node, &storage.volume(volume), Purpose::Use).await?,
        Call::Start { volume, migrated_from } => {
            let purpose = migrated_from.map_or(Purpose::Start, |from| Purpose::Migration { from });
            activation::activate(site, &node, &storage.volume(volume), purpose).await?;
        }
        Call::Resize { volume, size_bytes } => {
            resize::resize(&site.operator().await?, &node, &storage.volume(volume), size_bytes).await?;
        }
        Call::Deactivate { volume } => activation::deactivate(site, &node, &storage.volume(volume)).await?,
    }
    Ok(Value::Null)
}

fn locate(site: &Site, volume: &Volume, snapshot: Option<&str>) -> Result<Value> {
    let (export, socket) = (volume.export(snapshot), serde_json::to_value(&site.socket)?);
    let uri = blockpool_nbd::Uri { address: blockpool_nbd::Address::Unix(site.socket.clone()), export: export.clone() };
    let blockdev = json!({
        "driver": "nbd",
        "server": { "type": "unix", "path": socket },
        "export": export,
        "reconnect-delay": crate::manager::RECONNECT_SECONDS,
    });
    Ok(json!({ "uri": uri.to_string(), "blockdev": blockdev }))
}
