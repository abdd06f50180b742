//! The threads that run the fencing protocol. Each is a future, which stops at every sleep, and before and after every
//! request to the mount.

use super::turn::Turn;
use crate::site::machine_of;
use crate::trial::model::plan::Fault;
use crate::trial::play::world::World;
use blockpool_array::fencing::WriterId;
use blockpool_block::{Incarnation, Time};
use std::cell::Cell;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{self, Poll, Waker};
use std::time::Duration;

/// A thread ends with its process, and stands still while its machine's daemon is paused.
#[derive(Clone, Copy)]
pub enum Process {
    Daemon(Incarnation),
    Writer(WriterId),
    /// A command on a machine that has no faults.
    Operator,
}

/// What a thread does to the world as it ends.
pub type Ending = Box<dyn FnOnce(&mut World)>;

struct Thread {
    process: Process,
    turn: Rc<Turn>,
    future: Pin<Box<dyn Future<Output = Ending>>>,
}

impl World {
    pub(super) fn spawn<End: FnOnce(&mut World) + 'static>(
        &mut self,
        process: Process,
        work: impl AsyncFnOnce(Rc<Turn>) -> End + 'static,
    ) {
        let turn = Rc::new(Turn { sleeps_for: Cell::new(Some(Duration::ZERO)), ..Turn::default() });
        let shared = turn.clone();
        let future = Box::pin(async move { Box::new(work(shared).await) as Ending });
        self.resume_at(self.now, Thread { process, turn, future });
    }

    fn resume_at(&mut self, at: Time, thread: Thread) {
        self.at(at, |world| Ok(world.resume(thread)));
    }

    fn resume(&mut self, mut thread: Thread) {
        let machine = match thread.process {
            Process::Daemon(daemon) if self.is_running(daemon) => Some(machine_of(daemon)),
            Process::Writer(id) if self.mount.writers[&id.0].is_running() => Some(self.mount.writers[&id.0].machine()),
            Process::Operator => None,
            _ => return,
        };
        if let Some(node) = machine.map(|index| &self.nodes[index]) {
            let waits_for_mount = thread.turn.sleeps_for.get().is_none();
            let held_until = node.paused_until.max(if waits_for_mount { node.array_cut_until } else { self.now });
            if held_until > self.now {
                return self.resume_at(held_until, thread);
            }
        }
        thread.turn.now.set(self.now);
        thread.turn.chance.set(self.dice.within(0..100));
        // One fence takes some twenty turns.
        thread.turn.mount_fails.set(self.has(Fault::ArrayFlaky) && self.dice.percent(2));
        match thread.future.as_mut().poll(&mut task::Context::from_waker(Waker::noop())) {
            Poll::Ready(ending) => ending(self),
            Poll::Pending => {
                let delay = thread.turn.sleeps_for.get().unwrap_or_else(|| self.mount_delay());
                self.resume_at(self.now + delay, thread);
            }
        }
    }

    fn mount_delay(&mut self) -> Duration {
        if self.has(Fault::ArrayHangs) && self.dice.percent(1) {
            self.dice.millis(5.0, 8000.0)
        } else {
            self.dice.millis(0.5, 3.0)
        }
    }
}
