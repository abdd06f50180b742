//! This host, as its configuration describes it.

use super::ledger::Ledger;
use anyhow::{Context, Result};
use blockpool_admin::{AttachOptions, Operator};
use blockpool_block::Token;
use blockpool_cluster::etcd::Etcd;
use blockpool_cluster::links::HostClient;
use blockpool_config::Config;
use blockpool_daemon::disk_open_here;
use blockpool_disk::Command;
use std::path::{Path, PathBuf};

pub struct Site {
    pub manager: Manager,
    pub config_path: PathBuf,
    pub socket: PathBuf,
    pub ledger: Ledger,
    pub host: String,
    config: Option<Config>,
}

#[derive(Clone, Copy)]
pub enum Manager {
    Libvirt,
    Proxmox,
}

impl Manager {
    /// Its subcommand, and the ending of its ledger's folder.
    pub fn word(self) -> &'static str {
        match self {
            Manager::Libvirt => "libvirt",
            Manager::Proxmox => "proxmox",
        }
    }
}

impl Site {
    pub fn load(config_path: &Path, manager: Manager) -> Result<Site> {
        let config_path = std::path::absolute(config_path)?;
        let config = Config::load(&config_path)?;
        let host = config.host.clone().context("the configuration has no [host] section; run this on a hypervisor")?;
        let ledger = Ledger::beside(&host.nbd_socket, manager.word());
        Ok(Site { manager, config_path, ledger, socket: host.nbd_socket, config: Some(config), host: host.name })
    }

    /// For a host whose configuration can't be read. It can only note the steps that are owed.
    pub fn at(socket: &Path, config_path: &Path, manager: Manager) -> Result<Site> {
        let (config_path, ledger) = (std::path::absolute(config_path)?, Ledger::beside(socket, manager.word()));
        Ok(Site { manager, config_path, ledger, socket: socket.into(), config: None, host: String::new() })
    }

    pub async fn operator(&self) -> Result<Operator> {
        Operator::connect(self.config()?).await
    }

    /// Unlike an operator, this doesn't need the array.
    pub async fn etcd(&self) -> Result<Etcd> {
        let config = self.config()?;
        Ok(Etcd::connect(&config.etcd.urls()?, &config.credentials()?).await?)
    }

    /// Asks only this host's daemon, so it works whenever the guest's own writes would (A2).
    pub async fn use_save_up(&self, token: Token) -> Result<()> {
        let (config, disk) = (self.config()?, disk_open_here(&self.socket, token).context("no client has the token")?);
        let address = config.host.as_ref().context("the configuration has no [host] section")?.advertised();
        HostClient::connect(address, &config.credentials()?).await?.command(disk, Command::UseSaveUp(token)).await??;
        Ok(())
    }

    fn config(&self) -> Result<&Config> {
        self.config.as_ref().context("the configuration can't be read")
    }

    pub fn attach_options(&self) -> AttachOptions {
        AttachOptions { host: self.host.clone(), ..AttachOptions::default() }
    }
}
