//! Tells whether etcd is as new as the array (R27).
//!
//! A daemon's start and a change of names raise a number in etcd, and then on the array. It is read in the other order,
//! so only an etcd that has gone back has the lower one. Such an etcd's is never raised, and so it never catches up.

use blockpool_array::notices::Notices;
use blockpool_cluster::etcd::{Etcd, EtcdError};
use std::time::Duration;
use tokio::time::timeout;

/// An array that is silent or full stops nothing here.
#[derive(Clone)]
pub struct Generation {
    pub etcd: Etcd,
    pub notices: Notices,
}

impl Generation {
    /// Gives etcd's number, if the array has answered in time.
    pub async fn check(&self, patience: Duration) -> Result<Option<u64>, EtcdError> {
        let read = async { tokio::try_join!(self.notices.has_ended(), self.notices.generation()) };
        let Ok(Ok((has_ended, on_array))) = timeout(patience, read).await else { return Ok(None) };
        if has_ended {
            return Err(EtcdError::Outdated);
        }
        let in_etcd = self.etcd.generation().await?;
        if in_etcd < on_array { Err(EtcdError::Restored) } else { Ok(Some(in_etcd)) }
    }

    pub async fn check_and_raise(&self, patience: Duration) -> Result<(), EtcdError> {
        let Some(seen) = self.check(patience).await? else { return Ok(()) };
        let raised = self.etcd.raise_generation(seen).await?;
        _ = timeout(patience, self.notices.keep_generation(raised)).await;
        Ok(())
    }
}
