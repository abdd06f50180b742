//! A thread for the links of the bulk lane: what is fetched before any read waits for it.
//!
//! In a storm that is nine tenths of the bytes between hosts, and encrypting, copying and hashing them would be half
//! of the driver's time. Reads would queue behind it. What a read does wait for stays with the driver, which spares
//! it four wake-ups.

use super::mailbox::{Event, Mailbox};
use blockpool_block::Incarnation;
use blockpool_cluster::links::{Dial, Greeted, LinkStats, Links};
use blockpool_cluster::socket::{Buffers, Poller, Readiness};
use blockpool_host::{Input, Message};
use std::io;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};

const MAILBOX_TOKEN: u64 = 0;
/// The thread reads no further while the driver has this many to take.
const MOST_DELIVERIES: usize = 6;
/// If the thread is this far behind, messages are dropped, as they are by a full link.
const MOST_UNSENT_MESSAGES: usize = 8192;

pub enum Job {
    Send(Vec<(Incarnation, Message)>),
    Dialled(Dial, io::Result<Box<Greeted>>),
    Answered(Box<Greeted>),
    Tidy,
}

#[derive(Default)]
struct Counters {
    deliveries: usize,
    unsent_messages: usize,
    stats: LinkStats,
}

#[derive(Default)]
struct Shared {
    counters: Mutex<Counters>,
    delivered: Condvar,
}

impl Shared {
    fn counters(&self) -> MutexGuard<'_, Counters> {
        self.counters.lock().expect("nothing panics under this lock")
    }
}

/// What one read of a link brought. Dropping it makes room for the next.
pub struct Delivery {
    pub inputs: Vec<Input>,
    shared: Arc<Shared>,
}

impl Drop for Delivery {
    fn drop(&mut self) {
        let mut counters = self.shared.counters();
        counters.deliveries -= 1;
        if counters.deliveries == MOST_DELIVERIES - 1 {
            self.shared.delivered.notify_one();
        }
    }
}

/// The driver's end.
pub struct Bulk {
    jobs: Mailbox<Job>,
    unsent: Vec<(Incarnation, Message)>,
    dropped_messages: u64,
    shared: Arc<Shared>,
}

impl Bulk {
    /// It reports with [`Event::Delivery`] and [`Event::Dial`].
    pub fn start(me: Incarnation, driver: Mailbox) -> io::Result<Bulk> {
        let bulk = Bulk { jobs: Mailbox::new()?, unsent: Vec::new(), dropped_messages: 0, shared: Arc::default() };
        let (jobs, shared) = (bulk.jobs.clone(), bulk.shared.clone());
        std::thread::Builder::new().name("bulk".into()).spawn(move || {
            let error = Carrier::run(me, jobs, driver, shared).unwrap_err();
            panic!("the bulk lane's loop failed: {error}");
        })?;
        Ok(bulk)
    }

    /// Queues the message for [`flush`](Bulk::flush).
    pub fn send(&mut self, to: Incarnation, message: Message) {
        self.unsent.push((to, message));
    }

    pub fn flush(&mut self) {
        if self.unsent.is_empty() {
            return;
        }
        let (messages, mut counters) = (std::mem::take(&mut self.unsent), self.shared.counters());
        if counters.unsent_messages > MOST_UNSENT_MESSAGES {
            self.dropped_messages += messages.len() as u64;
            return;
        }
        counters.unsent_messages += messages.len();
        drop(counters);
        self.jobs.post(Job::Send(messages));
    }

    pub fn post(&self, job: Job) {
        self.jobs.post(job);
    }

    pub fn stats(&self) -> LinkStats {
        self.shared.counters().stats + LinkStats { dropped_messages: self.dropped_messages, ..LinkStats::default() }
    }
}

/// The thread's end.
struct Carrier {
    links: Links,
    buffers: Buffers,
    driver: Mailbox,
    shared: Arc<Shared>,
}

impl Carrier {
    fn run(
        me: Incarnation,
        jobs: Mailbox<Job>,
        driver: Mailbox,
        shared: Arc<Shared>,
    ) -> io::Result<std::convert::Infallible> {
        let (poller, mut found) = (Poller::new()?, Readiness::default());
        poller.add(&jobs, MAILBOX_TOKEN)?;
        let links = Links::new(me, poller.clone(), MAILBOX_TOKEN + 1..);
        let mut carrier = Carrier { links, buffers: Buffers::default(), driver, shared };
        loop {
            poller.wait(&mut found, true)?;
            for (token, ready) in found.iter() {
                match token {
                    MAILBOX_TOKEN => jobs.take_all().into_iter().for_each(|job| carrier.run_job(job)),
                    _ => carrier.links.handle_ready(token, ready, &mut carrier.buffers),
                }
                carrier.links.flush();
                carrier.report();
            }
        }
    }

    fn run_job(&mut self, job: Job) {
        match job {
            Job::Send(messages) => {
                self.shared.counters().unsent_messages -= messages.len();
                messages.into_iter().for_each(|(to, message)| self.links.send(to, message));
            }
            Job::Dialled(dial, outcome) => {
                self.links.handle_dialled(dial, outcome.map(|greeted| *greeted), &mut self.buffers);
            }
            Job::Answered(greeted) => self.links.handle_answered(*greeted, &mut self.buffers),
            Job::Tidy => self.links.forget_idle_routes(),
        }
    }

    fn report(&mut self) {
        while let Some(dial) = self.links.poll_dial() {
            self.driver.post(Event::Dial(dial));
        }
        let inputs: Vec<Input> = std::iter::from_fn(|| self.links.poll_input()).collect();
        let mut counters = self.shared.counters();
        counters.stats = self.links.stats();
        if !inputs.is_empty() {
            let is_full = |counters: &mut Counters| counters.deliveries >= MOST_DELIVERIES;
            self.shared.delivered.wait_while(counters, is_full).expect("nothing panics under this lock").deliveries +=
                1;
            self.driver.post(Event::Delivery(Delivery { inputs, shared: self.shared.clone() }));
        }
    }
}
