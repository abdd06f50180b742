//! What is wrong, and what to do about it. Disks with the same trouble and the same next step are one problem.

use super::{HostRow, HostState};
use crate::disks::list::{AttachmentRow, AttachmentState, DiskRow, DiskState, throttle_words};
use crate::disks::waits::patience;
use crate::hosts::contacts::Survey;
use crate::hosts::power_off::PowerOffAdvice;
use crate::some_of;
use blockpool_cluster::etcd::{Census, Name, Named, VOTERS};
use blockpool_cluster::links::Trouble;
use blockpool_disk::{Head, Throttled, Trouble as DiskTrouble};
use bytesize::ByteSize;
use serde::Serialize;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// A handover takes well under a second, so after this none is on its way. The alert has the same threshold.
const HANDOVER_OVERDUE: Duration = Duration::from_secs(10);
/// Longer than a failover or an election in etcd, and half of what a Linux guest waits before it resets its disk.
const REQUEST_OVERDUE: Duration = Duration::from_secs(15);
/// Disks may take half as much again as their data before they are cleaned (D6), so the warning comes early. So does the alert.
const LITTLE_ROOM_PERCENT: u64 = 15;
/// Logging stops at up to 6%, which is held back for the cleaner.
const LAST_ROOM_PERCENT: u64 = 8;
/// A generous guess, below which a small share of free inodes is worth a warning.
const MOST_FILES_OF_DISK: u64 = 1000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Severity {
    /// Worth knowing, and no reason to wake anybody.
    Ok,
    /// There is less slack than there should be.
    Warning,
    /// Some disk can't be used.
    Critical,
}

#[derive(Clone, Debug, Serialize)]
pub struct Problem {
    pub severity: Severity,
    /// The disks or hosts that have it. Empty if it is the cluster's.
    pub subjects: Vec<String>,
    pub what: String,
    pub next_step: String,
}

impl std::fmt::Display for Problem {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        match self.subjects.is_empty() {
            true => f.write_str(&self.what),
            false => write!(f, "{}: {}", some_of(&self.subjects), self.what),
        }
    }
}

#[derive(Default)]
struct Problems(BTreeMap<(Reverse<Severity>, String, String), Problem>);

impl Problems {
    fn add(
        &mut self,
        severity: Severity,
        subject: Option<&str>,
        what: impl Into<String>,
        next_step: impl Into<String>,
    ) {
        let (what, next_step) = (what.into(), next_step.into());
        let new = Problem { severity, subjects: Vec::new(), what: what.clone(), next_step: next_step.clone() };
        let subjects = &mut self.0.entry((Reverse(severity), what, next_step)).or_insert(new).subjects;
        subjects.extend(subject.filter(|subject| !subjects.iter().any(|known| known == subject)).map(str::to_owned));
    }
}

pub(super) struct EtcdHealth {
    pub is_full: bool,
    pub silent: Vec<String>,
    /// Where blockpool runs the members.
    pub census: Option<Census>,
}

