//! Two threads that take socket work off the driver while it is the bottleneck.
//!
//! The driver lends a socket for one job, and gets it back through its mailbox with the result. So each socket has one
//! user at a time, its bytes stay in order, and every decision is still the driver's. A hand-off costs two wake-ups,
//! which is why only long runs of requests are lent, and nothing on a host that has time to spare.

use super::mailbox::{Event, Mailbox};
use blockpool_cluster::socket::Buffers;
use std::io;
use std::sync::mpsc;

type Job = Box<dyn FnOnce(&mut Buffers) -> Event + Send>;

#[derive(Clone)]
pub struct Helpers {
    /// Writes replies, and encrypts and writes messages.
    pub sender: Helper,
    /// Reads requests and messages, and hashes their blocks.
    pub receiver: Helper,
}

impl Helpers {
    pub fn start(driver: &Mailbox) -> io::Result<Helpers> {
        Ok(Helpers { sender: Helper::start("sender", driver)?, receiver: Helper::start("receiver", driver)? })
    }
}

/// Its queue is bounded by the number of sockets, since none is lent twice for the same thing.
#[derive(Clone)]
pub struct Helper(mpsc::Sender<Job>);

impl Helper {
    fn start(name: &str, driver: &Mailbox) -> io::Result<Helper> {
        let ((jobs, queue), driver) = (mpsc::channel::<Job>(), driver.clone());
        std::thread::Builder::new().name(name.into()).spawn(move || {
            let mut buffers = Buffers::default();
            queue.into_iter().for_each(|job| driver.post(job(&mut buffers)));
        })?;
        Ok(Helper(jobs))
    }

    /// The job must not block. Its event goes to the driver.
    pub fn run(&self, job: impl FnOnce(&mut Buffers) -> Event + Send + 'static) {
        self.0.send(Box::new(job)).expect("the thread runs for as long as it can be given jobs");
    }
}
