//! Finding an export by its name, also while etcd or the array is down.

use super::access::{self, Access, Transport};
use super::clock;
use super::log_limit::LogLimit;
use super::mailbox::{Event, Mailbox};
use super::opened::{Opened, Opening};
use super::waiting_room::{Asker, Seat, WaitingRoom};
use blockpool_block::{Attachment, DiskId, DiskRecord, HostId, Image, Volume, VolumeName};
use blockpool_cluster::etcd::{Etcd, EtcdError, Named};
use blockpool_cluster::pins::{Pin, pinned_disk};
use blockpool_disk::{Command, CommandError, Head, Outcome, Tenure};
use blockpool_host::Export;
use blockpool_nbd::{DirtyBitmap, ExportInfo, Exports};
use blockpool_store::{Description, Snapshot};
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::Duration;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout};

/// Outlasts an election in etcd. One follows the death of a host that led it, just when that host's VMs are started
/// elsewhere, and QEMU doesn't start if its first connection is refused.
const WAIT_FOR_NEWS: Duration = Duration::from_secs(30);
/// A disk that takes longer to describe itself may be waiting. Its writer is let in, and waits with its first request.
const DESCRIBE_WITHIN: Duration = Duration::from_millis(500);
/// While etcd is silent, each reader's handshake takes this much longer.
const WITNESS_WITHIN: Duration = Duration::from_secs(1);
pub const RETRY_PAUSE: Duration = Duration::from_millis(200);
/// A seated reader may wait for hours, and each of its tries costs etcd two requests.
const SEATED_RETRY_PAUSE: Duration = Duration::from_secs(1);
const LOOK_FOR_END_EVERY: Duration = Duration::from_secs(1);
const NAMES_AT_ONCE: usize = 32;
/// Each request to etcd takes buffers, and stands in the way of those that disks wait for.
const LISTINGS_AT_ONCE: usize = 8;

#[derive(Clone)]
pub struct Catalog {
    etcd: Etcd,
    mailbox: Mailbox,
    state: Arc<Mutex<State>>,
    listings: Arc<Semaphore>,
    waiting_room: WaitingRoom,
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
    /// The last reading of each name that has been opened or attached here.
    seen: BTreeMap<String, Reading>,
    opening: BTreeMap<String, Weak<()>>,
    refusals: LogLimit,
}

#[derive(Clone)]
enum Reading {
    Image(Image),
    /// With a head that etcd has had. An old one is safe, since the host checks a token at each request (A4).
    Disk(DiskRecord, Option<Box<Head>>),
}

/// A disk's answer to a look-up, if it has given one.
type Answer = Option<Result<Outcome, CommandError>>;

enum Refusal {
    Final(String),
    /// For lack of an answer from etcd or the array.
    ForNow(String),
    /// The disk exists, but can't tell a reader its size yet.
    NoSize(String),
}

