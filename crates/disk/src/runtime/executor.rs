//! Polls the tasks that have been woken.

use futures::future::LocalBoxFuture;
use futures::stream::{FuturesUnordered, StreamExt};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, Wake, Waker};

#[derive(Default)]
pub(crate) struct Executor {
    tasks: FuturesUnordered<LocalBoxFuture<'static, ()>>,
    woken: Arc<Woken>,
}

#[derive(Default)]
struct Woken(AtomicBool);

impl Wake for Woken {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Ordering::Relaxed);
    }
}

impl Executor {
    pub fn tasks(&self) -> usize {
        self.tasks.len()
    }

    /// Adds these tasks, and polls all that can go on. Returns whether there were any.
    pub fn run(&mut self, spawned: Vec<LocalBoxFuture<'static, ()>>) -> bool {
        if spawned.is_empty() && !self.woken.0.load(Ordering::Relaxed) {
            return false;
        }
        self.woken.0.store(false, Ordering::Relaxed);
        self.tasks.extend(spawned);
        let waker = Waker::from(self.woken.clone());
        while let Poll::Ready(Some(())) = self.tasks.poll_next_unpin(&mut Context::from_waker(&waker)) {}
        true
    }
}