pub(super) fn find(
    replicas: usize,
    etcd: &EtcdHealth,
    hosts: &[HostRow],
    disks: &[DiskRow],
    names: &[Name],
    survey: &Survey,
    advice: &PowerOffAdvice,
) -> Vec<Problem> {
    let mut problems = Problems::default();
    for endpoint in &etcd.silent {
        let what = "this member of etcd doesn't answer, and without most members no VM can start, move or fail over";
        let step = match etcd.census {
            Some(_) => {
                "see `journalctl -u blockpool-etcd` there, or if that host is gone for good run `blockpool forget HOST`"
            }
            None => "start or replace it, or take it out of etcd.endpoints",
        };
        problems.add(Severity::Warning, Some(endpoint), what, step);
    }
    if etcd.census.as_ref().is_some_and(|census| census.voters().count() < VOTERS) {
        let (severity, step) = match hosts.len() {
            ..VOTERS => (Severity::Ok, "add a host, with `blockpool invite`"),
            _ => (Severity::Warning, "if this lasts, see `journalctl -u blockpool-etcd` on the hosts"),
        };
        problems.add(severity, None, "etcd has fewer than three members, so it stops when any of them does", step);
    }
    if BTreeSet::from_iter(hosts.iter().map(|host| &host.domain)).len() >= VOTERS
        && etcd.census.as_ref().is_some_and(|census| census.crowded_voters().next().is_some())
    {
        let what = "two of etcd's members share a failure domain, so etcd stops when that does";
        let step = "if this lasts, see `journalctl -u blockpool-etcd` on the hosts of a domain that has no member";
        problems.add(Severity::Warning, None, what, step);
    }
    if etcd.is_full {
        let what = "etcd is out of space, so no disk can be opened, moved or recovered";
        let step =
            "make room with `etcdctl compact` and `etcdctl defrag`, or raise its quota; then `etcdctl alarm disarm`";
        problems.add(Severity::Critical, None, what, step);
    }
    of_cluster(&mut problems, replicas, hosts);
    hosts.iter().for_each(|host| of_host(&mut problems, host, survey, advice));
    of_array(&mut problems, names, survey);
    of_room(&mut problems, disks, survey);
    of_inodes(&mut problems, disks, survey);
    of_hanging_guests(&mut problems, survey);
    of_late_writes(&mut problems, survey);
    of_domains(&mut problems, disks, survey);
    of_images(&mut problems, names, survey);
    of_slow_peers(&mut problems, survey);
    disks.iter().for_each(|disk| of_disk(&mut problems, disk, advice));
    of_attachments(&mut problems, disks, hosts);
    for disk in disks.iter().filter(|disk| disk.has_ended()) {
        let step = "if its `blockpool disk delete` or `blockpool disk release` was interrupted, run that again";
        problems.add(Severity::Ok, Some(&disk.name), "being removed", step);
    }
    for name in names {
        let Named::Claimed(claim) = &name.named else { continue };
        let step = format!("if that command was interrupted, run it again: `{}`", claim.command_line("NAME"));
        problems.add(Severity::Ok, Some(&name.name), "being made or removed", &step);
    }
    problems.0.into_values().collect()
}

/// Hosts refuse such an image and its clones, unless the array is the stand-in (R13).
pub(super) fn of_missing_digests(disks: &[DiskRow], names: &[Name]) -> Option<Problem> {
    let named = names.iter().filter(|name| matches!(&name.named, Named::Image(image) if image.index.is_none()));
    let of_clones = disks
        .iter()
        .filter(|disk| disk.record.origin.as_ref().is_some_and(|image| image.index.is_none()))
        .filter_map(|disk| disk.image.as_ref());
    let images: BTreeSet<&String> = named.map(|name| &name.name).chain(of_clones).collect();
    (!images.is_empty()).then(|| Problem {
        severity: Severity::Critical,
        subjects: images.into_iter().cloned().collect(),
        what: "the image has no index, so neither it nor its clones are served".into(),
        next_step: "make sure of its content, and run `blockpool image index IMAGE`".into(),
    })
}

fn of_cluster(problems: &mut Problems, replicas: usize, hosts: &[HostRow]) {
    let usable: Vec<&HostRow> =
        hosts.iter().filter(|host| matches!(host.state, HostState::Up | HostState::Silent)).collect();
    let domains = usable.iter().map(|host| &host.domain).collect::<BTreeSet<_>>().len();
    if usable.len() <= replicas {
        let what = format!("writes can't be mirrored: that takes {} hosts, with {} up", replicas + 1, usable.len());
        problems.add(Severity::Critical, None, what, "start more hosts");
    } else if domains <= replicas {
        let what = format!("{} copies of a write must share {domains} failure domains", replicas + 1);
        problems.add(Severity::Warning, None, what, "start hosts in other domains, or correct host.domain");
    }
}

fn of_host(problems: &mut Problems, host: &HostRow, survey: &Survey, advice: &PowerOffAdvice) {
    let entry = survey.hosts.values().find(|entry| entry.name == host.name);
    if let Some(Err(why)) = entry.and_then(|entry| survey.statuses.get(&entry.id))
        && blockpool_cluster::links::is_other_version(why)
    {
        let what = format!("runs, but is too old or too new for this command ({why})");
        return problems.add(Severity::Warning, Some(&host.name), what, "see `blockpool upgrade status`");
    }
    let unanswering = entry.filter(|entry| !survey.has_answered(entry.id));
    if let Some(warning) = unanswering.and_then(|entry| advice.warning(entry.id)) {
        let state = if host.state == HostState::Down { "down" } else { "silent" };
        let what = format!("{} is {state}, and may hold the only copy of some writes", host.name);
        return problems.add(Severity::Critical, None, what, warning);
    }
    let (severity, what, step) = match host.state {
        HostState::Up => return,
        HostState::Leaving => (
            Severity::Ok,
            "leaving",
            "wait for its daemon to end, and don't kill it: it may hold the only copy of some writes",
        ),
        HostState::Lapsed => (
            Severity::Warning,
            "runs, but has lost etcd, so its disks can't replace a peer and no VM can start there",
            "leave its daemon and its VMs running, and check its way to etcd",
        ),
        HostState::Silent => {
            (Severity::Warning, "a member, but not answering", "check its daemon's log, and the way to host.advertise")
        }
        HostState::Down => {
            (Severity::Warning, "down", "start its daemon, or if it is gone for good run `blockpool forget HOST`")
        }
    };
    problems.add(severity, Some(&host.name), what, step);
}

