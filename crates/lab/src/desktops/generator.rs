//! The event loop of one generator process: many desktops on one thread, with timers good to microseconds.

use std::collections::BTreeSet;
use std::io;
use std::os::fd::OwnedFd;
use std::time::{Duration, Instant};

use blockpool_block::Token;
use rustix::event::epoll::{self, EventData, EventFlags};
use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};

use super::attacher::Attacher;
use super::connection::{Connection, Endpoint, Transport};
use super::desktop::Desktop;
use super::so_far::{Saver, SoFar};
use super::virtio::Device;
use super::{Outage, Outcome, disk_name};
use crate::cluster::{Arrival, export_name};

/// The keys of events that are not a seat's.
const TIMER: u64 = u64::MAX;
const ATTACHER: u64 = u64::MAX - 1;
/// A gap shorter than this is spent polling, since going to sleep would take longer.
const SPIN: Duration = Duration::from_micros(15);
const PROGRESS_EVERY: Duration = Duration::from_millis(250);
/// Desktops leave a failing host a little after it fails, so that it never sees them hang up in good order.
const OUTAGE_NOTICED: Duration = Duration::from_millis(20);
const RECONNECT_DELAY: Duration = Duration::from_millis(100);
/// A desktop gives up after this many errors, which ends the run.
const MAX_ERRORS: u32 = 300;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Alarm {
    Desktop(usize),
    Outage(usize),
    Progress,
}

enum Plug {
    Off,
    Attaching { since: Duration },
    Open(Connection),
    Virtio(Box<Device>),
}

/// A desktop, and how it is plugged in.
struct Seat {
    desktop: Desktop,
    host: usize,
    plug: Plug,
    /// How its next start attaches.
    arrival: Arrival,
    /// Of its latest start.
    token: Option<Token>,
    alarm: Option<Duration>,
    awaits_room: bool,
    ready: bool,
    errors: u32,
}

pub struct Generator {
    seats: Vec<Seat>,
    attacher: Attacher,
    /// The hosts that this process can reach, by number.
    endpoints: Vec<(usize, Endpoint)>,
    outages: Vec<Outage>,
    start: Instant,
    alarms: BTreeSet<(Duration, Alarm)>,
    poll: OwnedFd,
    timer: OwnedFd,
    timer_set_for: Option<Duration>,
    ready: usize,
    outcome: Outcome,
}

impl Generator {
    pub fn new(
        desktops: Vec<Desktop>,
        attacher: Attacher,
        endpoints: Vec<(usize, Endpoint)>,
        outages: Vec<Outage>,
        start: Instant,
    ) -> io::Result<Generator> {
        let poll = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        let timer = rustix::time::timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        epoll::add(&poll, &timer, EventData::new_u64(TIMER), EventFlags::IN | EventFlags::ET)?;
        epoll::add(&poll, attacher.bell(), EventData::new_u64(ATTACHER), EventFlags::IN)?;
        let seat = |desktop: Desktop| {
            let (host, alarm) = (desktop.outcome.host, Some(desktop.outcome.power_on));
            let (plug, arrival) = (Plug::Off, Arrival::Start);
            Seat { desktop, host, plug, arrival, token: None, alarm, awaits_room: false, ready: false, errors: 0 }
        };
        let seats: Vec<Seat> = desktops.into_iter().map(seat).collect();
        let power_ons = seats.iter().enumerate().map(|(i, seat)| (seat.desktop.outcome.power_on, Alarm::Desktop(i)));
        let failures = outages.iter().enumerate().map(|(i, outage)| (outage.from + OUTAGE_NOTICED, Alarm::Outage(i)));
        let alarms = power_ons.chain(failures).chain([(Duration::ZERO, Alarm::Progress)]).collect();
        let outcome = Outcome::default();
        Ok(Generator {
            seats,
            attacher,
            endpoints,
            outages,
            start,
            alarms,
            poll,
            timer,
            timer_set_for: None,
            ready: 0,
            outcome,
        })
    }

