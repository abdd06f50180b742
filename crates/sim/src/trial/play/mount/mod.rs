//! An array that can't fence, as a shared mount can't. Its sessions end by the file back end's own protocol
//! ([`blockpool_array::fencing`]), and this module stands where that back end has files, processes and a kernel.
//!
//! A mark stops no write. Writes end only by landing, or with their machine's power.

mod state;
mod threads;
mod turn;
mod writer;

pub(crate) use state::Mount;
pub(super) use writer::Request;

use super::world::World;
use crate::site::machine_of;
use crate::trial::model::plan::Scene;
use blockpool_array::Error;
use blockpool_array::fencing::{self, ALL_SESSIONS, Answering, Clock, Holder, LOOK_EVERY, StandIn, WriterId};
use blockpool_block::{ArrayError, ArrayOp, ArrayReply, ArrayResult, Incarnation, SessionId};
use std::rc::Rc;
use std::time::Duration;
use threads::Process;
use writer::{Files, Writer};

/// It is shorter than in the daemon, so that a holder is found silent in short faults.
const GRACE: Duration = Duration::from_secs(1);
/// How long the operator takes to deal with writes that no daemon can account for.
const OPERATOR_TAKES: Duration = Duration::from_secs(8);

/// Requests.
impl World {
    /// Gives None for an op that no writer makes.
    pub(super) fn hand_to_writer(
        &mut self,
        daemon: Incarnation,
        tag: u64,
        op: &ArrayOp,
    ) -> Result<Option<Rc<Request>>, ArrayError> {
        match op {
            ArrayOp::Write { session, volume, .. }
            | ArrayOp::Discard { session, volume, .. }
            | ArrayOp::Flush { session, volume }
                if self.plan.scene == Scene::SharedMount =>
            {
                let request = self.mount.writer_of(*session).take(WriterId::of(*session).1, volume.id);
                request.inspect(|it| it.reply_to.set(Some((daemon, tag)))).map(Some).ok_or(ArrayError::Fenced)
            }
            _ => Ok(None),
        }
    }

    /// True if the op opens or fences a session, and has been dealt with.
    pub(super) fn handle_on_mount(&mut self, daemon: Incarnation, tag: u64, op: &ArrayOp) -> bool {
        match op {
            ArrayOp::OpenSession if self.is_running(daemon) => {
                let session = self.next_session(daemon);
                let reply = self.array.open_session(session, daemon);
                self.answer_for_array(daemon, tag, Ok(reply));
            }
            ArrayOp::OpenSession => {}
            ArrayOp::Fence { session } => self.fence_on_mount(daemon, tag, *session),
            _ => return false,
        }
        true
    }

    fn next_session(&mut self, daemon: Incarnation) -> SessionId {
        let usable = self.mount.running_writer_of(daemon).filter(|writer| writer.sessions_opened.get() < ALL_SESSIONS);
        let writer = usable.unwrap_or_else(|| self.start_writer(daemon));
        writer.id().session(writer.sessions_opened.replace(writer.sessions_opened.get() + 1))
    }

    fn fence_on_mount(&mut self, asker: Incarnation, tag: u64, session: SessionId) {
        let (writer, number) = (self.mount.writer_of(session), WriterId::of(session).1);
        self.spawn(Process::Daemon(asker), async move |turn| {
            let answer = if writer.daemon == asker {
                writer.sent.give_up(&*turn, number).await
            } else {
                let answer = fencing::ask(&Files(writer, turn.clone()), &*turn, number, GRACE).await;
                answer.unwrap_or_else(|error| Err(Error::Failed(error.to_string())))
            };
            let result = answer.map(|()| ArrayReply::Done).map_err(ArrayError::from);
            move |world: &mut World| {
                world.see_answer(session, &result);
                world.answer_for_array(asker, tag, result);
            }
        });
    }

    fn see_answer(&mut self, session: SessionId, result: &ArrayResult) {
        self.trace(|| format!("a fence of {session:?} ends: {result:?}"));
        self.count("fence on a shared mount");
        let machine = self.mount.writer_of(session).machine();
        match result {
            Ok(_) => _ = self.mount.may_change.insert(session, Vec::new()),
            Err(ArrayError::StillWriting { volumes: Some(volumes) }) => {
                self.mount.may_change.entry(session).or_insert(volumes.clone()).retain(|it| volumes.contains(it));
            }
            Err(ArrayError::Silent) if self.is_reported_off(machine) => {
                self.go_dark(machine);
                self.end_sessions_on(machine);
                self.report_off(session);
                self.count("host reported off");
            }
            Err(_) => {}
        }
    }

    /// By the fence agent, or by the operator, who first switches off a machine that has no daemon.
    fn is_reported_off(&mut self, machine: usize) -> bool {
        self.nodes[machine].process.is_none() && self.dice.percent(70)
    }

    fn report_off(&mut self, session: SessionId) {
        let writer = self.mount.writer_of(session);
        self.spawn(Process::Operator, async move |turn| {
            _ = fencing::report_off(&Files(writer, turn), WriterId::of(session).1).await;
            |_: &mut World| {}
        });
    }
}

