//! Time, as the protocol sees it. No proof of a fence depends on it.

use std::time::Duration;

pub trait Clock {
    /// The time since any fixed moment.
    fn now(&self) -> Duration;

    /// May end early.
    async fn sleep(&self, span: Duration);
}