    /// Runs until every desktop is ready, now and then telling `progress` how many are. Then stops them all.
    pub fn run(
        mut self,
        mut progress: impl FnMut(usize) -> io::Result<()>,
        saver: &mut Saver,
    ) -> anyhow::Result<(Vec<Desktop>, Outcome)> {
        std::thread::sleep(self.start.saturating_duration_since(Instant::now()));
        let last_outage = self.outages.iter().map(|outage| outage.from + 2 * OUTAGE_NOTICED).max().unwrap_or_default();
        let (mut events, mut arrivals) = (Vec::with_capacity(256), Vec::new());
        while self.ready < self.seats.len() || self.now() < last_outage {
            self.wait(&mut events)?;
            let has_attached = events.iter().any(|event| event.data.u64() == ATTACHER);
            // Every answer is taken and timed before any is checked, so that checking isn't counted as waiting.
            for seat in events.drain(..).map(|event| event.data.u64()).filter(|key| *key < ATTACHER) {
                let received = match &mut self.seats[seat as usize].plug {
                    Plug::Open(connection) => connection.receive(),
                    Plug::Virtio(device) => device.poll(),
                    Plug::Off | Plug::Attaching { .. } => continue,
                };
                arrivals.push((seat as usize, received, self.now()));
            }
            for (seat, received, at) in arrivals.drain(..) {
                received.and_then(|()| self.serve(seat, Some(at))).or_else(|error| self.fail(seat, &error))?;
            }
            for (seat, answer) in if has_attached { self.attacher.answers() } else { Vec::new() } {
                answer
                    .and_then(|(token, device)| self.connect(seat, token, device))
                    .or_else(|error| self.fail(seat, &error))?;
            }
            self.ring_alarms(&mut progress, saver)?;
        }
        saver.save(self.so_far());
        progress(self.ready)?;
        self.outcome.desktops = self.seats.iter().map(|seat| seat.desktop.outcome.clone()).collect();
        let tokens = self.seats.iter().filter_map(|seat| Some((seat.desktop.outcome.desktop, seat.token?))).collect();
        let desktops = self.seats.into_iter().map(|seat| seat.desktop).collect();
        self.attacher.detach(tokens)?;
        Ok((desktops, self.outcome))
    }

    fn so_far(&self) -> SoFar {
        let (now, mut so_far) = (self.now(), SoFar { outcome: self.outcome.clone(), booting: Vec::new() });
        for Seat { desktop, ready, .. } in self.seats.iter().filter(|seat| seat.desktop.outcome.power_on <= now) {
            if *ready {
                so_far.outcome.desktops.push(desktop.outcome.clone());
            } else {
                so_far.booting.push(desktop.outcome_at(now));
            }
        }
        so_far
    }

    fn now(&self) -> Duration {
        self.start.elapsed()
    }

