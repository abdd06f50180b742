//! Accepts connections from callers who have proved nothing yet, and bounds their number and their time.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::Semaphore;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout, timeout_at};

/// For each listener.
const MAX_EXCHANGES: usize = 512;
/// When all places are taken, the oldest exchange gives way to a newcomer once it has had this long. So callers who
/// say nothing can delay an honest one only by as long as the kernel's backlog takes to pass, a few seconds.
const TIME_WHEN_FULL: Duration = Duration::from_millis(500);
/// Accepting fails when descriptors run out, and would fail again at once.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

/// Runs `exchange`, a handshake or a whole request, on each connection for up to `time_limit`.
pub async fn accept_forever<S, A: std::fmt::Debug + Send + 'static, Accept, Exchange>(
    time_limit: Duration,
    accept: impl Fn() -> Accept,
    exchange: impl Fn(S) -> Exchange,
) where
    Accept: Future<Output = io::Result<(S, A)>>,
    Exchange: Future<Output = io::Result<()>> + Send + 'static,
{
    let places = Arc::new(Semaphore::new(MAX_EXCHANGES));
    // Oldest first.
    let mut running: VecDeque<(Instant, JoinHandle<()>)> = VecDeque::new();
    loop {
        let accepted = accept().await.inspect_err(|error| tracing::warn!(%error, "can't accept a connection"));
        let Ok((socket, from)) = accepted else {
            sleep(ACCEPT_PAUSE).await;
            continue;
        };
        running.retain(|(_, task)| !task.is_finished());
        if let Some((began, oldest)) = running.front()
            && timeout_at(*began + TIME_WHEN_FULL, places.acquire()).await.is_err()
            && places.available_permits() == 0
        {
            oldest.abort();
            running.pop_front();
        }
        let place = places.clone().acquire_owned().await.expect("the semaphore is never closed");
        let exchange = timeout(time_limit, exchange(socket));
        let task = tokio::spawn(async move {
            match exchange.await.unwrap_or_else(|elapsed| Err(elapsed.into())) {
                Err(error) if error.kind() == io::ErrorKind::InvalidData => tracing::warn!(?from, %error, "refused"),
                Err(error) => tracing::debug!(?from, %error, "a caller failed or left"),
                Ok(()) => {}
            }
            drop(place);
        });
        running.push_back((Instant::now(), task));
    }
}
