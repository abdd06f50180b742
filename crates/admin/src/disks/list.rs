//! The lists of disks and images, and how a disk's state is told from its head and its holders.

use crate::Operator;
use crate::disks::heads::Glance;
use crate::disks::waits::{Wait, patience, stops_disk};
use crate::hosts::contacts::{SURVEY_TIMEOUT, Scope, Survey};
use crate::hosts::copies::Reports;
use anyhow::Result;
use blockpool_block::{Attachment, DiskRecord, Image, Incarnation, SessionId, Set, Token};
use blockpool_cluster::etcd::Named;
use blockpool_disk::{Head, Role, Throttled, Trouble};
use futures::future::{join_all, try_join_all};
use serde::Serialize;
use std::collections::{BTreeSet, HashMap};
use std::time::{Duration, Instant};
use tokio::time::timeout;

pub(crate) const BOOT_WITHIN: Duration = Duration::from_secs(5);
/// The entries of more disks are read with all others, which costs etcd less for each.
const READ_ONE_BY_ONE: usize = 1000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum DiskState {
    /// It is closed: the array has the whole disk, which outlives every host.
    Clean,
    /// It is open, or has a VM that will open it with its next request. Its log may be empty, or in a rescue file.
    Dirty,
    /// A host is taking it over, or is about to. Or its holders are gone, and the array is slow to tell of their rescue.
    Recovering,
    /// It takes no writes until the cause of its trouble has ended.
    Waiting,
}