    fn wait(&mut self, events: &mut Vec<epoll::Event>) -> io::Result<()> {
        let next = self.alarms.first().expect("progress is always due").0;
        let (left, zero) = (next.saturating_sub(self.now()), Timespec { tv_sec: 0, tv_nsec: 0 });
        if left >= SPIN && self.timer_set_for.replace(next) != Some(next) {
            let it_value = Timespec::try_from(left).map_err(io::Error::other)?;
            rustix::time::timerfd_settime(
                &self.timer,
                TimerfdTimerFlags::empty(),
                &Itimerspec { it_interval: zero, it_value },
            )?;
        }
        match epoll::wait(&self.poll, rustix::buffer::spare_capacity(events), (left < SPIN).then_some(&zero)) {
            Ok(_) | Err(rustix::io::Errno::INTR) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }

    fn ring_alarms(&mut self, progress: &mut impl FnMut(usize) -> io::Result<()>, saver: &mut Saver) -> io::Result<()> {
        let now = self.now();
        while let Some((_, alarm)) = self.alarms.first().copied().filter(|(at, _)| *at <= now) {
            self.alarms.pop_first();
            match alarm {
                Alarm::Desktop(seat) => {
                    self.seats[seat].alarm = None;
                    self.serve(seat, None).or_else(|error| self.fail(seat, &error))?;
                }
                Alarm::Outage(outage) => self.evacuate(self.outages[outage]),
                Alarm::Progress => {
                    progress(self.ready)?;
                    if saver.is_due() {
                        saver.save(self.so_far());
                    }
                    self.alarms.insert((now + PROGRESS_EVERY, Alarm::Progress));
                }
            }
        }
        Ok(())
    }

    /// Lets a desktop do all that it can: power on, take the answers that `arrived`, and send what is due.
    fn serve(&mut self, index: usize, arrived: Option<Duration>) -> io::Result<()> {
        let seat = &mut self.seats[index];
        let (desktop, outcome, start) = (&mut seat.desktop, &mut self.outcome, self.start);
        let next = match &mut seat.plug {
            Plug::Off | Plug::Attaching { .. } => return self.power_on(index),
            Plug::Open(connection) => {
                let next = take_turn(desktop, connection, arrived, start, outcome)?;
                if connection.send()? == seat.awaits_room {
                    seat.awaits_room = !seat.awaits_room;
                    let interest = if seat.awaits_room { EventFlags::IN | EventFlags::OUT } else { EventFlags::IN };
                    epoll::modify(&self.poll, connection.socket(), EventData::new_u64(index as u64), interest)?;
                }
                next
            }
            // Sending also takes the answers that have come meanwhile, and no interrupt need follow for those.
            Plug::Virtio(device) => {
                let mut arrived = arrived;
                loop {
                    let next = take_turn(desktop, &mut **device, arrived, start, outcome)?;
                    device.poll()?;
                    if !device.has_answers() {
                        break next;
                    }
                    arrived = Some(start.elapsed());
                }
            }
        };
        // A ready desktop stays connected, as a running VM does.
        if !seat.ready && seat.desktop.is_ready(start.elapsed()) {
            if let Plug::Open(connection) = &mut seat.plug {
                connection.rest();
            }
            seat.ready = true;
            self.ready += 1;
        }
        self.set_alarm(index, next);
        Ok(())
    }

    fn power_on(&mut self, index: usize) -> io::Result<()> {
        let now = self.now();
        let up = |host: usize| !self.outages.iter().any(|outage| outage.covers(host, now));
        let choices: Vec<&(usize, Endpoint)> = self.endpoints.iter().filter(|(host, _)| up(*host)).collect();
        let seat = &mut self.seats[index];
        let number = seat.desktop.outcome.desktop;
        let elsewhere = choices.get(blockpool_block::mix(number.into()) as usize % choices.len().max(1));
        let Some((host, _)) = choices.iter().find(|(host, _)| *host == seat.host).or(elsewhere) else {
            self.set_alarm(index, Some(now + RECONNECT_DELAY));
            return Ok(());
        };
        seat.host = *host;
        if !self.attacher.is_needed() {
            return self.connect(index, None, None);
        }
        seat.plug = Plug::Attaching { since: now };
        self.attacher.begin(index, number, seat.host, std::mem::replace(&mut seat.arrival, Arrival::Restart));
        Ok(())
    }

    fn connect(&mut self, index: usize, token: Option<Token>, device: Option<Box<Device>>) -> io::Result<()> {
        let (now, seat) = (self.now(), &mut self.seats[index]);
        if let Plug::Attaching { since } = seat.plug {
            self.outcome.attaches.record(now - since);
        }
        seat.token = token;
        if let Some(mut device) = device {
            let key = EventData::new_u64(index as u64);
            epoll::add(&self.poll, device.interrupts(), key, EventFlags::IN | EventFlags::ET)?;
            seat.plug = Plug::Virtio(device);
            return self.serve(index, Some(now));
        }
        let (_, endpoint) = self.endpoints.iter().find(|(host, _)| *host == seat.host).expect("its host was a choice");
        let connection = Connection::open(endpoint, export_name(&disk_name(seat.desktop.outcome.desktop), token))?;
        epoll::add(&self.poll, connection.socket(), EventData::new_u64(index as u64), EventFlags::IN)?;
        seat.plug = Plug::Open(connection);
        Ok(())
    }

    fn fail(&mut self, index: usize, error: &io::Error) -> io::Result<()> {
        let (now, seat) = (self.now(), &mut self.seats[index]);
        if let Some(outage) = self.outages.iter().find(|outage| outage.covers(seat.host, now)) {
            self.restart(index, outage.from, now);
            return Ok(());
        }
        let problem = format!("desktop {} on host {} at {now:.3?}: {error}", seat.desktop.outcome.desktop, seat.host);
        seat.errors += 1;
        if seat.errors >= MAX_ERRORS {
            return Err(io::Error::other(problem));
        }
        self.outcome.errors += 1;
        self.outcome.describe(problem);
        self.restart(index, now, now + RECONNECT_DELAY);
        Ok(())
    }

    fn evacuate(&mut self, outage: Outage) {
        for index in 0..self.seats.len() {
            if self.seats[index].host == outage.host && !matches!(self.seats[index].plug, Plug::Off) {
                self.restart(index, outage.from, self.now());
            }
        }
    }

    fn restart(&mut self, index: usize, lost_at: Duration, boot_at: Duration) {
        let seat = &mut self.seats[index];
        self.ready -= usize::from(seat.ready);
        self.attacher.cancel(index);
        (seat.plug, seat.awaits_room, seat.ready) = (Plug::Off, false, false);
        seat.desktop.restart(lost_at);
        self.set_alarm(index, Some(boot_at));
    }

    fn set_alarm(&mut self, index: usize, at: Option<Duration>) {
        if let Some(old) = std::mem::replace(&mut self.seats[index].alarm, at) {
            self.alarms.remove(&(old, Alarm::Desktop(index)));
        }
        self.alarms.extend(at.map(|at| (at, Alarm::Desktop(index))));
    }
}

/// Says when the desktop's next request is due.
fn take_turn(
    desktop: &mut Desktop,
    transport: &mut impl Transport,
    arrived: Option<Duration>,
    start: Instant,
    outcome: &mut Outcome,
) -> io::Result<Option<Duration>> {
    if let Some(at) = arrived {
        desktop.handle_replies(transport, at, outcome)?;
    }
    Ok(desktop.issue(transport, start.elapsed(), outcome))
}
