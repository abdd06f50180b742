//! An array that can't fence, as a shared mount can't. Its sessions end by the file back end's own protocol
//! ([`blockpool_array::fencing`]), and this module stands where that back end has files, processes and a kernel.
//!
//! A mark stops no write. Writes end only by landing, or with their machine's power.

mod threads;
mod writer;

pub(super) use threads::Thread;
pub(super) use writer::Request;

use super::{Cluster, Event, Notice, machine_of};
use crate::queue::MILLISECOND;
use blockpool_array::Error;
use blockpool_array::fencing::{self, ALL_SESSIONS, Answering, Boot, Clock, Holder, LOOK_EVERY, StandIn, WriterId};
use blockpool_block::{ArrayError, ArrayOp, ArrayReply, ArrayResult, Incarnation, Map, SessionId, Set, VolumeId};
use blockpool_host::Input;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;
use threads::Process;
use writer::{Files, Kernel, Writer};

/// It is shorter than in the daemon, so that a holder is found silent in short faults.
const GRACE: Duration = Duration::from_secs(1);
/// How long the operator takes to deal with writes that no daemon can account for.
const OPERATOR_TAKES: Duration = Duration::from_secs(8);

#[derive(Default)]
pub(super) struct Mount {
    writers: BTreeMap<u64, Rc<Writer>>,
    /// As on a cluster file system, and not on NFS. It is chosen when the first writer starts.
    writes_end_with_process: Option<bool>,
    /// By machine. The thread that settles its earlier writers ends when this is replaced.
    settling: Map<usize, Rc<()>>,
    reboots: Map<usize, u32>,
    /// The machines that have died as a whole. What they had sent may land until they are reported off, or start again.
    dark: Set<usize>,
    /// For each session that a fence has answered for, the volumes that it said the session could still change.
    may_change: Map<SessionId, Vec<VolumeId>>,
    has_had_report: bool,
}

impl Mount {
    fn writer_of(&self, session: SessionId) -> Rc<Writer> {
        self.writers[&WriterId::of(session).0.0].clone()
    }

    fn writers_on(&self, machine: usize) -> Vec<Rc<Writer>> {
        self.writers.values().filter(|writer| writer.machine() == machine).cloned().collect()
    }

    fn running_writer_of(&self, daemon: Incarnation) -> Option<Rc<Writer>> {
        self.writers.values().find(|writer| writer.daemon == daemon && writer.is_running()).cloned()
    }

    fn kernel(&self, machine: usize) -> Kernel {
        let id = self.reboots.get(&machine).unwrap_or(&0).to_string();
        Kernel { boot: Boot { machine: machine.to_string(), id }, writers: self.writers_on(machine) }
    }
}

/// Requests.
impl Cluster {
    /// Gives None for an op that no writer makes.
    pub(super) fn hand_to_writer(&mut self, op: &ArrayOp) -> Result<Option<Rc<Request>>, ArrayError> {
        match op {
            ArrayOp::Write { session, volume, .. }
            | ArrayOp::Discard { session, volume, .. }
            | ArrayOp::Flush { session, volume }
                if self.setup.is_shared_mount =>
            {
                let request = self.mount.writer_of(*session).take(WriterId::of(*session).1, volume.id);
                request.map(Some).ok_or(ArrayError::Fenced)
            }
            _ => Ok(None),
        }
    }

    /// Whether a kernel is still at work on the request, which then can't be held back for good.
    pub(super) fn is_awaited(&self, request: &Request) -> bool {
        let writer = &request.writer;
        writer.is_running() || writer.holder.holds_lock && !self.mount.dark.contains(&writer.machine())
    }

    /// Call when a write has reached its volume.
    pub(super) fn check_fence(&mut self, session: SessionId, volume: VolumeId) {
        if self.mount.may_change.get(&session).is_some_and(|volumes| !volumes.contains(&volume)) {
            self.notices.push_back(Notice::BrokenFence(format!("{session:?} wrote {volume:?} after its fence")));
        }
    }

    /// True if the op opens or fences a session, and has been dealt with. `tag` is None if nobody waits for the result.
    pub(super) fn handle_on_mount(&mut self, daemon: Incarnation, tag: Option<u64>, op: &ArrayOp) -> bool {
        match (op, tag.filter(|_| self.is_alive(daemon))) {
            (ArrayOp::OpenSession, Some(tag)) => {
                let session = self.next_session(daemon);
                let reply = self.open_session(session, daemon);
                self.answer(daemon, tag, Ok(reply));
            }
            (ArrayOp::OpenSession, None) => {}
            (ArrayOp::Fence { session }, tag) => self.fence_on_mount(daemon, tag, *session),
            _ => return false,
        }
        true
    }

    fn next_session(&mut self, daemon: Incarnation) -> SessionId {
        let usable = self.mount.running_writer_of(daemon).filter(|writer| writer.sessions_opened.get() < ALL_SESSIONS);
        let writer = usable.unwrap_or_else(|| self.start_writer(daemon));
        writer.id().session(writer.sessions_opened.replace(writer.sessions_opened.get() + 1))
    }

