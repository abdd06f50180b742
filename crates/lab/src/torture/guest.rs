//! A VM as its disk sees it: it works, migrates, crashes, is given up for dead and restarts elsewhere.

use super::Draw;
use super::history::{Action, Time, Via};
use super::line::{Dialler, Line, lock};
use super::workload::{Mix, Workload};
use blockpool_block::Random;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep};

/// As under QEMU.
const DEPTH: usize = 16;
const SHORTEST_TICK: Duration = Duration::from_millis(4);

#[derive(Clone, Copy)]
pub struct Habits {
    pub mix: Mix,
    pub requests_per_second: u32,
    /// How long it stays on a host, on average. With none, only for as long as the host lives.
    pub stay: Option<Duration>,
    /// Besides migrating, it may crash or power off.
    pub restarts: bool,
    /// After a stall this long it is restarted elsewhere. With none, it waits for its host.
    pub patience: Option<Duration>,
    /// The longest that a connection which it has left goes on reading.
    pub linger: Duration,
}

impl Habits {
    /// The same guest on a clock that is `factor` times slower.
    pub fn slowed(self, factor: u32) -> Habits {
        Habits {
            requests_per_second: self.requests_per_second.div_ceil(factor),
            stay: self.stay.map(|stay| stay * factor),
            patience: self.patience.map(|patience| patience * factor),
            ..self
        }
    }
}

/// A running guest.
pub struct Guest {
    pub export: usize,
    shared: Arc<Mutex<Shared>>,
    task: JoinHandle<()>,
}

struct Shared {
    habits: Habits,
    is_stopping: bool,
    /// Its host and its connection, while it is at work and no move is under way.
    at_work: Option<(usize, Line)>,
    working_since: Time,
    migrations: u64,
    restarts: u64,
}

enum Interruption {
    Lost,
    Stalled,
    Stopping,
}

struct Vm {
    dialler: Dialler,
    export: usize,
    shared: Arc<Mutex<Shared>>,
    workload: Workload,
    random: Random,
    host: usize,
    previous_host: usize,
    left_behind: Vec<(usize, Line)>,
}

impl Guest {
    pub fn start(dialler: &Dialler, export: usize, host: usize, habits: Habits, seed: u64) -> Guest {
        static STARTED: AtomicU32 = AtomicU32::new(0);
        let mut random = Random::new(seed);
        let index = STARTED.fetch_add(1, Ordering::Relaxed);
        let workload = Workload::new(index, &dialler.recorder.history().exports[export], random.next_u64());
        let shared = Shared { habits, is_stopping: false, at_work: None, working_since: 0, migrations: 0, restarts: 0 };
        let (shared, dialler) = (Arc::new(Mutex::new(shared)), dialler.clone());
        let left_behind = Vec::new();
        let vm =
            Vm { dialler, export, shared: shared.clone(), workload, random, host, previous_host: host, left_behind };
        Guest { export, shared, task: tokio::spawn(vm.run()) }
    }

    /// A guest like this one, which has stopped, and whose moves it goes on counting.
    pub fn start_again(&self, dialler: &Dialler, export: usize, host: usize, seed: u64) -> Guest {
        let (guest, (migrations, restarts)) = (Guest::start(dialler, export, host, self.habits(), seed), self.moves());
        lock(&guest.shared).migrations += migrations;
        lock(&guest.shared).restarts += restarts;
        guest
    }

    pub fn habits(&self) -> Habits {
        lock(&self.shared).habits
    }

    pub fn set_habits(&self, habits: Habits) {
        lock(&self.shared).habits = habits;
    }

    /// Its host, unless it is on the move.
    pub fn host(&self) -> Option<usize> {
        lock(&self.shared).at_work.as_ref().map(|(host, _)| *host)
    }

    /// Both a read and a write that it sent at this time or later have succeeded.
    pub fn working_since(&self) -> Time {
        lock(&self.shared).working_since
    }

    /// Like `working_since`, but counting only the connection that it is at work on.
    pub fn working_here_since(&self) -> Time {
        lock(&self.shared).at_work.as_ref().map_or(0, |(_, line)| line.working_since())
    }

    /// How often it has migrated, and how often it has started again with a new connection.
    pub fn moves(&self) -> (u64, u64) {
        let shared = lock(&self.shared);
        (shared.migrations, shared.restarts)
    }

    /// It waits for its open requests, and disconnects.
    pub fn stop(&self) {
        lock(&self.shared).is_stopping = true;
    }

    pub fn has_stopped(&self) -> bool {
        self.task.is_finished()
    }
}

impl Vm {
    async fn run(mut self) {
        while !lock(&self.shared).is_stopping {
            self.hang_up_on(self.host);
            match self.dialler.connect(self.export, Via::Host(self.host)).await {
                Ok(line) => self.live(line).await,
                Err(_) => {
                    self.host = self.other_host();
                    sleep(SHORTEST_TICK).await;
                }
            }
        }
        self.left_behind.iter().for_each(|(_, line)| line.hang_up());
    }