fn of_array(problems: &mut Problems, names: &[Name], survey: &Survey) {
    const KEEP_RUNNING: &str = "leave the daemons running, as they hold writes that the array lacks";
    // A host remembers a failure for some seconds, also of a disk that has been deleted since.
    let in_use = BTreeSet::from_iter(names.iter().map(|name| &name.name));
    let id_of = |name: &Name| if let Named::Disk(disk) = &name.named { Some(disk.id) } else { None };
    let disks = BTreeMap::from_iter(names.iter().filter_map(|name| Some((id_of(name)?, &name.name))));
    let mut parts: BTreeMap<(&str, &str), (&Trouble, Vec<&str>)> = BTreeMap::new();
    for host in survey.answers() {
        let volumes = host.array.volumes.iter().map(|(name, trouble)| (in_use.get(name), "volume", trouble));
        let folders = host.array.folders.iter().map(|(id, trouble)| (disks.get(id), "folder", trouble));
        for (name, part, trouble) in volumes.chain(folders) {
            let Some(name) = name else { continue };
            parts.entry((name, part)).or_insert((trouble, Vec::new())).1.push(&host.name);
        }
        for name in host.host.disks.iter().filter(|disk| disk.has_failed_reads).filter_map(|disk| disks.get(&disk.id)) {
            let what = "reads have failed in the last ten minutes";
            problems.add(Severity::Critical, Some(name), what, "`blockpool disk check DISK` names what is damaged");
        }
        let (what, step) = match &host.array.array {
            None | Some(Trouble::WriteLost) => continue,
            Some(Trouble::Hung) => ("the array doesn't answer".into(), "check the array, and the path to it"),
            Some(Trouble::Missing(why)) => (format!("the array's mount is missing ({why})"), "mount it again"),
            Some(Trouble::Failing(why)) => (format!("the array fails ({why})"), "check the array, and the path to it"),
        };
        problems.add(Severity::Critical, Some(&host.name), what, format!("{step}; {KEEP_RUNNING}"));
    }
    for ((volume, part), (trouble, hosts)) in parts {
        let what = match trouble {
            Trouble::WriteLost => {
                let what = format!("its volume can't be written: the writer of {} died in a write", some_of(&hosts));
                let step =
                    "migrate that host's other VMs, run `blockpool evacuate HOST --disconnect`, and then reboot it";
                problems.add(Severity::Critical, Some(volume), what, step);
                continue;
            }
            Trouble::Hung => format!("its {part} doesn't answer {}", some_of(&hosts)),
            // Without the name, volumes that fail alike are one problem.
            Trouble::Missing(why) | Trouble::Failing(why) => {
                format!("its {part} fails on {} ({})", some_of(&hosts), why.trim_start_matches(&format!("{volume}: ")))
            }
        };
        let step = match part {
            "volume" => format!("check that file or LUN; {KEEP_RUNNING}"),
            _ => format!("check the folder that `blockpool disk list --json` names; {KEEP_RUNNING}"),
        };
        problems.add(Severity::Critical, Some(volume), what, step);
    }
}

/// A small share is plenty if all disks would fit into it, each with a home volume and its bound of segments (D6).
fn of_room(problems: &mut Problems, disks: &[DiskRow], survey: &Survey) {
    let most_of = |disk: &DiskRow| (disk.size_bytes / 2).saturating_mul(5).saturating_add(1 << 30);
    let plenty = disks.iter().map(most_of).fold(0, u64::saturating_add);
    let rooms = survey
        .answers()
        .filter_map(|host| host.array.room)
        .filter(|room| room.total_bytes > 0 && room.free_bytes < plenty);
    let Some(room) = rooms.min_by_key(|room| room.free_bytes) else { return };
    let Some(severity) = severity_of_rest(room.free_bytes, room.total_bytes) else { return };
    let what =
        format!("the array is filling up: {} of {} is free", ByteSize(room.free_bytes), ByteSize(room.total_bytes));
    problems.add(
        severity,
        None,
        what,
        "grow it, or delete disks or its snapshots; guests' writes wait once it is full",
    );
}

