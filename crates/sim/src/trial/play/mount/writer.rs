//! A writer process, its marks on the mount, and what its machine knows of it.

use super::turn::Turn;
use crate::site::machine_of;
use blockpool_array::fencing::{Boot, Counter, Holder, Machine, Marks, Permit, Target, Unfinished, WriterId, Writes};
use blockpool_block::{Incarnation, SessionId, VolumeId};
use std::cell::{Cell, RefCell};
use std::io::{self, ErrorKind};
use std::rc::{Rc, Weak};

pub struct Writer {
    pub holder: Holder,
    pub daemon: Incarnation,
    /// The daemon's count of writes.
    pub sent: Writes,
    /// The writer's own count.
    pub taken: Writes,
    pub sessions_opened: Cell<u32>,
    in_flight: RefCell<Vec<Weak<Request>>>,
    /// Once the process has ended: what its list of writes in flight says.
    left_behind: RefCell<Option<Vec<Target>>>,
    counters: [Cell<u32>; 3],
    unfinished: RefCell<Option<Unfinished>>,
    /// How often the array has no room for `unfinished`.
    full_percent: u64,
    pub is_cleared_away: Cell<bool>,
}

/// A write, discard or flush that a writer has taken. It is in flight until it is dropped.
pub struct Request {
    /// None once the daemon has been told that it failed.
    pub reply_to: Cell<Option<(Incarnation, u64)>>,
    target: Target,
    sent: Cell<Option<Permit>>,
    _taken: Permit,
}

/// A writer's marks, as one thread reaches them.
pub struct Files(pub Rc<Writer>, pub Rc<Turn>);

/// A machine, as one daemon sees it.
pub struct Kernel {
    pub boot: Boot,
    pub writers: Vec<Rc<Writer>>,
}

impl Writer {
    pub fn new(holder: Holder, daemon: Incarnation, full_percent: u64) -> Writer {
        let (sent, taken, sessions_opened, in_flight, left_behind, counters, unfinished, is_cleared_away) =
            Default::default();
        Writer {
            holder,
            daemon,
            sent,
            taken,
            sessions_opened,
            in_flight,
            left_behind,
            counters,
            unfinished,
            full_percent,
            is_cleared_away,
        }
    }

    pub fn id(&self) -> WriterId {
        self.holder.writer
    }

    pub fn machine(&self) -> usize {
        machine_of(self.daemon)
    }

    pub fn sessions(&self) -> impl Iterator<Item = SessionId> {
        (0..self.sessions_opened.get()).map(|number| self.id().session(number))
    }

    pub fn is_running(&self) -> bool {
        self.left_behind.borrow().is_none()
    }

    /// None if the session is closed.
    pub fn take(&self, session: u32, volume: VolumeId) -> Option<Rc<Request>> {
        let (sent, _taken) = (Cell::new(Some(self.sent.permit(session, volume)?)), self.taken.permit(session, volume)?);
        let request = Rc::new(Request { reply_to: Cell::new(None), target: (session, volume), sent, _taken });
        let mut in_flight = self.in_flight.borrow_mut();
        in_flight.retain(|request| request.strong_count() > 0);
        in_flight.push(Rc::downgrade(&request));
        Some(request)
    }

    /// Ends the process, and gives the requests that it leaves to the kernel.
    pub fn end(&self) -> Vec<Rc<Request>> {
        let requests = self.requests();
        requests.iter().filter_map(|request| request.sent.take()).for_each(Permit::lose);
        self.left_behind.borrow_mut().get_or_insert(requests.iter().map(|request| request.target).collect());
        requests
    }

    fn requests(&self) -> Vec<Rc<Request>> {
        self.in_flight.borrow().iter().filter_map(Weak::upgrade).collect()
    }

    fn counter(&self, counter: Counter) -> io::Result<&Cell<u32>> {
        let is_gone = self.is_cleared_away.get() && !matches!(counter, Counter::Fenced);
        if is_gone { Err(ErrorKind::NotFound.into()) } else { Ok(&self.counters[counter as usize]) }
    }
}

impl Marks for Files {
    async fn get(&self, counter: Counter) -> io::Result<u32> {
        self.1.on_mount(|| self.0.counter(counter).map(Cell::get)).await
    }

    async fn set(&self, counter: Counter, value: u32) -> io::Result<()> {
        self.1.on_mount(|| self.0.counter(counter).map(|counter| counter.set(value))).await
    }

    async fn unfinished(&self) -> Option<Unfinished> {
        self.1.on_mount(|| Ok(self.0.unfinished.borrow().clone())).await.ok()?
    }

    async fn set_unfinished(&self, unfinished: &Unfinished) -> io::Result<()> {
        let write = || {
            if self.1.chance() < self.0.full_percent {
                return Err(ErrorKind::StorageFull.into());
            }
            self.0.unfinished.replace(Some(unfinished.clone()));
            Ok(())
        };
        self.1.on_mount(write).await
    }

    async fn reopen(&self) -> Option<Files> {
        Some(Files(self.0.clone(), self.1.clone()))
    }
}

impl Machine<Files> for Kernel {
    fn boot(&self) -> Boot {
        self.boot.clone()
    }

    /// A killed process keeps its lock until its last thread has left the kernel.
    async fn is_unlocked(&self, Files(writer, turn): &Files) -> bool {
        turn.on_mount(|| Ok(!writer.is_running() && writer.requests().is_empty())).await.unwrap_or(false)
    }

    fn writes_left_by(&self, id: WriterId) -> Option<Vec<Target>> {
        let writer = self.writers.iter().find(|writer| writer.id() == id)?;
        writer.left_behind.borrow().clone().filter(|_| !writer.holder.holds_lock && !writer.is_cleared_away.get())
    }

    async fn clear_away(&self, _: &Holder, Files(writer, turn): &Files) {
        let remove = || {
            writer.is_cleared_away.set(true);
            writer.unfinished.take();
            Ok(())
        };
        _ = turn.on_mount(remove).await;
    }
}
