//! Following the names as they change, which costs etcd far less than reading them all again.

use super::catalog::{decode_name, name_in};
use super::endpoints::ONE_ROUND;
use super::{Etcd, EtcdError, Named, keys};
use etcd_client::{Client, Error, EventType, WatchOptions};
use std::time::Duration;
use tokio::time::sleep;
use tonic::Code;

const RETRY_AFTER: Duration = Duration::from_secs(1);

impl Etcd {
    /// Notes every name, and gives the revision as of which that is true.
    pub async fn read_names<All: Default>(
        &self,
        mut note: impl FnMut(&mut All, String, Named),
    ) -> Result<(All, i64), EtcdError> {
        let take = |all: &mut All, stored| decode_name(&stored).map(|name| note(all, name.name, name.named));
        self.scan(keys::NAMES.into(), keys::END_OF_NAMES.into(), false, take).await
    }

    /// Tells of each change after that revision. None stands for a name that is free again. It returns once it can't go on
    /// from where it was, and the names must be read anew.
    pub async fn follow_names(&self, mut revision: i64, mut tell: impl FnMut(String, Option<Named>)) {
        while let Err(error) = self.watch_names(&mut revision, &mut tell).await {
            tracing::debug!(%error, "can't follow the names");
            sleep(RETRY_AFTER.mul_f64(0.5 + rand::random::<f64>())).await;
        }
    }

    async fn watch_names(
        &self,
        revision: &mut i64,
        tell: &mut impl FnMut(String, Option<Named>),
    ) -> Result<(), EtcdError> {
        // A watch doesn't check etcd's identity.
        self.value(keys::NOTHING).await?;
        let from = *revision + 1;
        let watch = |mut client: Client| async move {
            Ok(client.watch(keys::NAMES, Some(WatchOptions::new().with_prefix().with_start_revision(from))).await?)
        };
        let mut events = self.endpoints.call(ONE_ROUND, watch).await?;
        let mut turns = self.endpoints.turns();
        loop {
            let answer = tokio::select! {
                _ = turns.changed() => return Err(EtcdError::Unreachable("the connection has changed".into())),
                answer = events.message() => match answer {
                    // etcd sends all that was missed in one message. After a large push that is too long, at every try.
                    Err(Error::GRpcStatus(status)) if status.code() == Code::OutOfRange => return Ok(()),
                    answer => answer?,
                },
            };
            // The revision may have been compacted away.
            let Some(answer) = answer.filter(|answer| !answer.canceled()) else { return Ok(()) };
            for (event, stored) in answer.events().iter().filter_map(|event| Some((event.event_type(), event.kv()?))) {
                let named = decode_name(stored).ok().filter(|_| event == EventType::Put).map(|name| name.named);
                tell(name_in(stored), named);
                *revision = stored.mod_revision();
            }
        }
    }
}
