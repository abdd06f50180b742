//! Notices that the array or one of its volumes hangs, fails or is missing. No I/O.
//!
//! A hang is no error, so it shows only in the age of a request. An idle host has none, and so sends probes: it reads
//! the array's marker, and a block of each volume that has a client here and has not been heard from lately.

use blockpool_array::Error;
use blockpool_block::{ArrayOp, Map, Time, Volume, VolumeName};
use blockpool_cluster::links::{ArrayHealth, Trouble};
use std::time::Duration;

// An interval, a check and `HUNG_AFTER` leave Prometheus 4 s of the 15 s in which the operator is to know.
const CHECK_INTERVAL: Duration = Duration::from_millis(250);
const MARKER_INTERVAL: Duration = Duration::from_secs(3);
const VOLUME_INTERVAL: Duration = Duration::from_secs(6);
const HUNG_AFTER: Duration = Duration::from_secs(4);
/// Success doesn't end a volume's failure, since a full volume can still be read. This much time without another does.
const FAILURE_LASTS: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Probe {
    Marker,
    Volume(Volume),
}

pub struct ArrayWatch {
    probes_volumes: bool,
    next_check: Time,
    marker: Target,
    marker_trouble: Option<Trouble>,
    /// The tag of the request for a session, while that is in flight.
    opening_session: Option<u64>,
    /// Why the last such request failed, as it does on an array that is too full for a new writer's files. Without a
    /// session this host can finish no takeover, so it must leave disks to the others.
    session_trouble: Option<Trouble>,
    /// What `poll_reachable` said last.
    was_reachable: bool,
    volumes: Map<VolumeName, Target>,
    failures: Map<VolumeName, (Time, String)>,
    /// The host's own requests in flight, by tag.
    requests: Map<u64, (VolumeName, Time)>,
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

impl ArrayWatch {
    /// `probes_volumes` is for an array whose volumes can hang one by one.
    pub fn new(probes_volumes: bool) -> ArrayWatch {
        let (next_check, marker, volumes, failures, requests) = Default::default();
        ArrayWatch {
            probes_volumes,
            next_check,
            marker,
            marker_trouble: None,
            opening_session: None,
            session_trouble: None,
            was_reachable: true,
            volumes,
            failures,
            requests,
        }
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
            self.requests.insert(tag, (volume.name.clone(), now));
        }
    }

    pub fn handle_answer(&mut self, now: Time, tag: u64, error: Option<&Error>) {
        if self.opening_session.take_if(|opening| *opening == tag).is_some() {
            self.session_trouble = error.map(|error| Trouble::Failing(format!("can't open a session: {error}")));
        }
        if let Some((volume, _)) = self.requests.remove(&tag) {
            self.note_answer(now, &volume, error);
        }
    }

    /// The probes to send now. `in_use` gives the volumes that this host's clients depend on.
    pub fn poll_probes(&mut self, now: Time, in_use: impl FnOnce() -> Vec<Volume>) -> Vec<Probe> {
        if now < self.next_check {
            return Vec::new();
        }
        self.next_check = now + CHECK_INTERVAL;
        self.failures.retain(|_, (at, _)| now.since(*at) < FAILURE_LASTS);
        let mut probes = Vec::from_iter(self.marker.start_probe_if_due(now).then_some(Probe::Marker));
        let in_use = if self.probes_volumes { in_use() } else { Vec::new() };
        let in_use: Map<VolumeName, Volume> = in_use.into_iter().map(|volume| (volume.name.clone(), volume)).collect();
        self.volumes.retain(|name, target| target.probing_since.is_some() || in_use.contains_key(name));
        for (name, volume) in in_use {
            let new = || Target { probe_due: now + VOLUME_INTERVAL, probing_since: None };
            if self.volumes.entry(name).or_insert_with(new).start_probe_if_due(now) {
                probes.push(Probe::Volume(volume));
            }
        }
        probes
    }

    pub fn handle_probed(&mut self, now: Time, probe: &Probe, error: Option<&Error>) {
        match probe {
            Probe::Marker => {
                // Takeovers wait while the marker can't be read, so its return is noticed soon.
                let interval = if error.is_some() { CHECK_INTERVAL } else { MARKER_INTERVAL };
                self.marker = Target { probe_due: now + interval, probing_since: None };
                self.marker_trouble = error.map(|error| match error {
                    Error::NoMarker(_) => Trouble::Missing(error.to_string()),
                    _ => Trouble::Failing(error.to_string()),
                });
            }
            Probe::Volume(volume) => {
                self.volumes.entry(volume.name.clone()).or_default().probing_since = None;
                self.note_answer(now, &volume.name, error);
            }
        }
    }

    fn note_answer(&mut self, now: Time, volume: &VolumeName, error: Option<&Error>) {
        if let Some(target) = self.volumes.get_mut(volume) {
            target.probe_due = now + VOLUME_INTERVAL;
        }
        // A fence is an ordinary part of a takeover, and says nothing against the volume.
        if let Some(error) = error.filter(|error| **error != Error::Fenced) {
            self.failures.insert(volume.clone(), (now, error.to_string()));
        }
    }

    /// Whether this host can reach the array, if that has changed.
    pub fn poll_reachable(&mut self, now: Time) -> Option<bool> {
        let is_reachable = self.array_trouble(now).is_none();
        (std::mem::replace(&mut self.was_reachable, is_reachable) != is_reachable).then_some(is_reachable)
    }

    fn array_trouble(&self, now: Time) -> Option<Trouble> {
        let marker_hangs = self.marker.probing_since.is_some_and(|since| now.since(since) >= HUNG_AFTER);
        marker_hangs.then_some(Trouble::Hung).or(self.marker_trouble.clone()).or(self.session_trouble.clone())
    }

    pub fn health(&self, now: Time) -> ArrayHealth {
        let is_overdue = |since: Time| now.since(since) >= HUNG_AFTER;
        if let Some(trouble) = self.array_trouble(now) {
            return ArrayHealth { array: Some(trouble), ..ArrayHealth::default() };
        }
        let failing = self.failures.iter().map(|(name, (_, why))| (name.to_string(), Trouble::Failing(why.clone())));
        let probes = self.volumes.iter().filter_map(|(name, target)| Some((name, target.probing_since?)));
        let waiting = self.requests.values().map(|(name, since)| (name, *since)).chain(probes);
        let hung = waiting.filter(|(_, since)| is_overdue(*since)).map(|(name, _)| (name.to_string(), Trouble::Hung));
        ArrayHealth { array: None, volumes: failing.chain(hung).collect() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Duration = Duration::from_millis(100);

    /// Runs an idle host with one client. From `onset` on, `hanging` is not answered. Gives the time until that shows.
    fn time_to_notice(hanging: &Probe, onset: Time) -> Duration {
        let (mut watch, mut now, mut unanswered) = (ArrayWatch::new(true), Time::default(), 0);
        while watch.health(now) == ArrayHealth::default() {
            now = now + STEP;
            assert!(now.since(onset) < Duration::from_secs(60), "it goes unnoticed");
            for probe in watch.poll_probes(now, || vec![volume(); 2]) {
                match probe == *hanging && now >= onset {
                    true => unanswered += 1,
                    false => watch.handle_probed(now, &probe, None),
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
        for hanging in [Probe::Marker, Probe::Volume(volume())] {
            for steps in 0..150 {
                assert!(time_to_notice(&hanging, Time::default() + STEP * steps) <= Duration::from_secs(11));
            }
        }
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
            for probe in watch.poll_probes(now, || vec![volume()]) {
                assert_eq!(probe, Probe::Marker);
                watch.handle_probed(now, &probe, None);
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
