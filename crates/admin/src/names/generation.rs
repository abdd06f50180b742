//! Keeps commands from changing or listing names in an etcd that is out of date (R27).

use crate::{ARRAY_ANSWERS_WITHIN, Operator};
use anyhow::Result;
use blockpool_daemon::Generation;
use std::time::Duration;

/// Listings and `status` must work while this machine's mount hangs.
const LOOK_WITHIN: Duration = Duration::from_secs(1);

impl Operator {
    /// Runs a command that may make or remove images or disks.
    pub async fn changing_names<T>(self, command: impl AsyncFnOnce(Operator) -> Result<T>) -> Result<T> {
        let generation = self.generation();
        generation.check(ARRAY_ANSWERS_WITHIN).await?;
        let outcome = crate::unless_array_fails(&self.array.clone(), command(self)).await;
        if generation.etcd.has_changed_names() {
            // The command's outcome stands. The next change raises the number, if this fails.
            _ = generation.check_and_raise(ARRAY_ANSWERS_WITHIN).await;
        }
        outcome
    }

    /// Gives the report only if etcd is not known to be out of date.
    pub async fn if_current<T>(&self, report: impl Future<Output = Result<T>>) -> Result<T> {
        let generation = self.generation();
        let (checked, report) = tokio::join!(generation.check(LOOK_WITHIN), self.bars.while_asking(Box::pin(report)));
        checked?;
        report
    }

    fn generation(&self) -> Generation {
        Generation { etcd: self.etcd.clone(), notices: self.notices.clone() }
    }
}
