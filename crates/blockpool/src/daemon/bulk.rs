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

pub enum Order {
    Send(Vec<(Incarnation, Message)>),
    Dialled(Dial, io::Result<Box<Greeted>>),
    Answered(Box<Greeted>),
    Tidy,
}

#[derive(Default)]
struct Tally {
    deliveries: usize,
    unsent_messages: usize,
    stats: LinkStats,
}

#[derive(Default)]
struct Shared {
    tally: Mutex<Tally>,
    delivered: Condvar,
}

impl Shared {
    fn tally(&self) -> MutexGuard<'_, Tally> {
        self.tally.lock().expect("nothing panics under this lock")
    }
}

/// What one read of a link brought. Dropping it makes room for the next.
pub struct Delivery {
    pub inputs: Vec<Input>,
    shared: Arc<Shared>,
}

impl Drop for Delivery {
    fn drop(&mut self) {
        let mut tally = self.shared.tally();
        tally.deliveries -= 1;
        if tally.deliveries == MOST_DELIVERIES - 1 {
            self.shared.delivered.notify_one();
        }
    }
}

/// The driver's end.
pub struct Bulk {
    orders: Mailbox<Order>,
    unsent: Vec<(Incarnation, Message)>,
    dropped_messages: u64,
    shared: Arc<Shared>,
}

impl Bulk {
    /// It reports with [`Event::Delivery`] and [`Event::Dial`].
    pub fn start(me: Incarnation, driver: Mailbox) -> io::Result<Bulk> {
        let bulk = Bulk { orders: Mailbox::new()?, unsent: Vec::new(), dropped_messages: 0, shared: Arc::default() };
        let (orders, shared) = (bulk.orders.clone(), bulk.shared.clone());
        std::thread::Builder::new().name("bulk".into()).spawn(move || {
            let error = Carrier::run(me, orders, driver, shared).unwrap_err();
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
        let (messages, mut tally) = (std::mem::take(&mut self.unsent), self.shared.tally());
        if tally.unsent_messages > MOST_UNSENT_MESSAGES {
            self.dropped_messages += messages.len() as u64;
            return;
        }
        tally.unsent_messages += messages.len();
        drop(tally);
        self.orders.post(Order::Send(messages));
    }

    pub fn order(&self, order: Order) {
        self.orders.post(order);
    }

    pub fn stats(&self) -> LinkStats {
        self.shared.tally().stats + LinkStats { dropped_messages: self.dropped_messages, ..LinkStats::default() }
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
        orders: Mailbox<Order>,
        driver: Mailbox,
        shared: Arc<Shared>,
    ) -> io::Result<std::convert::Infallible> {
        let (poller, mut found) = (Poller::new()?, Readiness::default());
        poller.add(&orders, MAILBOX_TOKEN)?;
        let links = Links::new(me, poller.clone(), MAILBOX_TOKEN + 1..);
        let mut carrier = Carrier { links, buffers: Buffers::default(), driver, shared };
        loop {
            poller.wait(&mut found, true)?;
            for (token, ready) in found.iter() {
                match token {
                    MAILBOX_TOKEN => orders.take_all().into_iter().for_each(|order| carrier.obey(order)),
                    _ => carrier.links.handle_ready(token, ready, &mut carrier.buffers),
                }
                carrier.links.flush();
                carrier.report();
            }
        }
    }

    fn obey(&mut self, order: Order) {
        match order {
            Order::Send(messages) => {
                self.shared.tally().unsent_messages -= messages.len();
                messages.into_iter().for_each(|(to, message)| self.links.send(to, message));
            }
            Order::Dialled(dial, outcome) => {
                self.links.handle_dialled(dial, outcome.map(|greeted| *greeted), &mut self.buffers);
            }
            Order::Answered(greeted) => self.links.handle_answered(*greeted, &mut self.buffers),
            Order::Tidy => self.links.forget_idle_routes(),
        }
    }

    fn report(&mut self) {
        while let Some(dial) = self.links.poll_dial() {
            self.driver.post(Event::Dial(dial));
        }
        let inputs: Vec<Input> = std::iter::from_fn(|| self.links.poll_input()).collect();
        let mut tally = self.shared.tally();
        tally.stats = self.links.stats();
        if !inputs.is_empty() {
            let is_full = |tally: &mut Tally| tally.deliveries >= MOST_DELIVERIES;
            self.shared.delivered.wait_while(tally, is_full).expect("nothing panics under this lock").deliveries += 1;
            self.driver.post(Event::Delivery(Delivery { inputs, shared: self.shared.clone() }));
        }
    }
}