fn of_inodes(problems: &mut Problems, disks: &[DiskRow], survey: &Survey) {
    let plenty = (disks.len() as u64 + 1) * MOST_FILES_OF_DISK;
    let scarce = survey.answers().filter_map(|host| host.array.inodes).filter(|inodes| inodes.free < plenty);
    let Some(inodes) = scarce.min_by_key(|inodes| inodes.free) else { return };
    let Some(severity) = severity_of_rest(inodes.free, inodes.total) else { return };
    let what = format!("the array is running out of files: {} of its {} inodes are free", inodes.free, inodes.total);
    problems.add(
        severity,
        None,
        what,
        "raise its limit, or delete files or disks; guests' writes wait once none is free",
    );
}

fn severity_of_rest(free: u64, total: u64) -> Option<Severity> {
    match free.saturating_mul(100).checked_div(total)? {
        ..LAST_ROOM_PERCENT => Some(Severity::Critical),
        LAST_ROOM_PERCENT..LITTLE_ROOM_PERCENT => Some(Severity::Warning),
        _ => None,
    }
}

/// Whatever the cause, also one that no host can name.
fn of_hanging_guests(problems: &mut Problems, survey: &Survey) {
    for host in survey.answers() {
        for (export, _) in host.longest_waits.iter().filter(|(_, waited)| **waited >= REQUEST_OVERDUE) {
            let what = format!("a guest on {} has waited over {} for an answer", host.name, roughly(REQUEST_OVERDUE));
            let step = "mend the other problems; if none explains it, check that host's links to the other hosts and \
                        to the array, also with packets of the full MTU";
            problems.add(Severity::Critical, Some(export), what, step);
        }
    }
}

/// Whatever the cause, as for hanging guests. The alert has the same threshold.
fn of_late_writes(problems: &mut Problems, survey: &Survey) {
    for host in survey.answers() {
        let limit = host.host.log.unlogged_limit;
        if host.host.disks.iter().filter_map(|disk| disk.unlogged()).any(|log| log.oldest_unlogged > limit) {
            let what =
                format!("writes have been unlogged for over {}, and a power cut would lose them", roughly(limit));
            let step = "mend the other problems; if none explains it, check the array's load, and the path to it";
            problems.add(Severity::Warning, Some(&host.name), what, step);
        }
    }
}

/// If the hosts that are up span too few domains, that is the cluster's problem and no disk's.
fn of_domains(problems: &mut Problems, disks: &[DiskRow], survey: &Survey) {
    let staying = survey.members.values().filter(|live| !live.member.leaving);
    let available = BTreeSet::from_iter(staying.map(|live| &live.member.domain)).len();
    for disk in disks.iter().filter(|disk| disk.owner.is_some()) {
        let holders = disk.head.iter().flat_map(Head::holders).filter_map(|holder| survey.members.get(&holder));
        let domains = Vec::from_iter(holders.map(|live| &live.member.domain));
        if BTreeSet::from_iter(&domains).len() < domains.len().min(available) {
            let step = "a peer is replaced within seconds; if this lasts, check the links between the domains";
            problems.add(Severity::Warning, Some(&disk.name), "copies of its writes share a failure domain", step);
        }
    }
}

fn of_images(problems: &mut Problems, names: &[Name], survey: &Survey) {
    let changed: BTreeSet<_> = survey.answers().flat_map(|host| &host.host.pool.changed_images).collect();
    for name in names.iter().filter(|name| matches!(&name.named, Named::Image(image) if changed.contains(&image.id))) {
        let what = "the image's volume no longer matches its index, so reads of the changed blocks fail";
        let step = "stop whatever writes to it, restore it in place from a backup, and then run \
                    `blockpool image index IMAGE`";
        problems.add(Severity::Critical, Some(&name.name), what, step);
    }
    let stalled: BTreeSet<_> = survey.answers().flat_map(|host| &host.host.pool.images_awaiting_index).collect();
    for name in names.iter().filter(|name| matches!(&name.named, Named::Image(image) if stalled.contains(&image.id))) {
        let what = "reads of the image wait for its index, which is missing, damaged or hanging";
        problems.add(Severity::Critical, Some(&name.name), what, "run `blockpool image index IMAGE`");
    }
    let has_name = |id| names.iter().any(|name| matches!(&name.named, Named::Image(image) if image.id == id));
    if stalled.iter().any(|id| !has_name(**id)) {
        let what = "reads of clones wait for the index of an image that has lost its name";
        let step = "restore its `_blockpool-index-…` in place, or run `blockpool image index IMAGE`";
        problems.add(Severity::Critical, None, what, step);
    }
}

