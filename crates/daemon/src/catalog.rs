//! Finding an export by its name, also while etcd is down.

use super::access::{self, Access, Transport};
use super::clock;
use super::log_limit::LogLimit;
use blockpool_block::{Attachment, HostId, Image};
use blockpool_cluster::etcd::{Etcd, EtcdError};
use blockpool_host::Export;
use blockpool_nbd::{ExportInfo, Exports};
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

/// Outlasts an election in etcd. One follows the death of a host that led it, just when that host's VMs are started
/// elsewhere, and QEMU doesn't start if its first connection is refused.
const WAIT_FOR_ETCD: Duration = Duration::from_secs(30);
const RETRY_PAUSE: Duration = Duration::from_millis(200);
const NAMES_AT_ONCE: usize = 32;
/// Each request to etcd takes buffers, and stands in the way of those that disks wait for.
const LISTINGS_AT_ONCE: usize = 8;

#[derive(Clone)]
pub struct Catalog {
    etcd: Etcd,
    state: Arc<Mutex<State>>,
    listings: Arc<Semaphore>,
    /// Each handshake has a clone, and waits for a silent etcd only once in a listing.
    is_listing_without_etcd: bool,
    host: HostId,
    /// Anything may write to an image on such an array, and only its digest shows that (R13).
    is_on_files: bool,
    /// How the client that this copy serves has connected.
    pub via: Transport,
}

#[derive(Default)]
struct State {
    /// The newest reading of each export that has been opened or attached here. An old one is safe, since the host
    /// checks a token at each write (A4).
    seen: BTreeMap<String, Export>,
    opening: BTreeMap<String, usize>,
    refusals: LogLimit,
}

pub struct Opened {
    pub export: Export,
    pub access: Access,
    pub via: Transport,
    _opening: Opening,
}

/// Counts a client from before its lookup until the driver counts it, so that an image's removal can't miss it.
struct Opening {
    catalog: Catalog,
    name: String,
}

impl Catalog {
    pub fn new(etcd: Etcd, host: HostId, is_on_files: bool) -> Catalog {
        let listings = Arc::new(Semaphore::new(LISTINGS_AT_ONCE));
        Catalog {
            etcd,
            state: Arc::default(),
            listings,
            is_listing_without_etcd: false,
            host,
            is_on_files,
            via: Transport::Tcp,
        }
    }

    /// Clients in their handshakes, by export. In the same instant it forgets an export that is being deleted: an old
    /// reading of an image would show whatever volume has its name next.
    pub fn opening(&self, withdrawn: &[String]) -> BTreeMap<String, usize> {
        let mut state = self.state();
        withdrawn.iter().for_each(|name| drop(state.seen.remove(name)));
        state.opening.clone()
    }

    /// Keeps this reading unless it has a later one of the disk. Gives the one that it keeps.
    pub fn remember(&self, export: Export) -> Export {
        let name = match &export {
            Export::Image(image) => image.volume.name.to_string(),
            Export::Disk(disk) => disk.record.volume.name.to_string(),
        };
        let seen = &mut self.state().seen;
        let newest = match (seen.remove(&name), export) {
            (Some(Export::Disk(known)), Export::Disk(disk)) if known.revision > disk.revision => Export::Disk(known),
            (_, export) => export,
        };
        seen.entry(name).or_insert(newest).clone()
    }

    async fn find(&self, name: &str, asked: &str) -> Result<Export, String> {
        match self.look_up(name, asked).await {
            Ok(Some(export)) => Ok(self.remember(export)),
            Err(error) if error.is_transient() => self.earlier_reading(name, asked).ok_or(error.to_string()),
            refusal => {
                self.state().seen.remove(name);
                let unknown =
                    || format!("there is no image or disk named {name:?}; `blockpool disk list` shows the disks");
                Err(refusal.err().map_or_else(unknown, |error| error.to_string()))
            }
        }
    }

    /// A client that asks for something which that reading lacks may know better.
    fn earlier_reading(&self, name: &str, asked: &str) -> Option<Export> {
        self.state().seen.get(name).filter(|export| self.attachment_for(export, asked).is_ok()).cloned()
    }

