//! Waiting for an array that is away.

use crate::Error;
use blockpool_block::FolderOp;
use std::time::Duration;

pub(crate) const FIRST_RETRY: Duration = Duration::from_millis(10);

pub(crate) const LONGEST_RETRY: Duration = Duration::from_millis(500);

pub(crate) async fn until_reachable<T, F: Future<Output = Result<T, Error>>>(
    attempt: impl Fn() -> F,
) -> Result<T, Error> {
    let mut pause = FIRST_RETRY;
    loop {
        match attempt().await {
            Err(Error::Unreachable(reason) | Error::NoMarker(reason)) => {
                tracing::debug!(reason, "waiting for the array")
            }
            result => return result,
        }
        tokio::time::sleep(pause).await;
        pause = LONGEST_RETRY.min(pause * 2);
    }
}

/// For an error that `op` has met after it was sent. A change may have landed, so nothing may repeat it.
pub(crate) fn after_sending(op: &FolderOp, error: Error) -> Error {
    match error {
        Error::Unreachable(_) | Error::NoMarker(_) if !op.only_looks() => Error::Failed(error.to_string()),
        other => other,
    }
}
