//! Lets tasks wait for a change of state, and for each other.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::task::{Poll, Waker};

/// A condition variable. Whoever changes what a waiter tests must call `notify`.
#[derive(Default)]
pub(crate) struct Signal {
    waiters: RefCell<BTreeMap<u64, Waker>>,
    last_key: Cell<u64>,
}

/// Runs when it is dropped, which is all that a cancelled task still does.
pub(crate) struct Finally<F: FnMut()>(pub F);

impl<F: FnMut()> Drop for Finally<F> {
    fn drop(&mut self) {
        (self.0)();
    }
}

impl Signal {
    pub fn notify(&self) {
        self.waiters.take().into_values().for_each(Waker::wake);
    }

    pub async fn until<T>(&self, mut test: impl FnMut() -> Option<T>) -> T {
        let key = self.last_key.get() + 1;
        self.last_key.set(key);
        let _forget = Finally(|| drop(self.waiters.borrow_mut().remove(&key)));
        poll_fn(|context| match test() {
            Some(found) => Poll::Ready(found),
            None => {
                self.waiters.borrow_mut().insert(key, context.waker().clone());
                Poll::Pending
            }
        })
        .await
    }
}

/// The result of whichever ends first. The other is cancelled.
///
/// An `async fn` would have room for each of them twice, so nested races made tasks of hundreds of KiB.
pub(crate) fn race<T>(first: impl Future<Output = T>, second: impl Future<Output = T>) -> impl Future<Output = T> {
    futures_lite::future::or(first, second)
}