    /// None if the name is one for reading.
    fn attachment_for(&self, export: &Export, asked: &str) -> Result<Option<Attachment>, String> {
        match (export, asked.split_once('@')) {
            (_, None) => Ok(None),
            (Export::Image(image), _) if image.pinned_name() == asked => Ok(None),
            (Export::Image(_), _) => Err(format!("{asked:?} is gone, and an image has its name")),
            (Export::Disk(disk), Some((name, suffix))) => {
                let found = access::resolve(suffix, &disk.record.attachments, self.host, self.via);
                found.map(Some).map_err(|denial| {
                    format!(
                        "{asked:?} is refused: disk {name} {denial}; start a VM with `blockpool disk attach {name}`"
                    )
                })
            }
        }
    }

    /// Waits for etcd only if this host has no earlier reading of the export to fall back on.
    async fn look_up(&self, name: &str, asked: &str) -> Result<Option<Export>, EtcdError> {
        let deadline = Instant::now() + WAIT_FOR_ETCD;
        loop {
            let found = self.etcd.lookup(name).await;
            let is_unanswered = matches!(found, Err(EtcdError::Unreachable(_)));
            if !is_unanswered || self.earlier_reading(name, asked).is_some() || Instant::now() >= deadline {
                return found;
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    /// QEMU keeps the reason to itself while it tries to reconnect, and its guest hangs.
    fn log_refusal(&self, name: &str, why: &str) {
        if self.state().refusals.is_due(clock::now(), name) {
            tracing::warn!("refusing a client: {why}");
        }
    }

    fn seen_after(&self, last: &str) -> Vec<String> {
        self.state().seen.keys().filter(|name| name.as_str() > last).take(NAMES_AT_ONCE).cloned().collect()
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics under this lock")
    }
}

impl Exports for Catalog {
    type Export = Opened;

    async fn list(&mut self) -> Result<Vec<String>, String> {
        self.is_listing_without_etcd = false;
        self.list_after("").await
    }

    /// In parts, since hundreds of callers may ask at once and never read the answer (R30).
    async fn list_after(&mut self, last: &str) -> Result<Vec<String>, String> {
        if self.is_listing_without_etcd {
            return Ok(self.seen_after(last));
        }
        let _turn = self.listings.acquire().await;
        match self.etcd.export_names_after(last).await {
            Err(error) if error.is_transient() => {
                self.is_listing_without_etcd = true;
                Ok(self.seen_after(last))
            }
            names => names.map_err(|error| error.to_string()),
        }
    }

    async fn open(&mut self, asked: &str) -> Result<(ExportInfo, Opened), String> {
        let name = asked.split_once('@').map_or(asked, |(name, _)| name);
        *self.state().opening.entry(name.into()).or_default() += 1;
        let opening = Opening { catalog: self.clone(), name: name.into() };
        let export = self.find(name, asked).await?;
        let image = match &export {
            Export::Image(image) => Some(image),
            Export::Disk(disk) => disk.record.origin.as_ref().map(|origin| &origin.image),
        };
        if let Some(Image { volume, index: None, .. }) = image.filter(|_| self.is_on_files) {
            tracing::warn!(export = name, image = %volume, "refusing a client, since the image has no index");
            return Err(format!(
                "image {volume} has no index; make sure of its content, and run `blockpool image index {volume}`"
            ));
        }
        let attachment = self.attachment_for(&export, asked).inspect_err(|why| self.log_refusal(name, why))?;
        let (size_bytes, access) = match (&export, attachment) {
            (Export::Image(image), _) => (image.volume.size_bytes, Access::ReadOnly),
            (Export::Disk(disk), None) => (disk.record.volume.size_bytes, Access::ReadOnly),
            (Export::Disk(disk), Some(Attachment { token, .. })) => {
                (disk.record.volume.size_bytes, Access::of(token, &disk.record.attachments))
            }
        };
        let multi_conn = attachment.is_none_or(|attachment| attachment.multi_conn);
        let info = ExportInfo { size_bytes, read_only: attachment.is_none(), multi_conn };
        Ok((info, Opened { export, access, via: self.via, _opening: opening }))
    }
}

impl Drop for Opening {
    fn drop(&mut self) {
        let opening = &mut self.catalog.state().opening;
        if let Some(count) = opening.remove(&self.name).filter(|count| *count > 1) {
            opening.insert(std::mem::take(&mut self.name), count - 1);
        }
    }
}
