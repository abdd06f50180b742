//! This host, as its configuration describes it.

use super::domain::{Access, Domain, Layer, Source};
use super::ledger::Ledger;
use crate::commands::{AttachMode, AttachOptions, Operator};
use anyhow::{Context, Result, bail, ensure};
use blockpool_block::Token;
use blockpool_config::Config;
use std::path::{Path, PathBuf};

pub struct Site {
    pub config_path: PathBuf,
    pub socket: PathBuf,
    pub ledger: Ledger,
    config: Config,
    host: String,
}

/// A disk that a VM opens as `DISK@NAME`.
pub struct Wanted {
    pub disk: String,
    pub name: String,
    pub layer: Layer,
}

impl Site {
    pub fn load(config_path: &Path) -> Result<Site> {
        let config_path = std::path::absolute(config_path)?;
        let config = Config::load(&config_path)?;
        let host = config.host.clone().context("the configuration has no [host] section; run this on a hypervisor")?;
        let ledger = Ledger::beside(&host.nbd_socket);
        Ok(Site { config_path, ledger, socket: host.nbd_socket, config, host: host.name })
    }

    pub async fn operator(&self) -> Result<Operator> {
        Operator::connect(&self.config).await
    }

    pub async fn attach(&self, operator: &Operator, disk: &str, name: &str, mode: AttachMode) -> Result<Token> {
        let options = AttachOptions { name: Some(name.to_owned()), mode, ..self.attach_options() };
        Ok(operator.attach(disk, options).await?.token)
    }

    pub fn attach_options(&self) -> AttachOptions {
        AttachOptions { host: self.host.clone(), ..AttachOptions::default() }
    }

    /// Fails for XML with which QEMU could not work.
    pub fn wanted_by(&self, domain: &Domain) -> Result<Vec<Wanted>> {
        let mut wanted: Vec<Wanted> = Vec::new();
        for Source { disk, access, layer, .. } in domain.sources.iter().filter(|it| self.listens_at(&it.socket)) {
            match access {
                Access::Plain if *layer == Layer::ReadOnly => {}
                Access::Plain => bail!(
                    "the export {disk} is read-only; replace its <disk> with what `blockpool libvirt xml {disk}` prints, \
                     or add <readonly/>"
                ),
                Access::Named(name) => {
                    ensure!(wanted.iter().all(|it| it.disk != *disk), "the VM has disk {disk} twice; remove one");
                    wanted.push(Wanted { disk: disk.clone(), name: name.clone(), layer: *layer });
                }
            }
        }
        Ok(wanted)
    }

    /// Also by another path, such as one through /var/run, and while the daemon is stopped.
    fn listens_at(&self, socket: &Path) -> bool {
        let resolved = |path: &Path| Some(path.parent()?.canonicalize().ok()?.join(path.file_name()?));
        socket == self.socket || resolved(socket).is_some_and(|socket| Some(socket) == resolved(&self.socket))
    }
}
