//! The daemon's sockets to its writer process.
//!
//! A *channel* is for one volume, and carries one write at a time to a thread of its own. So no write waits behind
//! another, and the writer needs neither a queue nor a table of volumes: it holds a volume open while it has a channel.

use super::wire::{self, Reply};
use crate::files::handles::Handle;
use std::io;
use std::net::Shutdown;
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::{Duration, Instant};

const KEEP_IDLE: Duration = Duration::from_secs(2);

pub struct Channels {
    control: UnixStream,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The last used comes last.
    idle: Vec<Idle>,
    all: Vec<Weak<UnixStream>>,
}

struct Idle {
    channel: Arc<UnixStream>,
    volume: Weak<Handle>,
    since: Instant,
}

impl Channels {
    pub fn new(control: UnixStream) -> Channels {
        Channels { control, state: Mutex::default() }
    }

    /// An idle channel to this volume, or else a new one.
    pub fn take(&self, volume: &Arc<Handle>) -> io::Result<Arc<UnixStream>> {
        let mut state = self.state();
        if let Some(index) = state.idle.iter().rposition(|idle| idle.volume.as_ptr() == Arc::as_ptr(volume)) {
            return Ok(state.idle.remove(index).channel);
        }
        let (channel, far_end) = UnixStream::pair()?;
        let channel = Arc::new(channel);
        state.all.push(Arc::downgrade(&channel));
        drop(state);
        wire::send_descriptors(&self.control, &[far_end.as_fd(), volume.file().file().as_fd()])?;
        drop(far_end);
        wire::receive::<Reply>(&channel)?;
        Ok(channel)
    }

    pub fn give_back(&self, channel: Arc<UnixStream>, volume: &Arc<Handle>) {
        self.state().idle.push(Idle { channel, volume: Arc::downgrade(volume), since: Instant::now() });
    }

    /// Also those of volumes that the daemon has closed.
    pub fn close_idle(&self) {
        let mut state = self.state();
        state.idle.retain(|idle| idle.volume.strong_count() > 0 && idle.since.elapsed() < KEEP_IDLE);
        state.all.retain(|channel| channel.strong_count() > 0);
    }

    /// Tells the writer to finish. It still answers the writes that it has.
    pub fn close_control(&self) {
        _ = self.control.shutdown(Shutdown::Both);
    }

    /// Wakes all who wait for a dead writer. Its sockets stay open while one of its threads is stuck in the kernel.
    pub fn break_all(&self) {
        self.close_control();
        let mut state = self.state();
        state.idle.clear();
        state.all.drain(..).filter_map(|channel| channel.upgrade()).for_each(|it| _ = it.shutdown(Shutdown::Both));
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("not poisoned")
    }
}
