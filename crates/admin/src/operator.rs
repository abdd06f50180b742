//! What every command starts from: etcd, the array and the hosts.

use crate::hosts::contacts::Contacts;
use crate::names::claims::Claims;
use crate::{Bars, NameReuse};
use anyhow::{Context, Result, anyhow, bail};
use blockpool_array::notices::Notices;
use blockpool_array::{Agent, Array, ArrayConfig};
use blockpool_block::{DiskRecord, Image};
use blockpool_cluster::etcd::{Etcd, EtcdError, Name, Named};
use blockpool_cluster::tls::Credentials;
use blockpool_config::{Config, Managed};
use indicatif::ProgressBar;
use std::collections::HashSet;
use std::path::PathBuf;
use std::sync::Mutex;

pub struct Operator {
    pub(crate) etcd: Etcd,
    pub(crate) array: Array,
    /// The array's, if it is made of files.
    pub(crate) folder: Option<PathBuf>,
    pub(crate) notices: Notices,
    pub(crate) contacts: Contacts,
    pub(crate) credentials: Credentials,
    /// Where this is a host of a site whose etcd blockpool runs.
    pub(crate) managed: Option<Managed>,
    /// The fence agent, if this machine has it too.
    pub(crate) agent: Option<Agent>,
    /// N as configured here, for as long as no host has set it in etcd.
    pub(crate) replicas: usize,
    pub(crate) bars: Bars,
    pub(crate) name_reuse: NameReuse,
    /// Read once, however many names a command gives.
    pub(crate) unknown_names: tokio::sync::OnceCell<std::collections::BTreeSet<String>>,
    /// Asked once, however many disks a forgotten host holds.
    pub(crate) heard_through_array: tokio::sync::OnceCell<Vec<blockpool_block::Incarnation>>,
    /// The reasons that drains have given for waiting.
    pub(crate) explained_waits: Mutex<HashSet<String>>,
}

impl Operator {
    pub async fn connect(config: &Config) -> Result<Operator> {
        let credentials = config.credentials()?;
        let etcd = Etcd::connect_patiently(&config.etcd.urls()?, &credentials).await?;
        Operator::with_etcd(config, etcd, credentials).await
    }

    /// For a machine whose files are not written yet.
    pub async fn with_etcd(config: &Config, etcd: Etcd, credentials: Credentials) -> Result<Operator> {
        let cluster = etcd.cluster().await?.ok_or(EtcdError::Empty)?;
        let array = Array::new(&config.array, Some(cluster));
        let notices = Notices::new(array.clone(), cluster);
        let (visit, revoked) = tokio::try_join!(etcd.latest_visit(), etcd.revoked())?;
        array.expect_visit(visit);
        credentials.gate.revoke(revoked);
        let contacts = Contacts::new(etcd.clone(), credentials.clone());
        let folder = match &config.array {
            ArrayConfig::Files { directory, .. } => Some(directory.clone()),
            _ => None,
        };
        Ok(Operator {
            etcd,
            array,
            folder,
            notices,
            contacts,
            credentials,
            managed: config.etcd.managed.clone(),
            agent: config.array.fence().and_then(|fence| Agent::new(fence).ok()),
            replicas: config.replicas,
            bars: Bars::Hidden,
            name_reuse: NameReuse::Refuse,
            unknown_names: Default::default(),
            heard_through_array: Default::default(),
            explained_waits: Mutex::default(),
        })
    }

    /// Long commands draw a bar on standard error, if that is a terminal.
    pub fn with_progress(self) -> Operator {
        Operator { bars: Bars::Shown, ..self }
    }

    pub fn with_name_reuse(self, name_reuse: NameReuse) -> Operator {
        Operator { name_reuse, ..self }
    }

    pub(crate) fn claims(&self) -> Claims<'_> {
        Claims { etcd: &self.etcd, array: &self.array, name_reuse: self.name_reuse }
    }

    pub(crate) async fn disk(&self, name: &str) -> Result<DiskRecord> {
        match self.etcd.name(name).await?.map(|name| name.named) {
            Some(Named::Disk(disk)) => Ok(disk),
            Some(Named::Image(_)) => bail!("{name} is an image, not a disk"),
            Some(Named::Claimed(_)) | None => Err(no_such_disk(name)),
        }
    }

    pub(crate) async fn image(&self, name: &str) -> Result<Image> {
        match self.etcd.name(name).await?.map(|name| name.named) {
            Some(Named::Image(image)) => Ok(image),
            Some(Named::Disk(_)) => bail!("{name} is a disk, not an image; see `blockpool image list`"),
            Some(Named::Claimed(_)) | None => bail!("there is no image named {name:?}; see `blockpool image list`"),
        }
    }

    /// For a command that removes the name.
    pub(crate) async fn existing(&self, name: &str) -> Result<Name> {
        self.etcd.name(name).await?.with_context(|| {
            format!(
                "there is no image or disk named {name:?}; if you are repeating an interrupted command, that has \
                 finished; else see `blockpool image list` and `blockpool disk list`"
            )
        })
    }

    pub(crate) async fn agreed_replicas(&self) -> Result<usize> {
        Ok(self.etcd.replicas().await?.unwrap_or(self.replicas))
    }

    pub(crate) fn byte_bar(&self, verb: &'static str, bytes: u64) -> ProgressBar {
        self.bars.bytes(verb, bytes)
    }

    pub(crate) fn disk_bar(&self, verb: &'static str, disks: usize) -> ProgressBar {
        self.bars.disks(verb, disks)
    }
}

pub(crate) fn no_such_disk(name: &str) -> anyhow::Error {
    anyhow!("there is no disk named {name:?}; see `blockpool disk list`")
}