    fn fence_on_mount(&mut self, asker: Incarnation, tag: Option<u64>, session: SessionId) {
        let (writer, number) = (self.mount.writer_of(session), WriterId::of(session).1);
        self.spawn(Process::Daemon(asker), async move |turn| {
            let answer = if writer.daemon == asker {
                writer.sent.give_up(&*turn, number).await
            } else {
                let answer = fencing::ask(&Files(writer, turn.clone()), &*turn, number, GRACE).await;
                answer.unwrap_or_else(|error| Err(Error::Failed(error.to_string())))
            };
            let result = answer.map(|()| ArrayReply::Done).map_err(ArrayError::from);
            move |cluster: &mut Cluster| {
                cluster.see_answer(session, &result);
                tag.into_iter().for_each(|tag| cluster.answer(asker, tag, result.clone()));
            }
        });
    }

    fn see_answer(&mut self, session: SessionId, result: &ArrayResult) {
        self.note(format_args!("a fence of {session:?} ends: {result:?}"));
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
                self.mount.has_had_report = true;
            }
            Err(_) => {}
        }
    }

    fn answer(&mut self, daemon: Incarnation, tag: u64, result: ArrayResult) {
        self.events.push(self.now + MILLISECOND, Event::Input(daemon, Input::Array { tag, result }));
    }

    pub fn has_reported_a_host_off(&self) -> bool {
        self.mount.has_had_report
    }

    /// By the fence agent, or by the operator, who first switches off a machine that has no daemon.
    fn is_reported_off(&mut self, machine: usize) -> bool {
        self.machines[machine].incarnation().is_none() && !self.dice.percent(self.weather.missed_reports)
    }

    fn report_off(&mut self, session: SessionId) {
        let writer = self.mount.writer_of(session);
        self.spawn(Process::Operator, async move |turn| {
            _ = fencing::report_off(&Files(writer, turn), WriterId::of(session).1).await;
            |_: &mut Cluster| {}
        });
    }
}

/// Processes and machines.
impl Cluster {
    fn start_writer(&mut self, daemon: Incarnation) -> Rc<Writer> {
        let (id, kernel) = (WriterId(self.mount.writers.len() as u64), self.mount.kernel(machine_of(daemon)));
        let holds_lock = *self.mount.writes_end_with_process.get_or_insert_with(|| self.dice.percent(25));
        let holder = Holder { writer: id, host: kernel.boot.machine.clone(), boot: kernel.boot.clone(), holds_lock };
        let writer = Rc::new(Writer::new(holder, daemon, self.dice.pick(&[0, 0, 50, 50, 100])));
        self.mount.writers.insert(id.0, writer.clone());
        self.note(format_args!("{daemon:?} starts {id:?}, with sessions from {:?}", id.session(0)));

        let own = writer.clone();
        self.spawn(Process::Writer(id), async move |turn| {
            _ = Answering::new(Files(own.clone(), turn.clone())).until_all_is_fenced(&*turn, &own.taken).await;
            move |cluster: &mut Cluster| cluster.end_writer(&own)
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
            |_: &mut Cluster| {}
        });
        writer
    }

    /// Kills the writer of the machine's daemon, and leaves the daemon running.
    pub fn kill_writer(&mut self, machine: usize) {
        let writer = self.machines[machine].incarnation().and_then(|daemon| self.mount.running_writer_of(daemon));
        writer.inspect(|writer| self.end_writer(writer));
    }

    /// Call when a daemon has ended. Its writer may have ended with it, and so may the whole machine.
    pub(super) fn end_daemon_on_mount(&mut self, daemon: Incarnation) {
        let Some(writer) = self.mount.running_writer_of(daemon) else { return };
        match self.dice.below(4) {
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
        self.note(format_args!("machine {machine} goes dark"));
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
        self.note(format_args!("{:?} ends, with {} requests in flight", writer.id(), requests.len()));
        for (daemon, tag) in requests.iter().filter_map(|request| request.reply_to.take()) {
            self.answer(daemon, tag, Err(ArrayError::Failed("the writer has ended".into())));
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
            |_: &mut Cluster| {}
        });
    }

    /// A writer that was killed in the middle of a write on NFS leaves its disks waiting for a reboot. A reboot is a
    /// crash, which the trial may have no room for. This operator has the server drop the writes, and then reports.
    fn call_operator(&mut self, writer: Rc<Writer>) {
        self.spawn(Process::Operator, async move |turn| {
            turn.sleep(OPERATOR_TAKES).await;
            move |cluster: &mut Cluster| {
                if !writer.is_cleared_away.get() && !cluster.mount.dark.contains(&writer.machine()) {
                    writer.sessions().for_each(|session| cluster.array.end_session(session));
                    cluster.report_off(writer.id().session(ALL_SESSIONS - 1));
                    cluster.call_operator(writer);
                }
            }
        });
    }
}