/// Processes and machines.
impl World {
    fn start_writer(&mut self, daemon: Incarnation) -> Rc<Writer> {
        let (id, kernel) = (WriterId(self.mount.writers.len() as u64), self.mount.kernel(machine_of(daemon)));
        let holds_lock = *self.mount.writes_end_with_process.get_or_insert_with(|| self.dice.percent(25));
        let holder = Holder { writer: id, host: kernel.boot.machine.clone(), boot: kernel.boot.clone(), holds_lock };
        let writer = Rc::new(Writer::new(holder, daemon, self.dice.one_of(&[0, 0, 50, 50, 100])));
        self.mount.writers.insert(id.0, writer.clone());
        self.trace(|| format!("{daemon:?} starts {id:?}, with sessions from {:?}", id.session(0)));

        let own = writer.clone();
        self.spawn(Process::Writer(id), async move |turn| {
            _ = Answering::new(Files(own.clone(), turn.clone())).until_all_is_fenced(&*turn, &own.taken).await;
            move |world: &mut World| world.end_writer(&own)
        });
        let task = Rc::new(());
        let is_current = Rc::downgrade(&task);
        self.mount.settling.insert(machine_of(daemon), task);
        self.spawn(Process::Daemon(daemon), async move |turn| {
            let listed = kernel.writers.iter().filter(|writer| !writer.is_cleared_away.get());
            let mut earlier =
                Vec::from_iter(listed.map(|it| StandIn::new(it.holder.clone(), Files(it.clone(), turn.clone()))));
            while !earlier.is_empty() && is_current.strong_count() > 0 {
                for mut stand_in in std::mem::take(&mut earlier) {
                    if !stand_in.for_earlier(&kernel, &*turn).await {
                        earlier.push(stand_in);
                    }
                }
                turn.sleep(LOOK_EVERY).await;
            }
            |_: &mut World| {}
        });
        writer
    }

    /// Kills the writer of the machine's daemon, and leaves the daemon running.
    pub fn kill_writer(&mut self, machine: usize) {
        let writer = self.mount.running_writer_of(self.nodes[machine].id);
        writer.inspect(|writer| self.end_writer(writer));
    }

    /// Call when a daemon has ended. Its writer may have ended with it, and so may the whole machine.
    pub(super) fn end_daemon_on_mount(&mut self, daemon: Incarnation) {
        let Some(writer) = self.mount.running_writer_of(daemon) else { return };
        match self.dice.index(4) {
            0 => _ = writer.taken.close_below(ALL_SESSIONS),
            1 => self.end_writer(&writer),
            _ => self.go_dark(machine_of(daemon)),
        }
    }

    /// Call when a daemon starts.
    pub(super) fn reboot_if_dark(&mut self, machine: usize) {
        if self.mount.dark.contains(&machine) {
            self.end_sessions_on(machine);
            self.mount.dark.remove(&machine);
            *self.mount.reboots.entry(machine).or_default() += 1;
        }
    }

    fn go_dark(&mut self, machine: usize) {
        self.trace(|| format!("machine {machine} goes dark"));
        self.mount.dark.insert(machine);
        self.mount.writers_on(machine).iter().for_each(|writer| drop(writer.end()));
    }

    fn end_sessions_on(&mut self, machine: usize) {
        for writer in self.mount.writers_on(machine) {
            writer.sessions().for_each(|session| self.array.end_session(session));
        }
    }

    fn end_writer(&mut self, writer: &Rc<Writer>) {
        let requests = writer.end();
        self.trace(|| format!("{:?} ends, with {} requests in flight", writer.id(), requests.len()));
        for (daemon, tag) in requests.iter().filter_map(|request| request.reply_to.take()) {
            self.answer_for_array(daemon, tag, Err(ArrayError::Failed("the writer has ended".into())));
        }
        if !requests.is_empty() && !writer.holder.holds_lock {
            self.call_operator(writer.clone());
        }
        writer.sent.close_below(ALL_SESSIONS);
        let (writer, kernel) = (writer.clone(), self.mount.kernel(writer.machine()));
        self.spawn(Process::Daemon(writer.daemon), async move |turn| {
            let mut stand_in = StandIn::new(writer.holder.clone(), Files(writer.clone(), turn.clone()));
            while !matches!(stand_in.for_own(&kernel, &*turn, &writer.sent).await, Ok(true)) {
                turn.sleep(LOOK_EVERY).await;
            }
            |_: &mut World| {}
        });
    }

    /// A writer that was killed in the middle of a write on NFS leaves its disks waiting for a reboot. A reboot is a
    /// crash, which the trial may have no room for. This operator has the server drop the writes, and then reports.
    fn call_operator(&mut self, writer: Rc<Writer>) {
        self.spawn(Process::Operator, async move |turn| {
            turn.sleep(OPERATOR_TAKES).await;
            move |world: &mut World| {
                if !writer.is_cleared_away.get() && !world.mount.dark.contains(&writer.machine()) {
                    writer.sessions().for_each(|session| world.array.end_session(session));
                    world.report_off(writer.id().session(ALL_SESSIONS - 1));
                    world.call_operator(writer);
                }
            }
        });
    }
}