impl DiskState {
    pub fn word(self) -> &'static str {
        match self {
            DiskState::Clean => "clean",
            DiskState::Dirty => "dirty",
            DiskState::Recovering => "recovering",
            DiskState::Waiting => "waiting",
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Layout {
    /// It has a home volume, which holds the whole disk after a drain.
    Plain,
    Layered,
}

/// Hosts are given by name.
#[derive(Clone, Debug, Serialize)]
pub struct DiskRow {
    pub name: String,
    /// The current one first.
    pub attachments: Vec<AttachmentRow>,
    pub state: DiskState,
    /// None also if it doesn't answer.
    pub owner: Option<String>,
    /// Those that have just confirmed that they hold its whole log.
    pub peers: Vec<String>,
    /// The hosts that should hold its log, and have not confirmed that they do.
    pub unconfirmed: Vec<String>,
    pub epoch: u32,
    /// What is known to be only in the memory of hosts.
    pub dirty_bytes: u64,
    pub oldest_dirty_seconds: f64,
    /// The same, but None if the hosts that could tell don't answer, or it has no owner and an export may lack writes.
    pub unlogged_bytes: Option<u64>,
    pub oldest_unlogged_seconds: Option<f64>,
    pub size_bytes: u64,
    pub image: Option<String>,
    /// The image that its next reset takes it to, if that is another.
    pub next_image: Option<String>,
    pub layout: Layout,
    /// Relative to the array.
    pub folder: String,
    /// It is closed, and its write-back, cleaning or fingerprinting may be undone. So its volume may not be whole.
    pub needs_upkeep: bool,
    /// At most this much of its adopted volume has no fingerprints yet. None if neither its owner nor the array can tell.
    pub unchecked_bytes: Option<u64>,
    pub write_through: bool,
    pub durable_flush: bool,
    pub auto_reset: bool,
    pub clients: usize,
    pub short_of_copies: bool,
    /// Why its writes are being slowed.
    pub throttled: Option<Throttled>,
    /// Why it waits, or else why its logging or write-back does.
    pub trouble: Option<String>,
    /// The holders that it waits for.
    pub waits_for: Vec<String>,
    /// The earlier owner that may still write its home volume. It is served, but can't be drained before a fence.
    pub unfenced: Vec<String>,
    #[serde(skip)]
    pub(crate) record: DiskRecord,
    /// None if neither etcd, a host nor this machine's view of the array has one.
    #[serde(skip)]
    pub(crate) head: Option<Head>,
    /// Its holders, if none of them has confirmed its log, and no rescue file stands in for them.
    #[serde(skip)]
    pub(crate) only_on: Vec<Incarnation>,
    /// It has such holders, and none of them is a member.
    #[serde(skip)]
    pub(crate) lacks_holders: bool,
    #[serde(skip)]
    pub(crate) wait: Option<Wait>,
}

#[derive(Clone, Debug, Serialize)]
pub struct AttachmentRow {
    #[serde(with = "crate::attachments::token_as_text")]
    pub token: Token,
    pub host: String,
    pub state: AttachmentState,
    pub multi_conn: bool,
    /// Whether it was made with `--as`.
    pub named: bool,
    /// How long an incoming one's oldest write has waited for the handover. None if no write waits.
    pub waiting_seconds: Option<f64>,
    /// The current token has written since those writes began to wait, so they come from memory that is out of date.
    pub source_has_run: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum AttachmentState {
    Current,
    Incoming,
}

#[derive(Clone, Debug, Serialize)]
pub struct ImageRow {
    pub name: String,
    /// The export for overlays to use, which no later image will have.
    pub pinned_name: String,
    pub size_bytes: u64,
    pub indexed: bool,
    /// How much its boot trace reads. None if it has no trace, or that can't be read.
    pub boot_bytes: Option<u64>,
    /// How much of that is in the pool, estimated from a sample.
    pub boot_in_pool_percent: Option<u32>,
    /// The same for the host that has least of it in its own memory.
    pub boot_on_hosts_percent: Option<u32>,
    pub clones: usize,
    /// Those connected to the image itself.
    pub clients: usize,
}

impl DiskRow {
    /// It has its last head, and its removal has yet to take its name (D11).
    pub(crate) fn has_ended(&self) -> bool {
        self.head.as_ref().is_some_and(|head| head.tenure == blockpool_disk::Tenure::Deleted)
    }
}

impl Operator {
    /// In alphabetical order.
    pub async fn list_disks(&self) -> Result<Vec<DiskRow>> {
        self.list_disks_by(Scope::AllHosts).await
    }

    pub(crate) async fn list_disks_by(&self, scope: Scope) -> Result<Vec<DiskRow>> {
        let (rows, _) = self.look_by(scope, self.etcd.disks().await?).await?;
        Ok(rows.into_iter().filter(|row| !row.has_ended()).collect())
    }

    /// Also gives the survey that confirmed their copies.
    pub(crate) async fn look_at(&self, disks: Vec<DiskRecord>) -> Result<(Vec<DiskRow>, Survey)> {
        self.look_by(Scope::AllHosts, disks).await
    }

    pub(crate) async fn look_by(&self, scope: Scope, disks: Vec<DiskRecord>) -> Result<(Vec<DiskRow>, Survey)> {
        let (mut earlier, glance) = (None::<Survey>, Glance::at(&self.array));
        loop {
            // Heads first: a host that they name has then had time to be in the survey.
            let witnesses = match disks.len() {
                ..=READ_ONE_BY_ONE => self.etcd.witnesses_of(&Vec::from_iter(disks.iter().map(|disk| disk.id))).await?,
                _ => self.etcd.witnesses().await?,
            };
            let began = Instant::now();
            let survey = self.contacts.survey_after(scope, earlier.as_ref()).await?;
            let was_slow = earlier.is_none() && began.elapsed() >= SURVEY_TIMEOUT;
            let ownerless =
                witnesses.values().filter(|it| it.head.owner().is_none_or(|owner| !survey.is_running(owner)));
            let mut sessions = unfenced_sessions(&survey);
            sessions.extend(ownerless.filter_map(|witness| witness.head.home_writer));
            let writers = join_all(sessions.into_iter().map(async |it| (it, self.holder_of(it).await)));
            let idle_tokens = survey.answers().flat_map(|status| &status.idle_tokens).copied().collect();
            let sources =
                Sources { survey: &survey, glance: &glance, writers: writers.await.into_iter().collect(), idle_tokens };
            let mut reports = Reports::by_disk(&survey);
            let rows = Vec::from_iter(disks.iter().map(|disk| {
                let witnessed = witnesses.get(&disk.id).map(|witness| &witness.head);
                sources.row(disk, witnessed, reports.remove(&disk.id).unwrap_or_default())
            }));
            let rows = join_all(rows).await;
            // While a silent host was waited for, the others' answers grew old.
            let has_waited = was_slow || survey.silent_hosts() > earlier.as_ref().map_or(0, Survey::silent_hosts);
            // A disk also looks short if its head changed while the hosts were asked.
            let needs_second_look = earlier.is_none() && rows.iter().any(|row| row.short_of_copies);
            if !has_waited && !needs_second_look {
                return Ok((rows, survey));
            }
            earlier = Some(survey);
        }
    }

    /// In alphabetical order.
    pub async fn list_images(&self) -> Result<Vec<ImageRow>> {
        let (names, survey) = (self.etcd.names().await?, self.contacts.survey().await?);
        let (clients, answering) = (survey.clients(), survey.answering());
        let row = async |image: Image| {
            // The rest of the listing must not depend on the array.
            let boot =
                timeout(BOOT_WITHIN, self.boot_in_pool(&image, &answering)).await.ok().and_then(|boot| boot.ok()?);
            Ok(ImageRow {
                name: image.volume.to_string(),
                pinned_name: image.pinned_name(),
                size_bytes: image.volume.size_bytes,
                indexed: image.index.is_some(),
                boot_bytes: boot.map(|boot| boot.bytes),
                boot_in_pool_percent: boot.map(|boot| boot.percent),
                boot_on_hosts_percent: boot.map(|boot| boot.percent_on_hosts),
                clones: self.etcd.count_clones(image.id).await?,
                clients: clients.get(&*image.volume.name).copied().unwrap_or(0),
            })
        };
        let images = names.into_iter().filter_map(|name| match name.named {
            Named::Image(image) => Some(image),
            _ => None,
        });
        try_join_all(images.map(row)).await
    }
}

/// The sessions for whose end some disk's write-back waits (S13).
fn unfenced_sessions(survey: &Survey) -> BTreeSet<SessionId> {
    let unfenced = |trouble: &Trouble| if let Trouble::Unfenced(session) = trouble { Some(*session) } else { None };
    survey.disks().flat_map(|disk| &disk.trouble).filter_map(unfenced).collect()
}

struct Sources<'a> {
    survey: &'a Survey,
    glance: &'a Glance<'a>,
    /// The name of each unfenced session's host.
    writers: HashMap<SessionId, Option<String>>,
    idle_tokens: Set<Token>,
}

impl<'a> Sources<'a> {
    /// No host takes an unused disk over before this fence, so none would report it.
    fn dead_writer(&self, head: &Head) -> Option<SessionId> {
        let host = self.writers.get(&head.home_writer?)?.as_ref()?;
        let is_member = self.survey.members.values().any(|live| live.name == *host);
        head.home_writer.filter(|_| !is_member && !self.survey.answers().any(|status| status.name == *host))
    }

    fn has_idle_vm(&self, head: &Head) -> bool {
        head.attachments.iter().any(|attachment| self.idle_tokens.contains(&attachment.token))
    }

    async fn row(&self, record: &DiskRecord, witnessed: Option<&'a Head>, reports: Reports<'a>) -> DiskRow {
        let found = match reports.newest_head(witnessed) {
            Some(head) => Some(Ok(head.clone())),
            None => self.glance.head(record.id).await,
        };
        let (survey, head) = (self.survey, found.as_ref().and_then(|found| found.as_ref().ok()));
        let holders = Vec::from_iter(head.into_iter().flat_map(Head::holders));
        let log_of = |holder: &Incarnation| reports.log_of(*holder, head?);
        let (confirmed, mut unconfirmed): (Vec<_>, Vec<_>) =
            holders.iter().partition(|holder| log_of(holder).is_some());
        let (served, log) = (head.and_then(|head| reports.served(head)), holders.iter().find_map(log_of));
        let rescued = match head {
            Some(head) if log.is_none() && !holders.is_empty() => self.glance.finds_rescued(record.id, head).await,
            _ => Some(holders.iter().filter_map(log_of).any(|log| log.role == Role::Rescued)),
        };
        let is_rescued = rescued == Some(true);
        let is_on_array = is_rescued || head.is_some() && holders.is_empty();
        unconfirmed.retain(|_| !is_rescued);
        let only_on = if log.is_none() { unconfirmed.clone() } else { Vec::new() };
        let lacks_holders = !only_on.is_empty() && !only_on.iter().any(|holder| survey.is_member(*holder));
        let is_lost = lacks_holders && rescued.is_some();
        let reported = reports.trouble(head).filter(|it| !(is_rescued && matches!(it, Trouble::NoHolder(_))));
        // A member that has just missed etcd must not hide from a reopen that the holders are gone.
        let outranks_loss = |trouble: &Trouble| patience(trouble).is_some() && *trouble != Trouble::NoEtcd;
        let trouble = (reported.filter(|trouble| !is_lost || outranks_loss(trouble)).cloned())
            .or(is_lost.then(|| Trouble::NoHolder(holders.clone())))
            .or(found.clone().and_then(Result::err))
            .or(head.filter(|_| is_on_array).and_then(|head| self.dead_writer(head)).map(Trouble::Unfenced));
        let has_idle_vm = holders.is_empty() && head.is_some_and(|head| self.has_idle_vm(head));
        let state = match &trouble {
            Some(trouble) if is_lost || stops_disk(trouble) => DiskState::Waiting,
            _ if served.is_some() || is_rescued && log.is_none() || has_idle_vm => DiskState::Dirty,
            _ if head.is_some() && holders.is_empty() => DiskState::Clean,
            _ => DiskState::Recovering,
        };
        let (waits_for, unfenced) = match &trouble {
            Some(Trouble::NoHolder(holders)) => (survey.names(holders), Vec::new()),
            Some(Trouble::Unfenced(session)) => (Vec::new(), Vec::from_iter(self.writers[session].clone())),
            _ => Default::default(),
        };
        let unchecked_bytes = match head {
            _ if record.home.is_none() || record.origin.is_some() => Some(0),
            Some(head) if holders.is_empty() && head.needs_upkeep => self.glance.unchecked_bytes(record.id, head).await,
            Some(_) if holders.is_empty() => Some(0),
            _ => served.map(|disk| disk.unchecked_bytes),
        };
        let unlogged = log.map(|log| (log.unlogged_bytes, log.oldest_unlogged.as_secs_f64()));
        let unlogged = match (is_on_array.then_some((0, 0.0)).or(unlogged), head) {
            // Only an owner knows what is recorded.
            (Some((0, age)), Some(head)) if served.is_none() && !holders.is_empty() => {
                self.glance.is_exported(record.id, head).await.then_some((0, age))
            }
            (unlogged, _) => unlogged,
        };
        let (unlogged_bytes, oldest_unlogged_seconds) = unlogged.unzip();
        let (owner, switches) = (head.and_then(Head::owner), head.map(|head| head.switches).unwrap_or_default());
        DiskRow {
            name: record.name.to_string(),
            attachments: head.map(|head| attachment_rows(&record.name, head, &reports, survey)).unwrap_or_default(),
            state,
            owner: owner.filter(|owner| survey.has_answered(*owner)).map(|owner| survey.name(owner)),
            peers: survey.names(&Vec::from_iter(confirmed.into_iter().filter(|holder| Some(*holder) != owner))),
            unconfirmed: survey.names(&unconfirmed),
            epoch: head.map_or(0, |head| head.epoch.number),
            dirty_bytes: unlogged_bytes.unwrap_or(0),
            oldest_dirty_seconds: oldest_unlogged_seconds.unwrap_or(0.0),
            unlogged_bytes,
            oldest_unlogged_seconds,
            size_bytes: record.size_bytes,
            image: record.origin.as_ref().map(|image| image.volume.to_string()),
            next_image: record
                .next_origin
                .as_ref()
                .filter(|_| record.next_origin != record.origin)
                .map(|image| image.volume.to_string()),
            layout: if record.home.is_some() { Layout::Plain } else { Layout::Layered },
            folder: format!("_blockpool-disks/{:016x}", record.id.0),
            needs_upkeep: head.is_some_and(|head| head.needs_upkeep && holders.is_empty()),
            unchecked_bytes,
            write_through: switches.write_through,
            durable_flush: switches.durable_flush,
            auto_reset: switches.auto_reset,
            clients: reports.all().map(|disk| disk.connections.len()).sum::<usize>() + usize::from(has_idle_vm),
            short_of_copies: !unconfirmed.is_empty() || served.is_some_and(|disk| disk.short_of_copies),
            throttled: served.and_then(|disk| disk.throttled),
            trouble: trouble.as_ref().map(Trouble::to_string),
            wait: trouble.map(|trouble| Wait { trouble, hosts: [&waits_for[..], &unfenced].concat() }),
            waits_for,
            unfenced,
            record: record.clone(),
            head: head.cloned(),
            only_on,
            lacks_holders,
        }
    }
}

fn attachment_rows(disk: &str, head: &Head, reports: &Reports, survey: &Survey) -> Vec<AttachmentRow> {
    let source = head.attachments.incoming.and(head.attachments.current);
    let source = source.and_then(|source| survey.answers().find(|status| status.id.host == source.host));
    let since_last_write = source.and_then(|status| status.traffic.get(disk)?.since_last_write);
    let row = |Attachment { token, host, name, multi_conn }, state| {
        let waits = reports.all().flat_map(|disk| &disk.waiting_for_handover);
        let waited = waits.filter(|(waiter, _)| *waiter == token).map(|(_, waited)| *waited).max();
        let (host, waiting_seconds) = (survey.name_of(host), waited.map(|waited| waited.as_secs_f64()));
        // The two hosts may have answered that far apart.
        let source_has_run = head.has_source_run(token)
            || waited.zip(since_last_write).is_some_and(|(waited, since)| since + SURVEY_TIMEOUT < waited);
        AttachmentRow { token, host, state, multi_conn, named: name.is_some(), waiting_seconds, source_has_run }
    };
    let current = head.attachments.current.map(|it| row(it, AttachmentState::Current));
    current.into_iter().chain(head.attachments.incoming.map(|it| row(it, AttachmentState::Incoming))).collect()
}

pub fn throttle_words(throttled: Throttled) -> &'static str {
    match throttled {
        Throttled::HeavyWriter => "heavy writer",
        Throttled::BuffersFull => "buffers full",
        Throttled::PeerFull => "peer full",
        Throttled::NoPeers => "no peers",
    }
}
