//! The connection to the driver: the time and answers come in, and outputs go out.

use super::signal::{Finally, race};
use crate::interface::client::{Reply, RequestId};
use crate::interface::etcd::{EtcdOp, EtcdReply};
use crate::interface::message::{Answer, Message};
use crate::interface::output::{Output, Work};
use crate::interface::status::Stats;
use blockpool_block::{
    ArrayOp, ArrayResult, Block, DiskId, FolderOp, FolderResult, Incarnation, Map, Random, Survey, TICK, Time,
};
use blockpool_store::Position;
use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{AbortHandle, LocalBoxFuture, abortable};
use std::cell::{Cell, RefCell, RefMut};
use std::collections::{BTreeMap, VecDeque};
use std::future::poll_fn;
use std::task::{Poll, Waker};
use std::time::Duration;

pub(crate) struct Io {
    pub me: Incarnation,
    now: Cell<Time>,
    random: RefCell<Random>,
    last_serial: Cell<u64>,
    stats: RefCell<Stats>,
    outputs: RefCell<VecDeque<Output>>,
    timers: RefCell<BTreeMap<(Time, u64), Waker>>,
    spawned: RefCell<Vec<LocalBoxFuture<'static, ()>>>,
    pub folder_calls: Calls<FolderResult>,
    pub array_calls: Calls<ArrayResult>,
    pub etcd_calls: Calls<EtcdReply>,
    pub pool_calls: Calls<Vec<Option<Block>>>,
    pub survey_calls: Calls<Survey>,
    pub host_calls: Calls<Answer>,
    pub compute_calls: Calls<()>,
}

/// The tasks that wait for one kind of answer, by tag.
pub(crate) struct Calls<T>(RefCell<Map<u64, oneshot::Sender<T>>>);

impl<T> Default for Calls<T> {
    fn default() -> Self {
        Calls(RefCell::default())
    }
}

impl<T> Calls<T> {
    pub async fn wait(&self, tag: u64) -> T {
        let (sender, receiver) = oneshot::channel();
        self.0.borrow_mut().insert(tag, sender);
        let _forget = Finally(|| drop(self.0.borrow_mut().remove(&tag)));
        receiver.await.expect("only an answer or the waiter removes a call")
    }

    /// An answer that nobody waits for is dropped.
    pub fn answer(&self, tag: u64, answer: T) {
        if let Some(sender) = self.0.borrow_mut().remove(&tag) {
            sender.send(answer).ok();
        }
    }
}

/// Cancels its task when it is dropped.
pub(crate) struct Task(AbortHandle);

impl Drop for Task {
    fn drop(&mut self) {
        self.0.abort();
    }
}

/// The waits between failures in a row.
#[derive(Default)]
pub(crate) struct Backoff(Duration);

impl Backoff {
    const LONGEST: Duration = Duration::from_secs(2);

    /// It is partly random, so that hosts which have collided try again apart (D7).
    pub fn next(&mut self, io: &Io) -> Duration {
        self.0 = (self.0 * 2).clamp(TICK / 2, Backoff::LONGEST);
        self.0 / 2 + io.some_of(self.0 / 2)
    }

    pub async fn wait(&mut self, io: &Io) {
        io.sleep(self.next(io)).await;
    }
}

impl Io {
    pub fn new(me: Incarnation, now: Time, seed: u64) -> Io {
        let (last_serial, stats, outputs, timers, spawned) = Default::default();
        let (folder_calls, array_calls, etcd_calls, pool_calls, host_calls, compute_calls) = Default::default();
        let (now, random) = (Cell::new(now), RefCell::new(Random::new(seed)));
        Io {
            me,
            now,
            random,
            last_serial,
            stats,
            outputs,
            timers,
            spawned,
            folder_calls,
            array_calls,
            etcd_calls,
            pool_calls,
            survey_calls: Calls::default(),
            host_calls,
            compute_calls,
        }
    }

    pub fn now(&self) -> Time {
        self.now.get()
    }

    /// The time never goes back.
    pub fn set_time(&self, now: Time) {
        self.now.set(self.now().max(now));
    }

    pub fn random(&self) -> u64 {
        self.random.borrow_mut().next_u64()
    }

    pub fn some_of(&self, span: Duration) -> Duration {
        span.mul_f64(self.random.borrow_mut().fraction())
    }

