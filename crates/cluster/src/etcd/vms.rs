//! What has been seen of VMs, for when their daemons can't be asked (R34).

use super::client::{decode, encode, get, put};
use super::{Etcd, EtcdError, keys, lease};
use blockpool_block::{DiskId, Token};
use etcd_client::{Client, PutOptions, TxnOp};
use std::time::Duration;
use tokio::time::sleep;

const VOUCHED_FOR_SECONDS: i64 = 6;
const POLL: Duration = Duration::from_millis(250);

/// The word that processes which hold some tokens are alive. It ends by itself. Renewing it adds nothing to etcd's
/// history, since all of a site's VMs are vouched for during an upgrade.
pub struct Voucher(i64);

impl Voucher {
    /// etcd tells a lease's rest in whole seconds, so a renewal shows only if it comes no sooner than this.
    pub const RENEW_EVERY: Duration = Duration::from_secs(2);
}

impl Etcd {
    /// Each token comes with its process.
    pub async fn vouch(&self, holders: &[(Token, i32)]) -> Result<Voucher, EtcdError> {
        let grant = |mut client: Client| async move { Ok(client.lease_grant(VOUCHED_FOR_SECONDS, None).await?.id()) };
        let lease = self.endpoints.call(self.patience, grant).await?;
        let note = |(token, pid): &(Token, i32)| {
            TxnOp::put(keys::vouched(*token), encode(pid), Some(PutOptions::new().with_lease(lease)))
        };
        self.txn(vec![], holders.iter().map(note).collect(), vec![]).await.map(|_| Voucher(lease))
    }

    /// False if it has ended.
    pub async fn renew(&self, Voucher(lease): &Voucher) -> Result<bool, EtcdError> {
        Ok(self.endpoints.call(self.patience, |client| lease::renew(client, *lease)).await?.is_some())
    }

    /// The process that holds the token, if that is vouched for again during this call. Its host may have died since the
    /// last time, so this waits for the voucher's renewal or its end.
    pub async fn living_holder(&self, token: Token) -> Result<Option<i32>, EtcdError> {
        let mut seconds_left = i64::MAX;
        loop {
            let outcome = self.read(vec![get(&keys::vouched(token))]).await?;
            let Some(entry) = outcome.first(0) else { return Ok(None) };
            let ask =
                |mut client: Client| async move { Ok(client.lease_time_to_live(entry.lease(), None).await?.ttl()) };
            let now_left = self.endpoints.call(self.patience, ask).await?;
            if now_left > std::mem::replace(&mut seconds_left, now_left) {
                return decode(entry).map(Some);
            }
            sleep(POLL).await;
        }
    }

    /// A migration's source has written since the writes of this incoming token began to wait.
    pub async fn note_outrun(&self, disk: DiskId, incoming: Token) -> Result<(), EtcdError> {
        self.txn(vec![], vec![put(&keys::outrun(disk), encode(&incoming))], vec![]).await.map(drop)
    }

    pub async fn is_outrun(&self, disk: DiskId, incoming: Token) -> Result<bool, EtcdError> {
        let outcome = self.read(vec![get(&keys::outrun(disk))]).await?;
        Ok(outcome.first(0).is_some_and(|entry| entry.value() == encode(&incoming)))
    }
}
