//! Answering in a dead writer's place, and what proves that its writes are over.

use super::answering::Answering;
use super::clock::Clock;
use super::marks::{ALL_SESSIONS, Counter, Marks, WriterId};
use super::writes::{Target, Writes};
use blockpool_block::planted;
use std::io;

/// Where a writer runs. It is recorded on the mount before the writer's first session.
#[derive(Clone)]
pub struct Holder {
    pub writer: WriterId,
    pub host: String,
    pub boot: Boot,
    /// Its writes end with its process, as they don't on NFS, and it holds a lock for as long as it lives.
    pub holds_lock: bool,
}

/// One run of a machine's kernel. Either id is empty if it is unknown.
#[derive(Clone)]
pub struct Boot {
    pub machine: String,
    pub id: String,
}

/// What a daemon can find out about the writers of its own machine.
pub trait Machine<M: Marks> {
    fn boot(&self) -> Boot;

    /// Whether writes to this mount end with their process, and nobody has the writer's lock.
    async fn is_unlocked(&self, marks: &M) -> bool;

    /// What the writer had in flight when it ended, by its own list. None if it still runs, or left no list.
    fn writes_left_by(&self, writer: WriterId) -> Option<Vec<Target>>;

    /// Removes all that the writer has left, except [`Counter::Fenced`].
    async fn clear_away(&self, holder: &Holder, marks: &M);
}

/// A daemon's part for one of its host's writers. The daemon repeats it until the writer is *settled*: all its sessions
/// are marked as fenced, and its other marks are cleared away.
pub struct StandIn<M> {
    holder: Holder,
    answering: Answering<M>,
}

impl<M: Marks> StandIn<M> {
    pub fn new(holder: Holder, marks: M) -> StandIn<M> {
        StandIn { holder, answering: Answering::new(marks) }
    }

    pub fn writer(&self) -> WriterId {
        self.holder.writer
    }

    pub fn marks(&self) -> &M {
        &self.answering.marks
    }

    /// For a dead writer that this daemon started. The daemon's own `writes` say which were never answered, so only
    /// their volumes wait for proof. True once the writer is settled.
    pub async fn for_own(
        &mut self,
        machine: &impl Machine<M>,
        clock: &impl Clock,
        writes: &Writes,
    ) -> io::Result<bool> {
        let is_marked = self.answering.marks.get(Counter::Fenced).await.is_ok_and(|fenced| fenced == ALL_SESSIONS);
        if is_marked || self.has_surely_ended(machine).await || planted!(UnansweredWriteIsOver) {
            writes.forget_lost();
        }
        let is_fenced = is_marked || self.answering.answer(clock, writes).await? == ALL_SESSIONS;
        Ok(is_fenced && self.settle(machine).await?)
    }

    /// For any other writer of this host, which may still run. True once the writer is settled.
    pub async fn for_earlier(&mut self, machine: &impl Machine<M>, clock: &impl Clock) -> bool {
        // The list is never flushed, so it says nothing in a later boot.
        let is_of_this_boot = !self.holder.boot.id.is_empty() && self.holder.boot.id == machine.boot().id;
        if is_of_this_boot && let Some(mut lost) = machine.writes_left_by(self.holder.writer) {
            lost.retain(|_| !planted!(ListedWriteIsOver));
            _ = self.answering.answer(clock, &Writes::of_dead_writer(lost)).await;
        }
        self.settle(machine).await.unwrap_or(false)
    }

    async fn settle(&self, machine: &impl Machine<M>) -> io::Result<bool> {
        let marks = &self.answering.marks;
        if marks.get(Counter::Fenced).await? < ALL_SESSIONS {
            if !self.has_surely_ended(machine).await {
                return Ok(false);
            }
            marks.raise(Counter::Fenced, ALL_SESSIONS).await?;
        }
        machine.clear_away(&self.holder, marks).await;
        Ok(true)
    }

    /// Whether this machine can tell that the kernel holds none of the writer's writes.
    async fn has_surely_ended(&self, machine: &impl Machine<M>) -> bool {
        let (then, now) = (&self.holder.boot, machine.boot());
        if now.machine != then.machine {
            return false;
        }
        if now.id != then.id || planted!(RestartIsReboot) {
            return [&now.machine, &now.id, &then.id].iter().all(|id| !id.is_empty());
        }
        self.holder.holds_lock && machine.is_unlocked(&self.answering.marks).await
    }
}
