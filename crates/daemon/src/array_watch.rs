//! Notices that the array, a volume or a disk's folder hangs, fails or is missing, and how full the array is. No I/O.
//!
//! A hang is no error, so it shows only in the age of a request. An idle host has none, and so sends probes: to the
//! array's marker, and to each volume and folder that has a client here and has not been heard from lately.

use blockpool_array::Error;
use blockpool_block::{
    ArrayOp, DiskId, Folder, FolderError, FolderOp, FolderReply, FolderResult, Map, Room, Time, Volume, VolumeName,
};
use blockpool_cluster::links::{ArrayHealth, Trouble};
use std::time::Duration;

// An interval, a check and `HUNG_AFTER` leave Prometheus 4 s of the 15 s in which the operator is to know.
const CHECK_INTERVAL: Duration = Duration::from_millis(250);
const MARKER_INTERVAL: Duration = Duration::from_secs(3);
const PART_INTERVAL: Duration = Duration::from_secs(6);
const HUNG_AFTER: Duration = Duration::from_secs(4);
/// Success doesn't end a part's failure, since a full array can still be read. This much time without another does.
const FAILURE_LASTS: Duration = Duration::from_secs(10);
/// A host that writes asks more often by itself (D6).
const ROOM_INTERVAL: Duration = Duration::from_secs(30);

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Probe {
    Marker,
    Room,
    Volume(Volume),
    Folder(DiskId),
}

/// The marker is read like a volume, and the room is asked for like a folder's files.
pub enum Probed {
    Volume(Result<(), Error>),
    Folder(FolderResult),
}

/// What can be in trouble while the rest of the array works.
#[derive(Clone, PartialEq, Eq, Hash)]
enum Part {
    Volume(VolumeName),
    Folder(DiskId),
}

#[derive(Default)]
pub struct ArrayWatch {
    probes_parts: bool,
    /// How many directories the host had taken for the array when these probes and requests were sent.
    mounts: u64,
    next_check: Time,
    marker: Target,
    marker_trouble: Option<Trouble>,
    room: Target,
    last_room: Option<Room>,
    /// The tag of the request for a session, while that is in flight.
    opening_session: Option<u64>,
    /// When and why the last such request failed. Without a session this host writes nothing back to a home volume.
    session_failure: Option<(Time, String)>,
    parts: Map<Part, Target>,
    failures: Map<Part, (Time, String)>,
    /// The host's own requests in flight, by tag.
    requests: Map<u64, (Part, Time)>,
}

#[derive(Default)]
struct Target {
    probe_due: Time,
    probing_since: Option<Time>,
}

impl Target {
    /// A target has one probe at a time, because each that hangs holds a thread.
    fn start_probe_if_due(&mut self, now: Time) -> bool {
        let is_due = self.probing_since.is_none() && now >= self.probe_due;
        if is_due {
            self.probing_since = Some(now);
        }
        is_due
    }
}

impl Probe {
    fn part(&self) -> Option<Part> {
        match self {
            Probe::Marker | Probe::Room => None,
            Probe::Volume(volume) => Some(Part::Volume(volume.name.clone())),
            Probe::Folder(disk) => Some(Part::Folder(*disk)),
        }
    }
}

impl ArrayWatch {
    /// `probes_parts` is for an array whose volumes and folders can hang one by one.
    pub fn new(probes_parts: bool) -> ArrayWatch {
        ArrayWatch { probes_parts, ..ArrayWatch::default() }
    }

    pub fn handle_request(&mut self, now: Time, tag: u64, op: &ArrayOp) {
        if matches!(op, ArrayOp::OpenSession) {
            self.opening_session = Some(tag);
        }
        if let ArrayOp::Read { volume, .. }
        | ArrayOp::Write { volume, .. }
        | ArrayOp::Discard { volume, .. }
        | ArrayOp::Flush { volume, .. } = op
            // No guest depends on a trace, and an image from an earlier version has none.
            && !volume.is_boot_trace()
        {
            self.requests.insert(tag, (Part::Volume(volume.name.clone()), now));
        }
    }

    pub fn handle_answer(&mut self, now: Time, tag: u64, error: Option<&Error>) {
        if self.opening_session.take_if(|opening| *opening == tag).is_some() {
            self.session_failure = error.map(|error| (now, format!("can't open a session: {error}")));
        }
        if let Some((part, _)) = self.requests.remove(&tag) {
            // A fence is an ordinary part of a takeover, and says nothing against the volume.
            self.note_answer(now, part, error.filter(|error| **error != Error::Fenced).map(Error::to_string));
        }
    }

    pub fn handle_folder_request(&mut self, now: Time, tag: u64, op: &FolderOp) {
        if let Some(Folder::Disk(disk)) = op.folder() {
            self.requests.insert(tag, (Part::Folder(disk), now));
        }
    }

