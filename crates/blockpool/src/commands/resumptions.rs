//! A restore uses its saved memory up before the guest runs, and a host that then dies can't say that it never did.
//! The disk can: the memory still fits it if it has taken no write since.

use super::stored::{Moment, Source, Tolerance};
use super::vms::Parting;
use super::{Operator, on_array};
use anyhow::{Result, ensure};
use blockpool_block::Token;
use blockpool_cluster::etcd::Resumption;
use blockpool_disk::{Head, MarkChange};

impl Operator {
    /// For a token that is still only reserved.
    pub(crate) async fn note_resumption(&self, disk: &str, token: Token) -> Result<()> {
        let (record, logged_bytes) = (self.disk(disk).await?, self.logged_bytes(disk).await?);
        let attachments = self.head(&record).await?.attachments;
        if attachments.current.is_some_and(|it| it.token == token)
            && let Some(memory) = attachments.last_writer.filter(|last| *last != token)
        {
            // A full array may take no notice, and etcd may be lost.
            self.etcd.note_resumption(record.id, &Resumption { token, memory, logged_bytes }).await?;
            self.notices.keep_resumption(record.id, &format!("{}.{}.{logged_bytes}", token.0, memory.0)).await?;
        }
        Ok(())
    }

    /// The restore that has made this head's last writer, if nobody has told how its VM ended.
    pub(crate) async fn open_resumption(&self, disk: &str, head: &Head) -> Result<Option<Resumption>> {
        let (id, is_open) =
            (self.disk(disk).await?.id, |it: &Resumption| head.attachments.last_writer == Some(it.token));
        if let Some(noted) = self.etcd.resumption(id).await?.filter(is_open) {
            return Ok(Some(noted));
        }
        // Without a note the restore is refused, and that must still say why.
        let notices = on_array(self.notices.resumptions(id)).await.unwrap_or_default();
        Ok(notices.iter().filter_map(|notice| parse(notice)).find(is_open))
    }

    pub(crate) async fn is_unwritten_since(&self, disk: &str, resumption: Resumption) -> Result<bool> {
        Ok(self.logged_bytes(disk).await? == resumption.logged_bytes)
    }

    /// Leaves the disk as the save has left it, unless another has had it since.
    pub(crate) async fn undo_resumption(&self, disk: &str, resumption: Resumption) -> Result<()> {
        // Its host may only have been silent, and can write until the token is gone (A2).
        self.detach(disk, resumption.token).await?;
        ensure!(
            self.is_unwritten_since(disk, resumption).await?,
            "an earlier restore of this memory has just written to disk {disk}; boot the VM afresh"
        );
        let marks = MarkChange { saved: Some(true), ..MarkChange::NONE };
        let saved = Parting { last_writer: Some(resumption.memory), marks, ..Parting::default() };
        self.part(disk, resumption.token, saved).await
    }

    async fn logged_bytes(&self, name: &str) -> Result<u64> {
        let (source, tolerance) = (Source::Cluster(self), Tolerance::default());
        Box::pin(Moment { source, name, snapshot: None, tolerance, bars: self.bars }.logged_bytes()).await
    }
}

fn parse(notice: &str) -> Option<Resumption> {
    let numbers = notice.split('.').map(|number| number.parse().ok()).collect::<Option<Vec<u64>>>()?;
    let [token, memory, logged_bytes] = numbers[..] else { return None };
    Some(Resumption { token: Token(token), memory: Token(memory), logged_bytes })
}