impl Catalog {
    pub fn new(etcd: Etcd, mailbox: Mailbox, host: HostId, is_on_files: bool) -> Catalog {
        let listings = Arc::new(Semaphore::new(LISTINGS_AT_ONCE));
        Catalog {
            etcd,
            mailbox,
            state: Arc::default(),
            listings,
            waiting_room: WaitingRoom::new(),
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
        state.opening.retain(|_, opening| opening.strong_count() > 0);
        state.opening.iter().map(|(name, opening)| (name.clone(), opening.strong_count())).collect()
    }

    /// Ends once the disk has been deleted or released.
    pub async fn until_ended(self, disk: DiskId) {
        loop {
            sleep(LOOK_FOR_END_EVERY).await;
            if matches!(self.etcd.witness(disk).await, Ok(Some(it)) if it.head.tenure == Tenure::Deleted) {
                return;
            }
        }
    }

    /// For a reader that this host already lists. A command that has not seen it may be about to end the disk, and a
    /// new head makes that rename fail (R35). Without etcd the reader is let in all the same.
    pub async fn forestall_end(&self, disk: DiskId, name: &str) -> Result<(), String> {
        let forestall = async {
            while let Ok(Ok(Some(witness))) = timeout(WITNESS_WITHIN, self.etcd.witness(disk)).await {
                if witness.head.tenure == Tenure::Deleted {
                    return Err(unknown(name));
                } else if witness.may_end.is_none() {
                    break;
                }
                let renewal = Command::Switch { switches: witness.head.switches, seen: witness.head.epoch.number };
                match self.mailbox.command(disk, renewal).await {
                    Some(Ok(_)) => break,
                    Some(Err(CommandError::Deleted)) => return Err(unknown(name)),
                    _ => sleep(RETRY_PAUSE).await,
                }
            }
            Ok(())
        };
        let doubt = || Err(format!("a command may be about to delete disk {name}; try again"));
        timeout(WAIT_FOR_NEWS, forestall).await.unwrap_or_else(|_| doubt())
    }

    pub fn expect(&self, record: DiskRecord) {
        self.remember_disk(record.clone(), None);
        self.check_record(record);
    }

    /// In the background. An interrupted resize, revert or reset leaves the record's size old, and writers' guesses go by that.
    fn check_record(&self, record: DiskRecord) {
        let catalog = self.clone();
        tokio::spawn(timeout(WAIT_FOR_NEWS, async move {
            if catalog.with_true_size(&record).await.is_some_and(|true_one| true_one != record) {
                while !catalog.try_to_mend_size(record.id, &record.name).await.unwrap_or(false) {
                    sleep(RETRY_PAUSE).await;
                }
            }
        }));
    }

    /// The disk is looked at after its record is read, so no command's later size is overwritten (D15).
    pub async fn try_to_mend_size(&self, id: DiskId, name: &str) -> Result<bool, EtcdError> {
        let Some(stored) = self.etcd.name(name).await? else { return Ok(true) };
        let record = match &stored.named {
            Named::Disk(record) if record.id == id => record,
            _ => return Ok(true),
        };
        let Some(mended) = self.with_true_size(record).await else { return Ok(false) };
        Ok(mended == *record || self.etcd.replace_disk(&stored, mended, None).await?)
    }

    async fn with_true_size(&self, record: &DiskRecord) -> Option<DiskRecord> {
        let Outcome::Found(_, description) = self.mailbox.command(record.id, Command::LookUp).await?.ok()? else {
            return None;
        };
        let home_bytes = description.home.map(|home| home.volume.size_bytes);
        Some(record.clone().with_sizes(description.size_bytes, home_bytes)).inspect(|it| self.note_size(it))
    }

    /// For the guesses that this host makes while etcd is down.
    fn note_size(&self, record: &DiskRecord) {
        if let Some(Reading::Disk(known, _)) = self.state().seen.get_mut(&*record.name)
            && known.id == record.id
        {
            *known = record.clone();
        }
    }

    /// Gives the newest head that is known of the disk.
    fn remember_disk(&self, record: DiskRecord, head: Option<Head>) -> Option<Head> {
        let (seen, name) = (&mut self.state().seen, record.name.to_string());
        let kept = match seen.remove(&name) {
            Some(Reading::Disk(known, head)) if known.id == record.id => head.map(|head| *head),
            _ => None,
        };
        let newest = newest([kept, head]);
        seen.insert(name, Reading::Disk(record, newest.clone().map(Box::new)));
        newest
    }

    fn begin_opening(&self, name: &str) -> Opening {
        let all = &mut self.state().opening;
        all.retain(|_, opening| opening.strong_count() > 0);
        let opening = all.get(name).and_then(Weak::upgrade).unwrap_or_default();
        all.insert(name.into(), Arc::downgrade(&opening));
        opening
    }

    /// With an asker, the reader of a disk that can't give its size waits for as long as it stays connected.
    pub async fn open_for(&self, asked: &str, asker: Option<Asker<'_>>) -> Result<(ExportInfo, Opened), String> {
        let name = asked.split_once(['@', '/']).map_or(asked, |(name, _)| name);
        let (_opening, deadline) = (self.begin_opening(name), Instant::now() + WAIT_FOR_NEWS);
        loop {
            // Without the boxes, every handshake would have room for a lookup from its first byte on (R30).
            let why = match Box::pin(self.try_to_open(name, asked)).await {
                Ok(opened) => return Ok(opened),
                Err(Refusal::Final(why)) => return Err(why),
                Err(Refusal::ForNow(why)) => why,
                Err(Refusal::NoSize(why)) => match asker.and_then(|asker| self.waiting_room.seat(asker)) {
                    Some(seat) => return Box::pin(self.open_seated(name, asked, seat)).await.unwrap_or(Err(why)),
                    None => why,
                },
            };
            if Instant::now() >= deadline {
                return Err(why);
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    /// None if the reader hangs up.
    async fn open_seated(
        &self,
        name: &str,
        asked: &str,
        seat: Seat<'_>,
    ) -> Option<Result<(ExportInfo, Opened), String>> {
        let began = Instant::now();
        let tries = async {
            loop {
                sleep(if began.elapsed() < WAIT_FOR_NEWS { RETRY_PAUSE } else { SEATED_RETRY_PAUSE }).await;
                match self.try_to_open(name, asked).await {
                    Ok(opened) => return Ok(opened),
                    Err(Refusal::Final(why)) => return Err(why),
                    Err(Refusal::ForNow(_) | Refusal::NoSize(_)) => {}
                }
            }
        };
        tokio::select! {
            result = tries => Some(result),
            () = seat.until_hang_up() => None,
        }
    }

    async fn try_to_open(&self, name: &str, asked: &str) -> Result<(ExportInfo, Opened), Refusal> {
        let is_writer = asked[name.len()..].starts_with('@');
        match self.etcd.name(name).await.map(|found| found.map(|it| it.named)) {
            Ok(Some(Named::Image(image))) => {
                self.state().seen.insert(name.into(), Reading::Image(image.clone()));
                self.open_image(image, asked).map_err(Refusal::Final)
            }
            Ok(Some(Named::Disk(record))) if is_writer => self.find_for_writer(record, asked, None).await,
            Ok(Some(Named::Disk(record))) => self.find_for_reader(record, asked).await,
            Err(error) if error.is_transient() => {
                let earlier = self.state().seen.get(name).cloned();
                match earlier {
                    Some(Reading::Disk(record, _)) if is_writer => {
                        self.find_for_writer(record, asked, Some(error)).await
                    }
                    Some(Reading::Disk(record, head)) => {
                        // Only a look-up shows the snapshots.
                        let question = if snapshot_in(asked).is_some() { Command::LookUp } else { Command::Guess };
                        let answer = self.ask_with(record.id, head, question).await;
                        self.open_as_answered(record, asked, answer, "etcd")
                    }
                    Some(Reading::Image(image)) => self.open_image(image, asked).map_err(|_| error.into()),
                    None => Err(error.into()),
                }
            }
            refusal => {
                self.state().seen.remove(name);
                Err(Refusal::Final(refusal.err().map_or_else(|| unknown(name), |error| error.to_string())))
            }
        }
    }

    /// A reader is told only a size that the disk itself has given, since it may copy that much and no more (D16).
    async fn find_for_reader(&self, record: DiskRecord, asked: &str) -> Result<(ExportInfo, Opened), Refusal> {
        let mut answer =
            timeout(DESCRIBE_WITHIN, self.mailbox.command(record.id, Command::LookUp)).await.ok().flatten();
        if !is_final(&answer) {
            let witnessed = self.etcd.witness(record.id).await.ok().flatten().map(|it| it.head);
            let head = self.remember_disk(record.clone(), witnessed);
            answer = self.ask_with(record.id, head.map(Box::new), Command::LookUp).await;
        }
        match self.open_as_answered(record, asked, answer, "its owner or the array") {
            Err(Refusal::ForNow(why)) if snapshot_in(asked).is_none() => Err(Refusal::NoSize(why)),
            result => result,
        }
    }

    /// With a head that etcd has had, the host can ask the disk's owner, and needs no answer from the array.
    async fn ask_with(&self, disk: DiskId, head: Option<Box<Head>>, question: Command) -> Answer {
        if let Some(head) = head {
            self.mailbox.command(disk, Command::Learn(head)).await;
        }
        timeout(WAIT_FOR_NEWS, self.mailbox.command(disk, question)).await.ok().flatten()
    }

    /// Asks the disk itself, which costs no op where it has been attached. Failing that, goes by the newest head that
    /// this host or etcd has. `no_etcd` is why etcd has just failed, if it has.
    async fn find_for_writer(
        &self,
        record: DiskRecord,
        asked: &str,
        no_etcd: Option<EtcdError>,
    ) -> Result<(ExportInfo, Opened), Refusal> {
        let mut look_up = std::pin::pin!(self.mailbox.command(record.id, Command::LookUp));
        let mut answer = timeout(DESCRIBE_WITHIN, &mut look_up).await.ok();
        let silent = if no_etcd.is_some() { "etcd" } else { "the array" };
        if !answer.as_ref().is_some_and(is_final) {
            let witnessed = match no_etcd {
                None => self.etcd.witness(record.id).await.map(|entry| entry.map(|it| it.head)),
                Some(error) => Err(error),
            };
            let known = self.mailbox.ask(|asker| Event::KnownHead(record.id, asker)).await.flatten();
            let head = self.remember_disk(record.clone(), newest([known, witnessed.as_ref().ok().cloned().flatten()]));
            match (head.map(|head| self.open_disk(&record, head, asked)), witnessed) {
                (Some(Ok((info, mut opened))), _) => {
                    *opened.guessed_size().expect("it is a disk") = Some(info.size_bytes..=info.size_bytes);
                    return Ok((info, opened));
                }
                // The client may know of an attachment that this host has missed.
                (_, Err(error)) => return Err(error.into()),
                (Some(Err(why)), Ok(_)) => return Err(Refusal::Final(why)),
                (None, Ok(_)) => {}
            }
        }
        if answer.is_none() {
            answer = timeout(WAIT_FOR_NEWS, look_up).await.ok();
        }
        self.open_as_answered(record, asked, answer.flatten(), silent)
    }

    /// `silent` is what to blame if there is no answer.
    fn open_as_answered(
        &self,
        record: DiskRecord,
        asked: &str,
        answer: Answer,
        silent: &str,
    ) -> Result<(ExportInfo, Opened), Refusal> {
        match answer {
            Some(Ok(Outcome::Found(head, description))) => {
                if let Some(snapshot) = snapshot_in(asked) {
                    return self.open_snapshot(&record, head, description, snapshot).map_err(Refusal::Final);
                }
                if description.size_bytes != record.size_bytes {
                    self.check_record(record.clone());
                }
                let record = as_described(record, description);
                self.remember_disk(record.clone(), Some(head.clone()));
                let present = Pin::of(record.id, &head);
                self.open_present(&record, head, asked, present)
            }
            Some(Ok(Outcome::Guessed { known, content_since, version, description })) => {
                let present = Pin { disk: record.id, content_since, version };
                let record = as_described(record, description);
                let (info, mut opened) = self.open_present(&record, known, asked, present)?;
                if let Export::Disk(export) = &mut opened.export {
                    export.guessed_size = Some(info.size_bytes..=info.size_bytes);
                    export.guessed_content = Some(content_since);
                }
                Ok((info, opened))
            }
            Some(Err(CommandError::Deleted)) => Err(Refusal::Final(unknown(&record.name))),
            Some(Err(error)) => Err(Refusal::ForNow(format!("disk {} waits: {error}", record.name))),
            _ => Err(Refusal::ForNow(format!("disk {} waits: {silent} doesn't answer", record.name))),
        }
    }

    fn open_present(
        &self,
        record: &DiskRecord,
        head: Head,
        asked: &str,
        present: Pin,
    ) -> Result<(ExportInfo, Opened), Refusal> {
        let (info, mut opened) = self.open_disk(record, head, self.unpin(asked, present)?).map_err(Refusal::Final)?;
        if let Export::Disk(export) = &mut opened.export {
            export.pinned_version = pinned_disk(asked).map(|_| present.version);
        }
        Ok((info, opened))
    }

    /// Takes the pin off `DISK/@PIN`, if it is the present one. Any other name stays as it is.
    fn unpin<'a>(&self, asked: &'a str, present: Pin) -> Result<&'a str, Refusal> {
        let Some(disk) = pinned_disk(asked) else { return Ok(asked) };
        if asked == present.export(disk) {
            return Ok(disk);
        }
        let why = format!(
            "{asked:?} is gone, since disk {disk} has other content or has had another writer; `blockpool disk uri {disk}` \
             gives its present name, and `blockpool libvirt pin VM` puts that into a VM's definition"
        );
        Err(Refusal::Final(self.log_refusal(disk, why)))
    }

    fn open_image(&self, image: Image, asked: &str) -> Result<(ExportInfo, Opened), String> {
        let name = image.volume.name.clone();
        self.check_index(&name, &image)?;
        if asked != &*name && asked != image.pinned_name() {
            return Err(self.log_refusal(&name, format!("{asked:?} is gone, and an image has its name")));
        }
        let info = ExportInfo { size_bytes: image.volume.size_bytes, read_only: true, multi_conn: true };
        let volumes = vec![image.volume.clone()];
        Ok((info, self.for_reading(name, Export::Image(image), volumes)))
    }

    fn open_snapshot(
        &self,
        DiskRecord { id, name, .. }: &DiskRecord,
        head: Head,
        description: Description,
        asked: &str,
    ) -> Result<(ExportInfo, Opened), String> {
        let unknown = || format!("disk {name} has no snapshot {asked:?}; see `blockpool disk snapshots {name}`");
        let &Snapshot { position, size_bytes, ref origin, .. } =
            description.snapshot(asked).filter(|it| !it.is_kept()).ok_or_else(unknown)?;
        origin.iter().try_for_each(|image| self.check_index(name, image))?;
        let export = blockpool_disk::Export {
            disk: *id,
            head,
            token: None,
            snapshot: Some(position),
            guessed_size: None,
            is_outdated: false,
            guessed_content: None,
            pinned_version: None,
        };
        let volumes = origin.iter().map(|image| image.volume.clone()).collect();
        let opened = self.for_reading(name.clone(), Export::Disk(Box::new(export)), volumes);
        let info = ExportInfo { size_bytes, read_only: true, multi_conn: true };
        Ok((info, Opened { snapshots: description.snapshots, ..opened }))
    }

    fn open_disk(&self, record: &DiskRecord, head: Head, asked: &str) -> Result<(ExportInfo, Opened), String> {
        let name = record.name.clone();
        if head.tenure == Tenure::Deleted {
            return Err(unknown(&name));
        }
        record.origin.iter().try_for_each(|image| self.check_index(&name, image))?;
        let resolve = |(_, suffix)| access::resolve(suffix, &head.attachments, self.host, self.via);
        let attachment = asked.split_once('@').map(resolve).transpose().map_err(|denial| {
            let advice = format!("start a VM with `blockpool disk attach {name}`");
            self.log_refusal(&name, format!("{asked:?} is refused: disk {name} {denial}; {advice}"))
        })?;
        let token = attachment.map(|Attachment { token, .. }| token);
        let multi_conn = attachment.is_none_or(|attachment| attachment.multi_conn);
        let info = ExportInfo { size_bytes: record.size_bytes, read_only: token.is_none(), multi_conn };
        let access = token.map_or(Access::ReadOnly, |token| Access::of(token, &head.attachments));
        let volumes = record.origin.iter().map(|image| &image.volume).chain(&record.home).cloned().collect();
        let export = Export::Disk(Box::new(blockpool_disk::Export {
            disk: record.id,
            head,
            token,
            snapshot: None,
            guessed_size: None,
            is_outdated: false,
            guessed_content: None,
            pinned_version: None,
        }));
        Ok((info, Opened { access, ..self.for_reading(name, export, volumes) }))
    }

    fn for_reading(&self, name: VolumeName, export: Export, volumes: Vec<Volume>) -> Opened {
        let (access, via, _opening) = (Access::ReadOnly, self.via, self.begin_opening(&name));
        Opened {
            name,
            export,
            volumes,
            snapshots: Vec::new(),
            access,
            via,
            home_lock: None,
            visit: None,
            asked_at: crate::clock::now(),
            tap: Default::default(),
            _opening,
        }
    }

    fn check_index(&self, name: &str, Image { volume, index, .. }: &Image) -> Result<(), String> {
        if index.is_some() || !self.is_on_files {
            return Ok(());
        }
        let advice = format!("make sure of its content, and run `blockpool image index {volume}`");
        Err(self.log_refusal(name, format!("image {volume} has no index; {advice}")))
    }

    /// QEMU keeps the reason to itself while it tries to reconnect, and its guest hangs.
    pub fn log_refusal(&self, name: &str, why: String) -> String {
        if self.state().refusals.is_due(clock::now(), name) {
            tracing::warn!("refusing a client: {why}");
        }
        why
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

    const HAS_BLOCK_STATUS: bool = true;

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

    async fn dirty_bitmaps(&mut self, asked: &str) -> Result<Vec<DirtyBitmap>, String> {
        let snapshots = if snapshot_in(asked).is_some() { self.open(asked).await?.1.snapshots } else { Vec::new() };
        Ok(snapshots
            .into_iter()
            .filter(|it| !it.is_kept())
            .map(|it| DirtyBitmap { alias: it.pinned_name(), name: it.name })
            .collect())
    }

    async fn open(&mut self, asked: &str) -> Result<(ExportInfo, Opened), String> {
        self.open_for(asked, None).await
    }
}

impl From<EtcdError> for Refusal {
    fn from(error: EtcdError) -> Refusal {
        match error {
            EtcdError::Unreachable(_) | EtcdError::Full => Refusal::ForNow(error.to_string()),
            _ => Refusal::Final(error.to_string()),
        }
    }
}

fn is_final(answer: &Answer) -> bool {
    matches!(answer, Some(Ok(_) | Err(CommandError::Deleted)))
}

/// The part after the slash in `DISK/SNAPSHOT`.
fn snapshot_in(export: &str) -> Option<&str> {
    let (disk, snapshot) = export.split_once('/')?;
    (!disk.contains('@') && pinned_disk(export).is_none()).then_some(snapshot)
}

fn as_described(record: DiskRecord, Description { size_bytes, origin, home, .. }: Description) -> DiskRecord {
    DiskRecord { size_bytes, origin, home: home.map(|it| it.volume), ..record }
}

fn newest(heads: [Option<Head>; 2]) -> Option<Head> {
    heads.into_iter().flatten().max_by_key(|head| head.epoch.number)
}

fn unknown(name: &str) -> String {
    format!("there is no image or disk named {name:?}; `blockpool disk list` shows the disks")
}
