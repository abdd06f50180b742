//! A VM as its disk sees it: it works, migrates, crashes, is given up for dead and restarts elsewhere.
//!
//! Its manager attaches the disk for each start, hands it over after each migration, and detaches it in the end.

use super::Draw;
use super::dialler::{Dialler, Grant};
use super::history::{Action, Time};
use super::line::{Line, lock};
use super::workload::{Mix, Workload};
use crate::cluster::Manager;
use blockpool_block::Random;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep};

/// As under QEMU.
const DEPTH: usize = 16;
const SHORTEST_TICK: Duration = Duration::from_millis(4);
/// Before a manager runs a command again that has failed.
const RETRY_AFTER: Duration = Duration::from_millis(100);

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
    /// The longest that a connection which it has left goes on reading and trying to write.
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
    /// Ends the latest migration. The guest is at work on the destination meanwhile, where its writes wait.
    handover: Option<JoinHandle<()>>,
    migrations: u64,
    restarts: u64,
}

impl Shared {
    fn awaits_handover(&self) -> bool {
        self.handover.as_ref().is_some_and(|handover| !handover.is_finished())
    }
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
    /// What it has been started with on `host`.
    grant: Option<Grant>,
    left_behind: Vec<Line>,
}

impl Guest {
    pub fn start(dialler: &Dialler, export: usize, host: usize, habits: Habits, seed: u64) -> Guest {
        static STARTED: AtomicU32 = AtomicU32::new(0);
        let mut random = Random::new(seed);
        let index = STARTED.fetch_add(1, Ordering::Relaxed);
        let workload = Workload::new(index, &dialler.recorder.history().exports[export], random.next_u64());
        let shared = Shared {
            habits,
            is_stopping: false,
            at_work: None,
            working_since: 0,
            handover: None,
            migrations: 0,
            restarts: 0,
        };
        let (shared, mut dialler) = (Arc::new(Mutex::new(shared)), dialler.clone());
        if habits.mix == Mix::ReadOnly {
            dialler.manager = Arc::new(Manager::Needless);
        }
        let (previous_host, grant, left_behind) = (host, None, Vec::new());
        let vm =
            Vm { dialler, export, shared: shared.clone(), workload, random, host, previous_host, grant, left_behind };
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

    /// Like `working_since`, but counting only the connection that it is at work on, once that needs no command any more.
    pub fn working_here_since(&self) -> Time {
        let shared = lock(&self.shared);
        shared.at_work.as_ref().filter(|_| !shared.awaits_handover()).map_or(0, |(_, line)| line.working_since())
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
            match self.boot().await {
                Ok((grant, line)) => self.live(grant, line).await,
                Err(_) => {
                    (self.host, self.grant) = (self.other_host(), None);
                    sleep(RETRY_AFTER).await;
                }
            }
        }
        self.left_behind.iter().for_each(Line::hang_up);
        self.cancel_handover();
        if let Some(grant) = self.grant {
            // If a fault is in the way, the disk stays attached, as after a crash of the manager.
            _ = self.dialler.detach(grant).await;
        }
    }

    /// A VM that has only lost its connection makes a new one with the token that it has.
    async fn boot(&mut self) -> anyhow::Result<(Grant, Line)> {
        let grant = match self.grant {
            Some(grant) => grant,
            None => {
                self.cancel_handover();
                *self.grant.insert(self.dialler.attach(self.export, self.host).await?)
            }
        };
        Ok((grant, self.dialler.open(grant).await?))
    }

    fn cancel_handover(&self) {
        lock(&self.shared).handover.take().inspect(|handover| handover.abort());
    }

    /// From power-on, through any migrations, until it is down. Leaves in `host` where to start again.
    async fn live(&mut self, mut grant: Grant, mut line: Line) {
        let interruption = loop {
            let outcome = match self.stay(&line).await {
                Ok(()) if self.habits().restarts && self.random.one_in(2) => return self.go_down(line).await,
                Ok(()) => self.migrate(&mut grant, &mut line).await,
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
            Interruption::Stalled if self.random.one_in(2) => self.leave_behind(grant, line),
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
    async fn migrate(&mut self, grant: &mut Grant, line: &mut Line) -> Result<(), Interruption> {
        while lock(&self.shared).awaits_handover() {
            self.tick(line).await?;
        }
        let goes_back = self.previous_host != self.host && self.random.one_in(2);
        let host = if goes_back { self.previous_host } else { self.other_host() };
        let (dialler, export) = (self.dialler.clone(), self.export);
        let arriving = async move {
            let incoming = dialler.attach_incoming(export, host).await?;
            anyhow::Ok((incoming, dialler.open(incoming).await?))
        };
        let Ok((incoming, destination)) = self.work_during(line, arriving).await? else { return Ok(()) };
        for _ in 0..1 + self.random.below(8) {
            let (action, sector, sectors) = self.workload.hot_read();
            destination.send(action, sector, sectors);
            self.tick(line).await?;
        }
        while line.in_flight() > 0 {
            sleep(Duration::from_millis(1)).await;
            self.look_at(line)?;
        }
        let (dialler, source) = (self.dialler.clone(), std::mem::replace(grant, incoming));
        lock(&self.shared).handover = Some(tokio::spawn(async move {
            while dialler.handover(source, incoming).await.is_err() {
                sleep(RETRY_AFTER).await;
            }
        }));
        self.leave_behind(source, std::mem::replace(line, destination));
        self.move_to(|_| host);
        self.grant = Some(incoming);
        lock(&self.shared).migrations += 1;
        Ok(())
    }

    /// An interruption ends the job.
    async fn work_during<T>(&mut self, line: &Line, job: impl Future<Output = T>) -> Result<T, Interruption> {
        let mut job = std::pin::pin!(job);
        loop {
            tokio::select! {
                outcome = &mut job => return Ok(outcome),
                ticked = self.tick(line) => ticked?,
            }
        }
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
    /// Once its token is gone it also tries one write, which nobody may ever see.
    fn leave_behind(&mut self, grant: Grant, line: Line) {
        line.abandon();
        self.left_behind.retain(|line| !line.is_lost());
        self.left_behind.push(line.clone());
        let (dialler, mut write) = (self.dialler.clone(), Some(self.workload.hot_write()));
        let end = Instant::now() + self.habits().linger.mul_f64(self.random.fraction());
        let mut workload = self.workload.clone();
        tokio::spawn(async move {
            sleep(SHORTEST_TICK).await;
            line.send(Action::Flush, 0, 0);
            while Instant::now() < end && !line.is_lost() {
                let write = write.take_if(|_| dialler.is_revoked(grant));
                let (action, sector, sectors) = write.unwrap_or_else(|| workload.hot_read());
                line.send(action, sector, sectors);
                sleep(Duration::from_millis(100)).await;
            }
            line.hang_up();
        });
    }

    /// The next start there needs a new attachment.
    fn move_to(&mut self, choose: impl FnOnce(&mut Vm) -> usize) {
        (self.previous_host, self.host, self.grant) = (self.host, choose(self), None);
    }

    fn other_host(&mut self) -> usize {
        let hosts = self.dialler.hosts.len();
        (self.host + 1 + self.random.index(hosts - 1)) % hosts
    }

    fn habits(&self) -> Habits {
        lock(&self.shared).habits
    }
}
