//! Grows a disk: first its home volume, then its folder, and then its record (D12, D15). Each step is safe to repeat.

use crate::Operator;
use crate::names::limits::{SECTOR_BYTES, check_size};
use crate::names::records::follow_folder;
use anyhow::{Context, Result, anyhow, bail, ensure};
use blockpool_block::Volume;
use blockpool_cluster::etcd::LiveHost;
use blockpool_cluster::links::HostClient;
use blockpool_store::Change;
use futures::future::{join_all, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use std::io;
use std::time::Duration;
use tokio::time::timeout;

const READ_BYTES: u64 = 1 << 20;
const READS_AT_ONCE: usize = 16;
/// Long enough for a host to look at a busy LUN.
const ANSWER_WITHIN: Duration = Duration::from_secs(30);

impl Operator {
    /// Gives the size, which is rounded up to whole sectors. Clients that connect afterwards see it.
    pub async fn resize_disk(&self, name: &str, size_bytes: u64) -> Result<u64> {
        check_size(size_bytes)?;
        let (disk, size_bytes) = (self.disk(name).await?, size_bytes.next_multiple_of(SECTOR_BYTES));
        let (change, (head, description)) = (Change::Grow { size_bytes }, self.look_up(&disk).await?);
        // The host refuses too, but only after a plain disk's volume has grown.
        if let Some(token) = head.attachments.incoming.map(|incoming| incoming.token) {
            bail!(
                "disk {name} is being migrated, and the destination would keep its old size; wait for that, or if the \
                 migration is over, end its destination and run `blockpool disk detach {name} {token}`"
            );
        }
        let grow = async {
            description.check_change(&change)?;
            match &description.home {
                Some(home) if size_bytes > description.size_bytes => self.grow_volume(&home.volume, size_bytes).await,
                _ => Ok(()),
            }
        };
        if let Err(error) = grow.await {
            // The guest's new data must not be reported as a stranger's.
            let is_unchanged = self.look_up(&disk).await?.1.size_bytes == description.size_bytes;
            ensure!(is_unchanged, "another command has resized disk {name} meanwhile; see `blockpool disk list`");
            return Err(error.context(format!("can't resize disk {name}")));
        }
        let grown = follow_folder(disk.clone(), &self.alter_disk(&disk, change).await?);
        let hosts = self.contacts.members().await?;
        let attached = hosts.values().filter(|host| head.attachments.iter().any(|it| it.host == host.member.id.host));
        join_all(Vec::from_iter(attached.map(|host| self.announce(host.address, grown.clone())))).await;
        Ok(size_bytes)
    }

    /// Closes the connections of the disk's current attachment. A client that comes back gets the disk's present size.
    pub async fn reconnect_writer(&self, name: &str) -> Result<()> {
        let Some(writer) = self.attachments_of(name).await?.current else { return Ok(()) };
        // A daemon that isn't running has no connections.
        let Some(host) = self.etcd.member(writer.host).await? else { return Ok(()) };
        self.ask_host(&host, async |client| client.hang_up_on(writer.token).await).await
    }

    async fn grow_volume(&self, volume: &Volume, size_bytes: u64) -> Result<()> {
        self.array.grow(volume, size_bytes).await?;
        let grown = Volume { size_bytes, ..volume.clone() };
        if self.array.may_lie_outside(volume.id) {
            // A host that still sees the old size would take the volume for shrunk, and refuse all of it.
            let inspect = async |host: &LiveHost| {
                let found = self.ask_host(host, async |client| client.inspect(grown.clone()).await).await?;
                found.map_err(|why| anyhow!("{} doesn't see the larger LUN ({why}); rescan it there", host.name))
            };
            try_join_all(self.contacts.members().await?.values().map(inspect)).await?;
        }
        self.ensure_zeros(&grown, volume.size_bytes).await
    }

    /// The volume is to hold the whole disk, whose new part is zeros (D13). Only what others have added can fail this.
    pub(crate) async fn ensure_zeros(&self, volume: &Volume, start: u64) -> Result<()> {
        let (bar, mut offset) = (self.byte_bar("checking", volume.size_bytes.saturating_sub(start)), start);
        while let Some(data) = self.array.next_data(volume, offset).await?.filter(|it| it.start < volume.size_bytes) {
            offset = data.end.min(volume.size_bytes);
            let read = |at: u64| self.array.read(volume, at, READ_BYTES.min(offset - at) as usize);
            let mut reads =
                stream::iter((data.start..offset).step_by(READ_BYTES as usize).map(read)).buffered(READS_AT_ONCE);
            while let Some(bytes) = reads.try_next().await? {
                ensure!(
                    bytes.iter().all(|byte| *byte == 0),
                    "its volume has data beyond the disk's end; if nothing needs that, zero the volume from byte {start} on"
                );
                bar.inc(bytes.len() as u64);
            }
        }
        Ok(())
    }

    async fn ask_host<T>(&self, host: &LiveHost, ask: impl AsyncFnOnce(HostClient) -> io::Result<T>) -> Result<T> {
        let answer =
            async { anyhow::Ok(ask(self.contacts.client(host.address).await.map_err(anyhow::Error::msg)?).await?) };
        let answer = timeout(ANSWER_WITHIN, answer).await.unwrap_or_else(|elapsed| Err(elapsed.into()));
        answer.with_context(|| format!("{} doesn't answer; see `blockpool status`, and run this again", host.name))
    }
}