    /// From power-on, through any migrations, until it is down. Leaves in `host` where to start again.
    async fn live(&mut self, mut line: Line) {
        let interruption = loop {
            let outcome = match self.stay(&line).await {
                Ok(()) if self.habits().restarts && self.random.one_in(2) => return self.go_down(line).await,
                Ok(()) => self.migrate(&mut line).await,
                Err(interruption) => Err(interruption),
            };
            if let Err(interruption) = outcome {
                break interruption;
            }
        };
        match interruption {
            Interruption::Stopping => {
                while line.in_flight() > 0 {
                    sleep(SHORTEST_TICK).await;
                }
                return;
            }
            Interruption::Stalled if self.random.one_in(2) => self.leave_behind(line),
            Interruption::Stalled | Interruption::Lost => line.hang_up(),
        }
        lock(&self.shared).restarts += 1;
        if matches!(interruption, Interruption::Stalled) || self.random.one_in(2) {
            self.move_to(|vm| vm.other_host());
        }
    }

    async fn stay(&mut self, line: &Line) -> Result<(), Interruption> {
        lock(&self.shared).at_work = Some((self.host, line.clone()));
        let (began, share) = (Instant::now(), 2.0 * self.random.fraction());
        let is_over = |habits: Habits| habits.stay.is_some_and(|stay| began.elapsed() > stay.mul_f64(share));
        let mut outcome = Ok(());
        while outcome.is_ok() && !is_over(self.habits()) {
            outcome = self.tick(line).await;
        }
        lock(&self.shared).at_work = None;
        outcome
    }

    /// Crashes with writes in flight and starts again at once, or powers off for a while.
    async fn go_down(&mut self, line: Line) {
        for _ in 0..4 {
            let (action, sector, sectors) = self.workload.next(self.habits().mix);
            line.send(action, sector, sectors);
        }
        tokio::task::yield_now().await;
        line.hang_up();
        lock(&self.shared).restarts += 1;
        if self.random.one_in(3) {
            sleep(self.random.millis(0, 3000)).await;
        }
        self.move_to(|vm| vm.random.index(vm.dialler.hosts.len()));
    }

    /// As QEMU does it: the destination reads while the source still writes, and the source flushes after the switch.
    async fn migrate(&mut self, line: &mut Line) -> Result<(), Interruption> {
        let goes_back = self.previous_host != self.host && self.random.one_in(2);
        let host = if goes_back { self.previous_host } else { self.other_host() };
        self.hang_up_on(host);
        let (dialler, export) = (self.dialler.clone(), self.export);
        let connecting = tokio::spawn(async move { dialler.connect(export, Via::Host(host)).await });
        while !connecting.is_finished() {
            self.tick(line).await?;
        }
        let Ok(Ok(destination)) = connecting.await else { return Ok(()) };
        for _ in 0..1 + self.random.below(8) {
            let (action, sector, sectors) = self.workload.hot_read();
            destination.send(action, sector, sectors);
            self.tick(line).await?;
        }
        while line.in_flight() > 0 {
            sleep(Duration::from_millis(1)).await;
            self.look_at(line)?;
        }
        self.leave_behind(std::mem::replace(line, destination));
        self.move_to(|_| host);
        lock(&self.shared).migrations += 1;
        Ok(())
    }

    async fn tick(&mut self, line: &Line) -> Result<(), Interruption> {
        let habits = self.habits();
        let tick = (Duration::from_secs(1) / habits.requests_per_second).max(SHORTEST_TICK);
        let began = Instant::now();
        sleep(tick.mul_f64(2.0 * self.random.fraction())).await;
        self.look_at(line)?;
        let due = began.elapsed().as_secs_f64() * f64::from(habits.requests_per_second) + self.random.fraction();
        for _ in 0..(due as usize).min(DEPTH.saturating_sub(line.in_flight())) {
            let (action, sector, sectors) = self.workload.next(habits.mix);
            line.send(action, sector, sectors);
        }
        Ok(())
    }

    fn look_at(&self, line: &Line) -> Result<(), Interruption> {
        let mut shared = lock(&self.shared);
        shared.working_since = shared.working_since.max(line.working_since());
        match shared.habits.patience {
            _ if line.is_lost() => Err(Interruption::Lost),
            _ if shared.is_stopping => Err(Interruption::Stopping),
            Some(patience) if line.stall() > patience => Err(Interruption::Stalled),
            _ => Ok(()),
        }
    }

    /// The connection goes on reading what the guest now overwrites elsewhere, without waiting for answers: a host
    /// that wakes from a pause then finds reads which it must not answer from what it has.
    fn leave_behind(&mut self, line: Line) {
        line.abandon();
        self.left_behind.retain(|(_, line)| !line.is_lost());
        self.left_behind.push((self.host, line.clone()));
        let end = Instant::now() + self.habits().linger.mul_f64(self.random.fraction());
        let mut workload = self.workload.clone();
        tokio::spawn(async move {
            sleep(SHORTEST_TICK).await;
            line.send(Action::Flush, 0, 0);
            while Instant::now() < end && !line.is_lost() {
                let (action, sector, sectors) = workload.hot_read();
                line.send(action, sector, sectors);
                sleep(Duration::from_millis(100)).await;
            }
            line.hang_up();
        });
    }

    /// One host never runs the same VM twice, and couldn't tell which of the two is the ghost.
    fn hang_up_on(&mut self, host: usize) {
        self.left_behind.extract_if(.., |(there, _)| *there == host).for_each(|(_, line)| line.hang_up());
    }

    fn move_to(&mut self, choose: impl FnOnce(&mut Vm) -> usize) {
        (self.previous_host, self.host) = (self.host, choose(self));
    }

    fn other_host(&mut self) -> usize {
        let hosts = self.dialler.hosts.len();
        (self.host + 1 + self.random.index(hosts - 1)) % hosts
    }

    fn habits(&self) -> Habits {
        lock(&self.shared).habits
    }
}
