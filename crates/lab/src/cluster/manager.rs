//! A VM manager's part in starting, migrating and stopping many VMs at once. Dropping a future ends its command.

use super::{Attached, Lab, Node};
use anyhow::{Context, Result, ensure};
use blockpool_admin::{AttachMode, AttachOptions, Handover, Operator};
use blockpool_block::Token;
use blockpool_config::Config;
use serde::Deserialize;
use std::path::PathBuf;

pub enum Manager {
    /// The plain name is all that a VM needs: on the bare array, for an image, and with programs of 0.2.0 or earlier.
    Needless,
    /// One connection to etcd serves all VMs. A process for each would take the cores that the hosts are measured on.
    Library(Box<Operator>),
    Commands(Box<Lab>),
}

/// Why a VM needs its disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Arrival {
    Start,
    /// An earlier run of the VM may linger.
    Restart,
    /// It is a migration's destination.
    Incoming,
}

#[derive(Deserialize)]
struct DiskRow {
    name: String,
    attachments: Vec<AttachmentRow>,
}

#[derive(Deserialize)]
struct AttachmentRow {
    token: String,
    state: String,
}

/// What a VM asks its host for.
pub fn export_name(disk: &str, token: Option<Token>) -> String {
    token.map_or_else(|| disk.to_owned(), |token| format!("{disk}@{token}"))
}

impl Manager {
    /// Another build's records and messages may differ from this one's, so it gets its own commands.
    pub async fn for_load(lab: &Lab) -> Result<Manager> {
        if lab.spec().hosts == 0 || lab.spec().programs.is_some() {
            return Manager::by_commands(lab);
        }
        Ok(Manager::Library(Box::new(Operator::connect(&Config::load(&lab.config_path())?).await?)))
    }

    pub fn by_commands(lab: &Lab) -> Result<Manager> {
        let has_attachments = lab.spec().hosts > 0 && lab.run(&["disk", "attach", "--help"]).is_ok();
        Ok(if has_attachments { Manager::Commands(Box::new(Lab::open(lab.dir())?)) } else { Manager::Needless })
    }

    /// Gives no token if none is needed.
    pub async fn attach(&self, disk: &str, host: usize, arrival: Arrival) -> Result<Option<Token>> {
        Ok(self.attach_with(disk, host, arrival, false).await?.map(|attached| attached.token))
    }

    /// Also gives the attachment's own socket.
    pub async fn attach_over_vhost_user(&self, disk: &str, host: usize, arrival: Arrival) -> Result<(Token, PathBuf)> {
        let attached = self.attach_with(disk, host, arrival, true).await?;
        attached
            .and_then(|it| Some((it.token, it.vhost_user_socket?.into())))
            .context("these programs have no vhost-user")
    }

    async fn attach_with(
        &self,
        disk: &str,
        host: usize,
        arrival: Arrival,
        vhost_user: bool,
    ) -> Result<Option<Attached>> {
        let (host, force) = (Node::Host(host).to_string(), arrival == Arrival::Restart);
        let attached: Attached = match self {
            Manager::Needless => return Ok(None),
            Manager::Library(operator) => {
                let mode =
                    if arrival == Arrival::Incoming { AttachMode::Incoming { from: None } } else { AttachMode::Start };
                operator
                    .attach(disk, AttachOptions { host, mode, force, vhost_user, ..AttachOptions::default() })
                    .await?
            }
            Manager::Commands(lab) => {
                let mut arguments = vec!["disk", "attach", disk, "--host", &host, "--json"];
                arguments.extend(force.then_some("--force"));
                arguments.extend(vhost_user.then_some("--vhost-user"));
                arguments.extend((arrival == Arrival::Incoming).then_some("--incoming"));
                serde_json::from_slice(&run(lab, &arguments).await?)?
            }
        };
        Ok(Some(attached))
    }

    pub async fn detach(&self, disk: &str, token: Token) -> Result<()> {
        match self {
            Manager::Needless => Ok(()),
            Manager::Library(operator) => operator.detach(disk, token).await,
            Manager::Commands(lab) => run(lab, &["disk", "detach", disk, &token.to_string()]).await.map(drop),
        }
    }

    pub async fn handover(&self, disk: &str, source: Token) -> Result<()> {
        match self {
            Manager::Needless => Ok(()),
            Manager::Library(operator) => operator.handover(disk, Handover::From(source)).await,
            Manager::Commands(lab) => run(lab, &["disk", "handover", disk, &source.to_string()]).await.map(drop),
        }
    }

    /// An attach that has failed may have left a token that it never printed.
    pub async fn detach_all(&self, disk: &str) -> Result<()> {
        self.detach_listed(disk, &["incoming", "current"]).await
    }

    /// Clears up after a migration that has failed.
    pub async fn detach_incoming(&self, disk: &str) -> Result<()> {
        self.detach_listed(disk, &["incoming"]).await
    }

    async fn detach_listed(&self, disk: &str, states: &[&str]) -> Result<()> {
        let listing = match self {
            Manager::Needless => return Ok(()),
            Manager::Library(operator) => serde_json::to_vec(&operator.list_disks().await?)?,
            Manager::Commands(lab) => run(lab, &["disk", "list", "--json"]).await?,
        };
        let rows: Vec<DiskRow> = serde_json::from_slice(&listing).context("can't parse the list of disks")?;
        let attachments = rows.into_iter().find(|row| row.name == disk).map(|row| row.attachments);
        for attachment in attachments.unwrap_or_default() {
            if states.contains(&attachment.state.as_str()) {
                self.detach(disk, attachment.token.parse().map_err(anyhow::Error::msg)?).await?;
            }
        }
        Ok(())
    }
}

async fn run(lab: &Lab, arguments: &[&str]) -> Result<Vec<u8>> {
    let mut command = tokio::process::Command::from(lab.command(arguments));
    let output = command.kill_on_drop(true).output().await.context("can't run blockpool")?;
    let error = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "`blockpool {}` failed: {}", arguments.join(" "), error.trim());
    Ok(output.stdout)
}
