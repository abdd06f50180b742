//! A thread that serves one shard in the driver's place.

use super::sockets::{Job, SharedSockets, Sockets};
use crate::mailbox::Mailbox;
use crate::polling::{Awaited, Polling, SpareCores};
use blockpool_cluster::socket::{Buffers, Poller, Readiness};
use blockpool_host::Input;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::thread::JoinHandle;

const JOBS_TOKEN: u64 = u64::MAX;

/// What a worker may take.
#[derive(Clone, Copy)]
pub struct Limits {
    /// It reads no further while the driver has yet to take the inputs of this many reads.
    pub deliveries: usize,
    /// The most blocks that one read brings. It reads only while it has spares for as many.
    pub spares: usize,
    /// It looks for more work before it sleeps, if a core is spare.
    pub may_poll: bool,
    /// While it has nothing to do, the driver runs its jobs and doesn't wake it.
    pub is_spared_jobs: bool,
}

struct Channel {
    jobs: Mailbox<Vec<Job>>,
    deliveries: Mailbox<Vec<Input>>,
    untaken_jobs: AtomicUsize,
    is_ending: AtomicBool,
}

impl Channel {
    /// Sends what the sockets have queued, and passes their inputs on. Says whether a guest's request was among them.
    fn deliver(&self, sockets: &mut Sockets) -> bool {
        sockets.flush();
        // A driver that is behind hears of fewer hits, so they never hold up its other work for long.
        if sockets.clients.has_many_hits() && self.deliveries.len() == 0 {
            sockets.clients.report_hits();
        }
        let inputs = Vec::from_iter(sockets.inputs());
        let has_request = inputs.iter().any(|input| matches!(input, Input::Request { .. }));
        if !inputs.is_empty() {
            self.deliveries.post(inputs);
        }
        has_request
    }

    fn take_jobs(&self) -> impl Iterator<Item = Job> + use<> {
        let jobs = self.jobs.take_all();
        self.untaken_jobs.fetch_sub(jobs.iter().map(Vec::len).sum(), SeqCst);
        jobs.into_iter().flatten()
    }
}

/// The driver's end.
pub struct Worker {
    channel: Arc<Channel>,
    thread: JoinHandle<()>,
    unposted: Vec<Job>,
    is_spared_jobs: bool,
}

impl Worker {
    /// `driver` reports `token` while there are inputs to take.
    pub fn start(
        name: &str,
        shard: Arc<SharedSockets>,
        limits: Limits,
        cores: SpareCores,
        driver: &Poller,
        token: u64,
    ) -> io::Result<Worker> {
        let channel = Arc::new(Channel {
            jobs: Mailbox::new()?,
            deliveries: Mailbox::new()?,
            untaken_jobs: 0.into(),
            is_ending: false.into(),
        });
        shard.poller.add(&channel.jobs, JOBS_TOKEN)?;
        driver.add(&channel.deliveries, token)?;
        let its_channel = channel.clone();
        let run =
            move || serve(&shard, &its_channel, limits, Polling::for_worker(cores)).expect("a worker's loop failed");
        let thread = std::thread::Builder::new().name(name.into()).spawn(run)?;
        Ok(Worker { channel, thread, unposted: Vec::new(), is_spared_jobs: limits.is_spared_jobs })
    }

    /// Queues the job for [`post`](Worker::post).
    pub fn push(&mut self, job: Job) {
        self.unposted.push(job);
    }

    /// Runs the queued jobs on this thread if the worker is to be spared them and is not at work, and otherwise posts them.
    pub fn flush(&mut self, shard: &SharedSockets, buffers: &mut Buffers) {
        if self.is_spared_jobs
            && !self.unposted.is_empty()
            && let Some(mut sockets) = shard.try_lock()
            && self.untaken_jobs() == 0
        {
            self.unposted.drain(..).for_each(|job| sockets.run(job, buffers));
            self.channel.deliver(&mut sockets);
        }
        self.post();
    }

    fn post(&mut self) {
        if !self.unposted.is_empty() {
            self.channel.untaken_jobs.fetch_add(self.unposted.len(), SeqCst);
            let room = Vec::with_capacity(self.unposted.len());
            self.channel.jobs.post(std::mem::replace(&mut self.unposted, room));
        }
    }

    pub fn untaken_jobs(&self) -> usize {
        self.channel.untaken_jobs.load(SeqCst)
    }

    /// Under the shard's lock, these are all that the worker has taken from its sockets.
    pub fn take_inputs(&self) -> impl Iterator<Item = Input> + use<> {
        let deliveries = self.channel.deliveries.take_all();
        blockpool_block::stock_spares();
        self.thread.thread().unpark();
        deliveries.into_iter().flatten()
    }

    /// Under the shard's lock, these are all that have yet to run.
    pub fn take_jobs(&mut self) -> impl Iterator<Item = Job> + use<> {
        self.channel.take_jobs().chain(std::mem::take(&mut self.unposted))
    }

    /// It stops serving, so [`end`](Worker::end) must follow.
    pub fn ask_to_end(&self) {
        self.channel.is_ending.store(true, SeqCst);
        self.channel.jobs.post(Vec::new());
        self.thread.thread().unpark();
    }

    pub fn is_ending(&self) -> bool {
        self.channel.is_ending.load(SeqCst)
    }

    pub fn has_ended(&self) -> bool {
        self.thread.is_finished()
    }

    /// Waits for the thread to end. Gives the inputs that were not taken, and the jobs that were not run.
    pub fn end(mut self) -> (impl Iterator<Item = Input>, impl Iterator<Item = Job>) {
        self.post();
        self.ask_to_end();
        let Worker { channel, thread, .. } = self;
        thread.join().expect("a panic ends the daemon");
        (channel.deliveries.take_all().into_iter().flatten(), channel.jobs.take_all().into_iter().flatten())
    }
}

fn serve(shard: &SharedSockets, channel: &Channel, limits: Limits, mut polling: Polling) -> io::Result<()> {
    let (mut found, mut buffers) = (Readiness::default(), Buffers::default());
    while !channel.is_ending.load(SeqCst) {
        polling.wait(&shard.poller, &mut found, true)?;
        for (token, ready) in found.iter().take_while(|_| wait_for_room(channel, limits)) {
            let has_asked = shard.work(|sockets| {
                match token {
                    JOBS_TOKEN => channel.take_jobs().for_each(|job| sockets.run(job, &mut buffers)),
                    _ => sockets.handle_ready(token, ready, &mut buffers),
                }
                channel.deliver(sockets)
            });
            if limits.may_poll {
                polling.expect(if has_asked { Awaited::Answer } else { Awaited::Request });
            }
        }
    }
    Ok(())
}

/// Says whether to go on.
fn wait_for_room(channel: &Channel, limits: Limits) -> bool {
    while !channel.is_ending.load(SeqCst) {
        if channel.deliveries.len() < limits.deliveries {
            if blockpool_block::reserve_spares(limits.spares) {
                return true;
            }
            channel.deliveries.post(Vec::new());
        }
        std::thread::park();
    }
    false
}
