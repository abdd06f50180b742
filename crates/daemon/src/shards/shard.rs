//! One shard, as the driver sees it. Wherever it is served, its jobs run in order and its inputs come in order.

use super::sockets::{Job, SharedSockets, Sockets};
use super::worker::{Limits, Worker};
use crate::clients::Moving;
use crate::polling::SpareCores;
use blockpool_cluster::socket::{Buffers, Interest, Poller, Readiness};
use blockpool_disk::ConnectionId;
use blockpool_host::Input;
use std::collections::VecDeque;
use std::io;
use std::sync::{Arc, MutexGuard};
use std::time::Duration;

/// What the driver needs to serve any shard.
pub struct Desk {
    /// The driver's. It reports a shard's token while that shard has something for the driver.
    pub poller: Poller,
    pub cores: SpareCores,
    pub buffers: Buffers,
    /// For the host.
    pub inputs: VecDeque<Input>,
}

enum Server {
    Driver { is_flushed: bool },
    Worker(Worker),
}

pub struct Shard {
    shared: Arc<SharedSockets>,
    token: u64,
    server: Server,
}

impl Shard {
    pub fn new(shared: SharedSockets, token: u64, desk: &Desk) -> io::Result<Shard> {
        desk.poller.add(&shared.poller, token)?;
        Ok(Shard { shared: Arc::new(shared), token, server: Server::Driver { is_flushed: true } })
    }

    pub fn is_lent(&self) -> bool {
        matches!(self.server, Server::Worker(_))
    }

    pub fn untaken_jobs(&self) -> usize {
        if let Server::Worker(worker) = &self.server { worker.untaken_jobs() } else { 0 }
    }

    pub fn lend(&mut self, name: &str, limits: Limits, desk: &mut Desk) -> io::Result<()> {
        assert!(!self.is_lent());
        self.flush(desk);
        self.server = Server::Worker(Worker::start(
            name,
            self.shared.clone(),
            limits,
            desk.cores.clone(),
            &desk.poller,
            self.token,
        )?);
        desk.poller.change(&self.shared.poller, self.token, Interest::NONE)
    }

    pub fn recall(&mut self, desk: &mut Desk) -> io::Result<()> {
        if let Server::Worker(worker) = std::mem::replace(&mut self.server, Server::Driver { is_flushed: false }) {
            let (inputs, jobs) = worker.end();
            desk.inputs.extend(inputs);
            jobs.for_each(|job| self.give(job, desk));
        }
        desk.poller.change(&self.shared.poller, self.token, Interest::READ)
    }

    /// For a shard with no connections. It takes several calls, since none waits for the worker to get a core.
    pub fn recall_gently(&mut self, desk: &mut Desk) -> io::Result<()> {
        match &self.server {
            Server::Worker(worker) if worker.has_ended() => return self.recall(desk),
            Server::Worker(worker) => worker.ask_to_end(),
            Server::Driver { .. } => {}
        }
        Ok(())
    }

    pub fn is_being_recalled(&self) -> bool {
        matches!(&self.server, Server::Worker(worker) if worker.is_ending())
    }

    /// It may wait for [`flush`](Shard::flush).
    pub fn give(&mut self, job: Job, desk: &mut Desk) {
        match &mut self.server {
            Server::Worker(worker) => worker.push(job),
            Server::Driver { is_flushed } => {
                *is_flushed = false;
                self.shared.lock().run(job, &mut desk.buffers);
            }
        }
    }

    pub fn flush(&mut self, desk: &mut Desk) {
        match &mut self.server {
            Server::Worker(worker) => worker.flush(&self.shared, &mut desk.buffers),
            Server::Driver { is_flushed: true } => {}
            Server::Driver { is_flushed } => {
                *is_flushed = true;
                self.change(desk, |_, _| ());
            }
        }
    }

    /// Takes a worker's inputs, or else finds the sockets for [`handle_ready`](Shard::handle_ready).
    pub fn poll(&mut self, found: &mut Readiness, desk: &mut Desk) -> io::Result<()> {
        let Server::Worker(worker) = &self.server else { return self.shared.poller.wait(found, false) };
        found.clear();
        desk.inputs.extend(worker.take_inputs());
        Ok(())
    }

    pub fn handle_ready(&mut self, token: u64, ready: Interest, desk: &mut Desk) {
        let Server::Driver { is_flushed } = &mut self.server else { panic!("a lent shard has no ready sockets") };
        *is_flushed = false;
        self.shared.work(|sockets| {
            sockets.handle_ready(token, ready, &mut desk.buffers);
            if sockets.clients.has_many_hits() {
                sockets.clients.report_hits();
            }
            desk.inputs.extend(sockets.inputs());
        });
    }

    /// Reads each socket that is ready now, however far behind a worker is.
    pub fn catch_up(&mut self, desk: &mut Desk) -> io::Result<()> {
        let (poller, mut found) = (self.shared.poller.clone(), Readiness::default());
        self.change(desk, |sockets, buffers| {
            poller.wait(&mut found, false)?;
            found.iter().for_each(|(token, ready)| sockets.handle_ready(token, ready, buffers));
            Ok(())
        })
    }

    /// Waits for a worker to finish its step, so it is for what is rare. Jobs may have yet to run.
    pub fn look(&self) -> MutexGuard<'_, Sockets> {
        self.shared.lock()
    }

    /// Like [`look`](Shard::look), for what may leave inputs, or bytes to be sent.
    pub fn change<T>(&mut self, desk: &mut Desk, change: impl FnOnce(&mut Sockets, &mut Buffers) -> T) -> T {
        self.shared.work(|sockets| {
            if let Server::Worker(worker) = &self.server {
                desk.inputs.extend(worker.take_inputs());
            }
            let outcome = change(sockets, &mut desk.buffers);
            sockets.flush();
            desk.inputs.extend(sockets.inputs());
            outcome
        })
    }

    /// When this returns, the connection has had all its jobs, and the desk has all its inputs.
    pub fn take_out(&mut self, id: ConnectionId, desk: &mut Desk) -> Option<Moving> {
        let mut sockets = self.shared.lock();
        if let Server::Worker(worker) = &mut self.server {
            desk.inputs.extend(worker.take_inputs());
            worker.take_jobs().for_each(|job| sockets.run(job, &mut desk.buffers));
        }
        sockets.flush();
        let moving = sockets.clients.take_out(id);
        desk.inputs.extend(sockets.inputs());
        moving
    }

    pub fn take_busy_time(&self) -> Duration {
        self.shared.take_busy_time()
    }
}