    pub fn handle_folder_answer(&mut self, now: Time, tag: u64, result: &FolderResult) {
        self.note_room(now, result);
        if let Some((part, _)) = self.requests.remove(&tag) {
            // Heads are renamed and segments deleted all the time. The disk itself tells if it lacks a file.
            let error = result.as_ref().err().filter(|error| **error != FolderError::Missing);
            self.note_answer(now, part, error.map(FolderError::to_string));
        }
    }

    pub fn handle_cancel(&mut self, tag: u64) {
        self.requests.remove(&tag);
    }

    /// What is stuck in a former mount says nothing of the present one.
    pub fn handle_mounts(&mut self, mounts: u64) {
        if std::mem::replace(&mut self.mounts, mounts) != mounts {
            (self.room, self.parts, self.requests) = Default::default();
        }
    }

    /// The probes to send now. `in_use` gives those of the parts that this host's clients depend on.
    pub fn poll_probes(&mut self, now: Time, in_use: impl FnOnce() -> Vec<Probe>) -> Vec<Probe> {
        if now < self.next_check {
            return Vec::new();
        }
        self.next_check = now + CHECK_INTERVAL;
        self.failures.retain(|_, (at, _)| now.since(*at) < FAILURE_LASTS);
        self.session_failure.take_if(|(at, _)| now.since(*at) >= FAILURE_LASTS);
        let mut probes = Vec::from_iter(self.marker.start_probe_if_due(now).then_some(Probe::Marker));
        probes.extend(self.room.start_probe_if_due(now).then_some(Probe::Room));
        let in_use = if self.probes_parts { in_use() } else { Vec::new() };
        let in_use: Map<Part, Probe> = in_use.into_iter().filter_map(|probe| Some((probe.part()?, probe))).collect();
        self.parts.retain(|part, target| target.probing_since.is_some() || in_use.contains_key(part));
        for (part, probe) in in_use {
            let new = || Target { probe_due: now + PART_INTERVAL, probing_since: None };
            probes.extend(self.parts.entry(part).or_insert_with(new).start_probe_if_due(now).then_some(probe));
        }
        probes
    }

    pub fn handle_probed(&mut self, now: Time, probe: &Probe, result: &Probed) {
        let failure = match result {
            Probed::Volume(result) => result.as_ref().err().map(Error::to_string),
            Probed::Folder(Err(FolderError::Missing)) => Some("its folder is not on the array".into()),
            Probed::Folder(result) => {
                self.note_room(now, result);
                result.as_ref().err().map(FolderError::to_string)
            }
        };
        if let Some(part) = probe.part() {
            self.parts.entry(part.clone()).or_default().probing_since = None;
            self.note_answer(now, part, failure);
        } else if *probe == Probe::Room {
            self.room = Target { probe_due: now + ROOM_INTERVAL, probing_since: None };
        } else {
            // All work on the array waits while the marker can't be read, so its return is noticed soon.
            let interval = if failure.is_some() { CHECK_INTERVAL } else { MARKER_INTERVAL };
            self.marker = Target { probe_due: now + interval, probing_since: None };
            let is_missing = matches!(result, Probed::Volume(Err(Error::NoMarker(_))));
            self.marker_trouble = failure.map(if is_missing { Trouble::Missing } else { Trouble::Failing });
        }
    }

    fn note_room(&mut self, now: Time, result: &FolderResult) {
        if let Ok(FolderReply::Room(room)) = result {
            (self.last_room, self.room.probe_due) = (Some(*room), now + ROOM_INTERVAL);
        }
    }

    fn note_answer(&mut self, now: Time, part: Part, failure: Option<String>) {
        if let Some(target) = self.parts.get_mut(&part) {
            target.probe_due = now + PART_INTERVAL;
        }
        self.failures.extend(failure.map(|why| (part, (now, why))));
    }