fn of_slow_peers(problems: &mut Problems, survey: &Survey) {
    let slow: Vec<_> = survey.answers().flat_map(|host| host.host.log.slow_peers.iter().copied()).collect();
    for host in survey.names(&slow) {
        let step = "check its load and its network; if this lasts, migrate its VMs and run `blockpool evacuate HOST`";
        problems.add(Severity::Warning, Some(&host), "a slow peer: it answers other hosts late", step);
    }
}

fn of_attachments(problems: &mut Problems, disks: &[DiskRow], hosts: &[HostRow]) {
    let running = BTreeSet::from_iter(hosts.iter().filter(|host| host.state != HostState::Down).map(|host| &host.name));
    for DiskRow { name, attachments, .. } in disks {
        for AttachmentRow { token, host, state, waiting_seconds, source_has_run, .. } in attachments {
            let waited = waiting_seconds.map(Duration::from_secs_f64).filter(|waited| *waited >= HANDOVER_OVERDUE);
            if let Some(waited) = waited.filter(|_| *state == AttachmentState::Incoming) {
                let what = format!("writes on {host} have waited {} for a migration's handover", roughly(waited));
                let detach = format!("end the copy on {host} and run `blockpool disk detach {name} {token}`");
                let step = match source_has_run {
                    true => format!("the source has written since, so {detach}"),
                    false => format!(
                        "if the source has not run since it sent its memory, end it and run `blockpool disk handover \
                         {name} --to {token}`; otherwise {detach}"
                    ),
                };
                problems.add(Severity::Critical, Some(name), what, step);
            }
            if !running.contains(host) {
                let step = "start that host's daemon, and its VMs go on; or start them on another host, which attaches \
                            anew; or run `blockpool disk detach DISK TOKEN` with the token from `blockpool disk list`";
                problems.add(Severity::Warning, Some(name), format!("attached on {host}, which is gone"), step);
            }
        }
    }
}

fn roughly(time: Duration) -> String {
    match time.as_secs() {
        seconds @ ..120 => format!("{seconds} s"),
        seconds @ ..7200 => format!("{} minutes", seconds / 60),
        seconds => format!("{} hours", seconds / 3600),
    }
}

fn of_disk(problems: &mut Problems, disk: &DiskRow, advice: &PowerOffAdvice) {
    let name = Some(disk.name.as_str());
    if let Some(wait) = disk.wait.as_ref().filter(|wait| patience(&wait.trouble).is_some()) {
        let step = wait.next_step("DISK");
        match wait.trouble {
            DiskTrouble::Unfenced(session) => {
                let step = wait.hosts.first().and_then(|host| advice.to_fence(host, session)).unwrap_or(step);
                let severity = if disk.write_through { Severity::Critical } else { Severity::Warning };
                problems.add(severity, name, wait.cause(), step);
            }
            _ => return problems.add(Severity::Critical, name, wait.cause(), step),
        }
    }
    if disk.state == DiskState::Recovering {
        let step = "none, if this is over within seconds; if the disk has no owner, run `blockpool drain DISK`";
        problems.add(Severity::Warning, name, "being recovered", step);
    }
    if disk.short_of_copies {
        let step = "a peer is replaced within seconds; if this lasts, start more hosts or run `blockpool drain`";
        problems.add(Severity::Warning, name, "dirty data is short of copies", step);
    }
    if let Some(reason) = disk.throttled {
        let (severity, step) = match reason {
            Throttled::HeavyWriter => (Severity::Ok, "none: heavy writers are slowed so that the others are not"),
            Throttled::BuffersFull => {
                (Severity::Warning, "check the array: it takes writes more slowly than they come")
            }
            Throttled::PeerFull => {
                (Severity::Warning, "check the array, and that no host has far less memory than others")
            }
            Throttled::NoPeers => (Severity::Critical, "start more hosts, and check the links between them"),
        };
        problems.add(severity, name, format!("writes are throttled ({})", throttle_words(reason)), step);
    }
}
