//! What the commands that take a disk away ask about its attachments.

use super::Operator;
use super::contacts::name_of;
use anyhow::{Result, bail};
use blockpool_block::Attachment;
use blockpool_log::Record;
use futures::future::try_join_all;
use std::time::Duration;
use tokio::time::timeout;

/// A host that is dead must not hold up the start of its VMs elsewhere.
const ANSWER_WITHIN: Duration = Duration::from_secs(1);

impl Operator {
    pub(super) async fn ensure_detached(&self, record: &Record) -> Result<()> {
        let Some(&Attachment { token, host, .. }) = record.attachments.iter().next() else { return Ok(()) };
        let (name, host) = (&record.volume.name, name_of(host, self.etcd.host(host).await?.as_ref()));
        bail!(
            "disk {name} is attached, and may be in use on {host}; stop its VM, and run \
             `blockpool disk detach {name} {token}`"
        )
    }

    /// The name of a host where one of the disk's tokens has a client. A silent host counts as having none, which is
    /// safe, since the caller goes on to revoke the tokens (A2).
    pub(super) async fn host_with_client(&self, record: &Record) -> Result<Option<String>> {
        let ask = async |attachment: &Attachment| {
            let Some(host) = self.etcd.host(attachment.host).await? else { return Ok(None) };
            let ask = async { self.contacts.client(host.address).await.ok()?.has_client(attachment.token).await.ok() };
            let has_client = timeout(ANSWER_WITHIN, ask).await.ok().flatten();
            if has_client.is_none() {
                self.contacts.hang_up(host.address).await;
            }
            anyhow::Ok((has_client == Some(true)).then_some(host.name))
        };
        let questions = Vec::from_iter(record.attachments.iter().map(ask));
        Ok(try_join_all(questions).await?.into_iter().flatten().next())
    }
}
