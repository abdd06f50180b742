//! One turn of a simulated thread.

use blockpool_array::fencing::Clock;
use blockpool_block::Time;
use std::cell::Cell;
use std::io;
use std::task::Poll;
use std::time::Duration;

/// What the simulator tells a thread at each of its turns, and what the thread then waits for.
#[derive(Default)]
pub struct Turn {
    pub(super) now: Cell<Time>,
    pub(super) mount_fails: Cell<bool>,
    pub(super) chance: Cell<u64>,
    /// None if it waits for the mount.
    pub(super) sleeps_for: Cell<Option<Duration>>,
}

impl Turn {
    /// The server does `request` at one moment while the caller waits. A request that fails may have been done.
    pub async fn on_mount<T>(&self, request: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        for_one_turn(self, None).await;
        self.check_mount()?;
        let result = request();
        for_one_turn(self, None).await;
        self.check_mount().and(result)
    }

    /// A number below 100, drawn anew for each turn.
    pub fn chance(&self) -> u64 {
        self.chance.get()
    }

    pub(super) fn check_mount(&self) -> io::Result<()> {
        if self.mount_fails.get() { Err(io::ErrorKind::TimedOut.into()) } else { Ok(()) }
    }
}

impl Clock for Turn {
    fn now(&self) -> Duration {
        self.now.get().since(Time::default())
    }

    async fn sleep(&self, span: Duration) {
        for_one_turn(self, Some(span)).await;
    }
}

pub(super) async fn for_one_turn(turn: &Turn, sleeps_for: Option<Duration>) {
    turn.sleeps_for.set(sleeps_for);
    let mut has_waited = false;
    std::future::poll_fn(|_| if std::mem::replace(&mut has_waited, true) { Poll::Ready(()) } else { Poll::Pending })
        .await;
}
