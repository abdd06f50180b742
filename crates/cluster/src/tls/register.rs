//! A place that records which certificates the site has issued, and which it has revoked.

use super::serial::Serial;
use futures::FutureExt;
use futures::future::BoxFuture;
use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;
use tokio::sync::Mutex;

#[derive(Default)]
pub struct Records {
    pub issued: BTreeSet<Serial>,
    pub revoked: BTreeSet<Serial>,
}

type Reader = dyn Fn() -> BoxFuture<'static, Records> + Send + Sync;

#[derive(Clone)]
pub struct Register(Arc<Mutex<Reader>>);

impl Register {
    pub fn new<F: Future<Output = Records> + Send + 'static>(read: impl Fn() -> F + Send + Sync + 'static) -> Register {
        Register(Arc::new(Mutex::new(move || read().boxed())))
    }

    /// A read keeps its turn even if its caller gives up, so a mount that hangs takes only one thread.
    pub(super) async fn read(self, take: impl FnOnce(Records) + Send + 'static) {
        let reader = self.0.lock_owned().await;
        _ = tokio::spawn(async move { take(reader().await) }).await;
    }
}

impl fmt::Debug for Register {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("Register")
    }
}
