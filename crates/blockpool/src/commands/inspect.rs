//! Questions that a VM manager asks about one disk. None of them moves it.

use super::Operator;
use anyhow::{Context, Result};
use blockpool_block::{Attachments, Token};
use blockpool_cluster::etcd::Named;

impl Operator {
    pub(crate) async fn attachments_of(&self, disk: &str) -> Result<Attachments> {
        Ok(self.disk(disk).await?.record.attachments)
    }

    pub(crate) async fn has_disk(&self, name: &str) -> Result<bool> {
        Ok(self.etcd.name(name).await?.is_some_and(|name| matches!(name.named, Named::Disk(_))))
    }

    pub(crate) async fn pinned_name_of(&self, image: &str) -> Result<String> {
        Ok(self.image(image).await?.pinned_name())
    }

    /// Its first block.
    pub(crate) async fn header_of(&self, disk: &str) -> Result<Vec<u8>> {
        let (record, members) = (self.disk(disk).await?.record, self.contacts.members().await?);
        self.first_block(&record, &members).await.with_context(|| format!("can't read the header of disk {disk}"))
    }

    /// Whether a write of that incoming token waits (A5).
    pub(crate) async fn waits_for_handover(&self, token: Token) -> Result<bool> {
        let survey = self.contacts.survey().await?;
        Ok(survey.answers().flat_map(|status| &status.host.waiting_for_handover).any(|waiting| waiting.1 == token))
    }
}