    pub fn health(&self, now: Time) -> ArrayHealth {
        let is_overdue = |since: Time| now.since(since) >= HUNG_AFTER;
        let hung = self.marker.probing_since.is_some_and(is_overdue).then_some(Trouble::Hung);
        let no_session = self.session_failure.clone().map(|(_, why)| Trouble::Failing(why));
        let array = hung.or(self.marker_trouble.clone()).or(no_session);
        let (room, inodes) = (self.last_room, self.last_room.and_then(|room| room.inodes));
        let mut health = ArrayHealth { array, room, inodes, ..ArrayHealth::default() };
        if health.array.is_some() {
            return health;
        }
        let failing = self.failures.iter().map(|(part, (_, why))| (part, Trouble::Failing(why.clone())));
        let probes = self.parts.iter().filter_map(|(part, target)| Some((part, target.probing_since?)));
        let waiting = self.requests.values().map(|(part, since)| (part, *since)).chain(probes);
        let hung = waiting.filter(|(_, since)| is_overdue(*since)).map(|(part, _)| (part, Trouble::Hung));
        for (part, trouble) in failing.chain(hung) {
            match part {
                Part::Volume(name) => health.volumes.insert(name.to_string(), trouble),
                Part::Folder(disk) => health.folders.insert(*disk, trouble),
            };
        }
        health
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Duration = Duration::from_millis(100);

    /// Runs an idle host with 33 clients. From `onset` on, `hanging` is not answered. Gives the time until that shows.
    fn time_to_notice(hanging: &Probe, onset: Time) -> Duration {
        let (mut watch, mut now, mut unanswered) = (ArrayWatch::new(true), Time::default(), 0);
        while watch.health(now) == ArrayHealth::default() {
            now = now + STEP;
            assert!(now.since(onset) < Duration::from_secs(60), "it goes unnoticed");
            let folders = (1..=33).map(|id| Probe::Folder(DiskId(id)));
            let in_use = || folders.chain([Probe::Volume(volume()), Probe::Volume(volume())]).collect();
            for probe in watch.poll_probes(now, in_use) {
                match probe == *hanging && now >= onset {
                    true => unanswered += 1,
                    false => watch.handle_probed(now, &probe, &Probed::Volume(Ok(()))),
                }
            }
        }
        assert_eq!((unanswered, watch.health(now).array.is_some()), (1, *hanging == Probe::Marker));
        now.since(onset)
    }

    fn volume() -> Volume {
        Volume::new("vm", blockpool_block::VolumeId(1), 4096)
    }

    #[test]
    fn an_idle_host_notices_a_hang_within_11_seconds_whenever_it_begins() {
        for hanging in [Probe::Marker, Probe::Volume(volume()), Probe::Folder(DiskId(1)), Probe::Folder(DiskId(33))] {
            for steps in 0..150 {
                assert!(time_to_notice(&hanging, Time::default() + STEP * steps) <= Duration::from_secs(11));
            }
        }
    }

    #[test]
    fn a_folder_is_judged_by_its_requests_and_a_missing_file_is_no_trouble() {
        let (mut watch, now, disk) = (ArrayWatch::new(true), Time::default(), DiskId(1));
        let mut after = |error| {
            watch.handle_folder_request(now, 1, &FolderOp::ReadHead { disk });
            assert_eq!(watch.health(now + HUNG_AFTER).folders[&disk], Trouble::Hung);
            watch.handle_folder_answer(now, 1, &Err(error));
            watch.health(now).folders.remove(&disk)
        };
        assert_eq!(after(FolderError::Missing), None);
        assert_eq!(after(FolderError::Full), Some(Trouble::Failing("the array is full".into())));
    }

    #[test]
    fn what_is_stuck_in_a_former_mount_is_forgotten_and_the_new_one_is_probed() {
        let (mut watch, disk) = (ArrayWatch::new(true), DiskId(1));
        let probes_folder = |watch: &mut ArrayWatch, now| {
            let probes = watch.poll_probes(now, || vec![Probe::Folder(disk)]);
            watch.handle_probed(now, &Probe::Marker, &Probed::Volume(Ok(())));
            probes.contains(&Probe::Folder(disk))
        };
        let after = |intervals| Time::default() + PART_INTERVAL * intervals;
        watch.handle_folder_request(after(0), 1, &FolderOp::ReadHead { disk });
        assert_eq!([0, 1, 2].map(|it| probes_folder(&mut watch, after(it))), [false, true, false]);
        assert_eq!(watch.health(after(2)).folders[&disk], Trouble::Hung);
        watch.handle_mounts(1);
        assert_eq!(watch.health(after(2)), ArrayHealth::default());
        assert_eq!([3, 4].map(|it| probes_folder(&mut watch, after(it))), [false, true]);
    }

    #[test]
    fn a_missing_boot_trace_is_no_trouble() {
        let (mut watch, now) = (ArrayWatch::new(true), Time::default());
        let volume = Volume::boot_trace(blockpool_block::VolumeId(1));
        watch.handle_request(now, 1, &ArrayOp::Read { volume, range: 0..1 });
        watch.handle_answer(now, 1, Some(&Error::Gone("trace".into())));
        assert_eq!(watch.health(now), ArrayHealth::default());
    }

    #[test]
    fn a_volume_in_use_is_not_probed_and_is_judged_by_its_requests() {
        let (mut watch, mut now) = (ArrayWatch::new(true), Time::default());
        let read = ArrayOp::Read { volume: volume(), range: 0..1 };
        let mut second = |watch: &mut ArrayWatch, error: Option<&Error>| {
            now = now + Duration::from_secs(1);
            for probe in watch.poll_probes(now, || vec![Probe::Volume(volume())]) {
                assert!(probe.part().is_none());
                watch.handle_probed(now, &probe, &Probed::Volume(Ok(())));
            }
            watch.handle_request(now, 1, &read);
            watch.handle_answer(now, 1, error);
            watch.health(now).volumes.into_values().next()
        };
        assert_eq!(second(&mut watch, Some(&Error::Fenced)), None);
        assert_eq!(second(&mut watch, Some(&Error::Failed("bad".into()))), Some(Trouble::Failing("bad".into())));
        assert_eq!((0..20).filter_map(|_| second(&mut watch, None)).count(), 9);
        watch.handle_request(Time::default(), 2, &read);
        assert_eq!(second(&mut watch, None), Some(Trouble::Hung));
    }
}
