//! The operator's commands, as functions. They hold no state: everything is in etcd, on the array, or with the hosts.

mod attachments;
mod bars;
mod disks;
mod folders;
mod hosts;
mod images;
mod names;
mod site;
mod stored;
mod upgrade;

pub use attachments::attach::{AttachMode, AttachOptions, Attached, Handover, Planned};
pub use attachments::starts::Event;
pub use attachments::vms::Parting;
pub use bars::Bars;
pub use disks::adopt::Companions;
pub use disks::create::CloneSource;
pub use disks::discard::Force;
pub use disks::list::{AttachmentRow, AttachmentState, DiskRow, DiskState, ImageRow, Layout, throttle_words};
pub use disks::reopen::Acceptance;
pub use disks::reset::Selection;
pub use disks::snapshots::SnapshotRow;
pub use hosts::certificates::{CertificateRow, check_holder};
pub use hosts::leaving::Trust;
pub use images::formats::Content;
pub use images::import::Declared;
pub use images::index::Indexing;
pub use images::lost_index::mend_index;
pub use images::overlays::Overlays;
pub use images::unpack::{Packing, Sha256};
pub use images::warm::BootInPool;
pub use names::claims::is_lost_name;
pub use names::disk_names::Readers;
pub use names::image_names::NameReuse;
pub use names::limits::parse_size;
pub use site::array::init_array;
pub use site::recover::{Consent, delete_to_make_room, ensure_is_latest, recover};
pub use site::status::{HostRow, HostState, Problem, Severity, Status, Totals};
pub use site::top::{DiskLoad, HostLoad, Load, Rate, Sample, Top};
pub use stored::{
    Checked, FromDisk, FromFolder, Moment, Restore, Source, Tolerance, check_disks, export_disk, restore_disk,
};
pub use upgrade::{HostRelease, LostEtcd, UpgradeStatus, upgrade, upgrade_first_version, upgrade_status};

use anyhow::{Context, Result, anyhow, bail};
use blockpool_array::notices::Notices;
use blockpool_array::{Agent, Array, ArrayConfig};
use blockpool_block::{DiskRecord, Image};
use blockpool_cluster::etcd::{Etcd, EtcdError, Name, Named};
use blockpool_cluster::tls::Credentials;
use blockpool_config::{Config, Managed};
use hosts::contacts::Contacts;
use indicatif::ProgressBar;
use names::claims::Claims;
use std::collections::HashSet;
use std::io::Write;
use std::path::PathBuf;
use std::sync::Mutex;
use std::time::Duration;

/// For a few small files on a busy array.
const ARRAY_ANSWERS_WITHIN: Duration = Duration::from_secs(30);

pub struct Operator {
    etcd: Etcd,
    array: Array,
    /// The array's, if it is made of files.
    folder: Option<PathBuf>,
    notices: Notices,
    contacts: Contacts,
    credentials: Credentials,
    /// Where this is a host of a site whose etcd blockpool runs.
    managed: Option<Managed>,
    /// The fence agent, if this machine has it too.
    agent: Option<Agent>,
    /// N as configured here, for as long as no host has set it in etcd.
    replicas: usize,
    bars: Bars,
    name_reuse: NameReuse,
    /// Read once, however many names a command gives.
    unknown_names: tokio::sync::OnceCell<std::collections::BTreeSet<String>>,
    /// Asked once, however many disks a forgotten host holds.
    heard_through_array: tokio::sync::OnceCell<Vec<blockpool_block::Incarnation>>,
    /// The reasons that drains have given for waiting.
    explained_waits: Mutex<HashSet<String>>,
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

    fn claims(&self) -> Claims<'_> {
        Claims { etcd: &self.etcd, array: &self.array, name_reuse: self.name_reuse }
    }

    async fn disk(&self, name: &str) -> Result<DiskRecord> {
        match self.etcd.name(name).await?.map(|name| name.named) {
            Some(Named::Disk(disk)) => Ok(disk),
            Some(Named::Image(_)) => bail!("{name} is an image, not a disk"),
            Some(Named::Claimed(_)) | None => Err(no_such_disk(name)),
        }
    }

    async fn image(&self, name: &str) -> Result<Image> {
        match self.etcd.name(name).await?.map(|name| name.named) {
            Some(Named::Image(image)) => Ok(image),
            Some(Named::Disk(_)) => bail!("{name} is a disk, not an image; see `blockpool image list`"),
            Some(Named::Claimed(_)) | None => bail!("there is no image named {name:?}; see `blockpool image list`"),
        }
    }

    /// For a command that removes the name.
    async fn existing(&self, name: &str) -> Result<Name> {
        self.etcd.name(name).await?.with_context(|| {
            format!(
                "there is no image or disk named {name:?}; if you are repeating an interrupted command, that has \
                 finished; else see `blockpool image list` and `blockpool disk list`"
            )
        })
    }

    async fn agreed_replicas(&self) -> Result<usize> {
        Ok(self.etcd.replicas().await?.unwrap_or(self.replicas))
    }

    fn byte_bar(&self, verb: &'static str, bytes: u64) -> ProgressBar {
        self.bars.bytes(verb, bytes)
    }

    fn disk_bar(&self, verb: &'static str, disks: usize) -> ProgressBar {
        self.bars.disks(verb, disks)
    }
}

/// Tells the operator of something that a command has done besides what it was asked, or has left undone.
fn notice(text: &str) {
    _ = writeln!(std::io::stdout(), "{text}");
}

async fn on_array<T>(work: impl Future<Output = Result<T, blockpool_array::Error>>) -> Result<T> {
    Ok(tokio::time::timeout(ARRAY_ANSWERS_WITHIN, work).await.ok().context("it doesn't answer")??)
}

fn no_such_disk(name: &str) -> anyhow::Error {
    anyhow!("there is no disk named {name:?}; see `blockpool disk list`")
}

/// A command on many disks does all that it can, and fails with one line.
fn first_failure(results: Vec<Result<()>>) -> Result<()> {
    let mut failures = results.into_iter().filter_map(Result::err);
    let Some(first) = failures.next() else { return Ok(()) };
    match failures.count() {
        0 => Err(first),
        others => bail!("{first:#} (and {others} more failed)"),
    }
}

/// "a, b, c and 7 more".
fn some_of<T: AsRef<str>>(names: &[T]) -> String {
    const SHOWN: usize = 5;
    let shown = names.iter().take(SHOWN).map(T::as_ref).collect::<Vec<_>>().join(", ");
    if names.len() > SHOWN { format!("{shown} and {} more", names.len() - SHOWN) } else { shown }
}
