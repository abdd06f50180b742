//! A thread that makes system calls on clients' sockets for the driver, while the driver has more than it can do.
//!
//! The driver lends a socket for one read or one write, and gets the result through its mailbox. So a socket's bytes
//! stay in order, and every decision is still the driver's.

use crate::daemon::mailbox::{Event, Mailbox};
use blockpool_cluster::socket::Buffers;
use std::io;
use std::sync::mpsc;

type Job = Box<dyn FnOnce(&mut Buffers) -> Event + Send>;

/// Its queue needs no bound, because it holds at most one job for each connection.
pub struct Helper(mpsc::Sender<Job>);

impl Helper {
    pub fn start(name: &str, driver: Mailbox) -> io::Result<Helper> {
        let (jobs, queue) = mpsc::channel::<Job>();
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