    pub fn stats(&self) -> RefMut<'_, Stats> {
        self.stats.borrow_mut()
    }

    /// Greater than any given before.
    pub fn serial(&self) -> u64 {
        self.last_serial.set(self.last_serial.get() + 1);
        self.last_serial.get()
    }

    pub fn output(&self, output: Output) {
        self.outputs.borrow_mut().push_back(output);
    }

    pub fn pop_output(&self) -> Option<Output> {
        self.outputs.borrow_mut().pop_front()
    }

    pub fn reply(&self, id: RequestId, reply: Reply) {
        self.output(Output::Reply { id, reply });
    }

    pub fn send(&self, to: Incarnation, message: Message) {
        if to != self.me {
            self.output(Output::Send { to, message });
        }
    }

    fn call<T>(&self, calls: &Calls<T>, output: impl FnOnce(u64) -> Output) -> impl Future<Output = T> {
        self.call_with_tag(calls, self.serial(), output)
    }

    async fn call_with_tag<T>(&self, calls: &Calls<T>, tag: u64, output: impl FnOnce(u64) -> Output) -> T {
        let output = output(tag);
        let cancel = Cell::new(match output {
            Output::Folder { op: FolderOp::Read { .. }, .. } | Output::Array { op: ArrayOp::Read { .. }, .. } => {
                Some(Output::CancelRead { tag })
            }
            Output::ReadImage { .. } | Output::SurveyImage { .. } => Some(Output::CancelImageRead { tag }),
            _ => None,
        });
        self.output(output);
        let _unless_answered = Finally(|| cancel.take().into_iter().for_each(|cancel| self.output(cancel)));
        let answer = calls.wait(tag).await;
        cancel.take();
        answer
    }

    pub async fn folder(&self, op: FolderOp) -> FolderResult {
        self.call(&self.folder_calls, |tag| Output::Folder { tag, op }).await
    }

    pub async fn array(&self, op: ArrayOp) -> ArrayResult {
        self.call(&self.array_calls, |tag| Output::Array { tag, op }).await
    }

    /// No other call may have this tag.
    pub async fn array_with_tag(&self, tag: u64, op: ArrayOp) -> ArrayResult {
        self.call_with_tag(&self.array_calls, tag, |tag| Output::Array { tag, op }).await
    }

    pub async fn etcd(&self, op: EtcdOp) -> EtcdReply {
        self.stats().etcd_ops += 1;
        self.call(&self.etcd_calls, |tag| Output::Etcd { tag, op }).await
    }

    pub async fn pool(&self, output: impl FnOnce(u64) -> Output) -> Vec<Option<Block>> {
        self.call(&self.pool_calls, output).await
    }

    pub async fn survey(&self, output: impl FnOnce(u64) -> Output) -> Survey {
        self.call(&self.survey_calls, output).await
    }

    /// The result is taken only after the driver's answer, so no other thread ever wakes a task.
    pub async fn compute<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        let (sender, mut receiver) = oneshot::channel();
        let work = Work(Box::new(move || drop(sender.send(work()))));
        self.call(&self.compute_calls, |tag| Output::Compute { tag, work }).await;
        receiver.try_recv().ok().flatten().expect("the driver runs the work before it answers")
    }

    pub async fn keep_record(&self, disk: DiskId, position: Position) {
        self.call(&self.compute_calls, |tag| Output::KeepRecord { tag, disk, position }).await;
    }

    pub async fn sleep(&self, span: Duration) {
        self.sleep_until(self.now() + span).await;
    }

    pub async fn sleep_until(&self, at: Time) {
        let key = (at, self.serial());
        let _forget = Finally(|| drop(self.timers.borrow_mut().remove(&key)));
        poll_fn(|context| {
            if self.now() >= at {
                return Poll::Ready(());
            }
            self.timers.borrow_mut().insert(key, context.waker().clone());
            Poll::Pending
        })
        .await;
    }

    /// None if the work has been cancelled for taking longer.
    pub async fn within<T>(&self, span: Duration, work: impl Future<Output = T>) -> Option<T> {
        race(work.map(Some), self.sleep(span).map(|()| None)).await
    }

    pub fn next_timer(&self) -> Option<Time> {
        self.timers.borrow().first_key_value().map(|((at, _), _)| *at)
    }

    pub fn wake_due_timers(&self) {
        let mut timers = self.timers.borrow_mut();
        while let Some(timer) = timers.first_entry().filter(|timer| timer.key().0 <= self.now()) {
            timer.remove().wake();
        }
    }

    /// The task runs to its end.
    pub fn detach(&self, task: impl Future<Output = ()> + 'static) {
        self.spawned.borrow_mut().push(task.boxed_local());
    }

    #[must_use]
    pub fn spawn(&self, task: impl Future<Output = ()> + 'static) -> Task {
        let (task, handle) = abortable(task);
        self.detach(task.map(drop));
        Task(handle)
    }

    pub fn take_spawned(&self) -> Vec<LocalBoxFuture<'static, ()>> {
        self.spawned.take()
    }
}
