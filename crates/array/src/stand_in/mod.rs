//! The client of the lab's stand-in array.

pub mod command;
mod connections;
mod folder_link;

use crate::manifests::ManifestName;
use crate::retries::after_sending;
use crate::{Access, Adoption, Change, Draft, Error, Mishap, marker, until_reachable, within};
use blockpool_block::{ClusterId, FolderError, FolderOp, FolderReply, SessionId, Volume, VolumeId};
use blockpool_nbd::{Client, ClientError, MAX_PAYLOAD_BYTES, NegotiationError, Pending};
use bytes::Bytes;
use command::{Command, Reply};
use connections::{Connections, Fresh, ask, unreachable};
use folder_link::FolderLink;
use std::ops::Range;
use std::sync::Arc;

pub(crate) struct StandIn {
    connections: Arc<Connections>,
    address: String,
    cluster: std::sync::Mutex<Option<ClusterId>>,
    /// One for writes and one for all else, so that a batch holds up neither a read nor a head.
    folder_links: [tokio::sync::Mutex<Option<FolderLink>>; 2],
    role: marker::Role,
}

impl StandIn {
    pub fn new(address: &str, cluster: Option<ClusterId>, role: marker::Role) -> StandIn {
        let connections = Arc::new(Connections::new(address));
        StandIn {
            connections,
            address: address.into(),
            cluster: cluster.into(),
            folder_links: Default::default(),
            role,
        }
    }

    pub fn expect_cluster(&self, cluster: ClusterId) {
        *self.cluster.lock().expect("not poisoned") = Some(cluster);
    }

    pub async fn folder(&self, op: &FolderOp) -> Result<FolderReply, Error> {
        if matches!(op, FolderOp::Close { .. }) {
            return Ok(FolderReply::Done);
        }
        let link = self.folder_link(matches!(op, FolderOp::Write { .. })).await?;
        link.call(op.clone()).await.map_err(|error| after_sending(op, error))?.map_err(|error| match error {
            FolderError::Missing => Error::NotFound(String::new()),
            FolderError::Full => Error::Refused(error.to_string()),
            FolderError::Failed(reason) => Error::Failed(reason),
        })
    }

    async fn folder_link(&self, is_for_writes: bool) -> Result<FolderLink, Error> {
        let mut slot = self.folder_links[usize::from(is_for_writes)].lock().await;
        if let Some(link) = slot.as_ref().filter(|link| !link.is_lost()) {
            return Ok(link.clone());
        }
        let (stream, _) = self.find().await?.go(command::FOLDERS_EXPORT).await.map_err(unreachable)?;
        Ok(slot.insert(FolderLink::start(stream, self.connections.clone())).clone())
    }

    pub async fn probe(&self) -> Result<(), Error> {
        self.find().await.map(drop)
    }

    pub async fn read_marker(&self) -> Result<Option<ClusterId>, Error> {
        read_marker(&mut self.connections.negotiate().await?).await
    }

    pub async fn write_marker(&self, cluster: ClusterId, old: Option<ClusterId>) -> Result<(), Error> {
        let encode = |cluster| marker::encode(cluster, 0);
        let command = Command::WriteMarker { content: encode(cluster), old: old.map(encode) };
        ask(&mut self.connections.negotiate().await?, &command).await.map(drop)
    }

    pub async fn read(&self, volume: &Volume, offset: u64, length: usize) -> Result<Bytes, Error> {
        let client = self.client(volume, None).await?;
        let present = within(volume.size_bytes, offset, length as u64)?;
        let reads: Vec<Pending> =
            pieces(offset, present, MAX_PAYLOAD_BYTES).map(|(at, length)| client.read(at, length)).collect();
        let mut all = Vec::new();
        for read in reads {
            match read.await {
                Ok(bytes) if bytes.len() == length => return Ok(bytes),
                Ok(bytes) => all.extend_from_slice(&bytes),
                Err(ClientError::Lost(reason)) => return Err(Error::Unreachable(reason.to_string())),
                Err(error) => return Err(Error::Failed(format!("reading {volume}: {error}"))),
            }
        }
        all.resize(length, 0);
        Ok(all.into())
    }

    /// Up to the end of its last data, since the stand-in tells no sizes.
    pub async fn present_size(&self, volume: &Volume) -> Result<u64, Error> {
        let mut end = volume.size_bytes.next_multiple_of(blockpool_block::BLOCK_BYTES as u64);
        let mut size_bytes = volume.size_bytes;
        while let Some(data) = self.next_data(volume, end).await?.filter(|data| data.end > end) {
            (end, size_bytes) = (data.end, data.end);
        }
        Ok(size_bytes)
    }

    /// Its holes are always true.
    pub async fn judge_holes(&self, _: &Volume) -> Result<(), Error> {
        Ok(())
    }

    pub async fn start_of_data(&self, volume: &Volume, offset: u64) -> Result<Option<u64>, Error> {
        Ok(self.next_data(volume, offset).await?.map(|data| data.start))
    }

    pub async fn next_data(&self, volume: &Volume, offset: u64) -> Result<Option<Range<u64>>, Error> {
        match self.command(Command::NextData { volume: volume.id, offset }).await? {
            Reply::Data(data) => Ok(data),
            other => Err(unexpected(&other)),
        }
    }

    pub async fn change(&self, volume: &Volume, session: Option<SessionId>, change: Change) -> Result<(), Error> {
        // Only connecting is repeated, never the change itself.
        let client = until_reachable(|| self.client(volume, session)).await?;
        let size_bytes = volume.size_bytes;
        let requests: Vec<Pending> = match change {
            Change::Write { offset, bytes } => {
                pieces(offset, within(size_bytes, offset, bytes.len() as u64)?, MAX_PAYLOAD_BYTES)
                    .map(|(at, length)| client.write(at, &bytes[(at - offset) as usize..][..length as usize]))
                    .collect()
            }
            Change::Discard { offset, length, .. } => {
                pieces(offset, within(size_bytes, offset, length)?, MOST_ZEROS_BYTES)
                    .map(|(at, length)| client.write_zeroes(at, length))
                    .collect()
            }
            Change::Flush => vec![client.flush()],
        };
        for request in requests {
            request.await.map_err(|error| match error {
                ClientError::Server(command::FENCED) => Error::Fenced,
                error => Error::Failed(format!("writing {volume}: {error}")),
            })?;
        }
        Ok(())
    }

    pub async fn open_session(&self) -> Result<SessionId, Error> {
        match self.command(Command::OpenSession).await? {
            Reply::Session(session) => Ok(session),
            other => Err(unexpected(&other)),
        }
    }

    /// It fences any session when asked, so nobody needs to know whose that is.
    pub async fn session_holders(&self) -> Result<Vec<(String, SessionId)>, Error> {
        Ok(Vec::new())
    }

    pub async fn is_marked_fenced(&self, _: SessionId) -> Result<bool, Error> {
        Ok(false)
    }

    pub async fn fence(&self, session: SessionId) -> Result<(), Error> {
        self.command(Command::Fence(session)).await.map(drop)
    }

    pub async fn create(&self, volume: &Volume) -> Result<(), Error> {
        self.command(Command::Create(volume.clone())).await.map(drop)
    }

    pub async fn grow(&self, volume: &Volume, size_bytes: u64) -> Result<(), Error> {
        self.command(Command::Grow(Volume { size_bytes, ..volume.clone() })).await.map(drop)
    }

    /// The stand-in can't give a volume a second name, so it makes a clone.
    pub async fn set_aside(&self, volume: &Volume, aside: &str) -> Result<(), Error> {
        let aside = Volume::new(aside, VolumeId(rand::random()), volume.size_bytes);
        match self.create_unnamed(&aside, Some(volume.clone())).await {
            Err(Error::Gone(_) | Error::Exists(_)) => {}
            cloned => cloned?,
        }
        self.release(&aside.name, aside.id).await?;
        self.delete(&volume.name, volume.id).await
    }

    /// The stand-in has no reservations.
    pub async fn reserve(&self, _name: &str, _id: VolumeId) -> Result<(), Error> {
        Ok(())
    }

    /// The stand-in gives the name at once.
    pub async fn create_unnamed(&self, volume: &Volume, from: Option<Volume>) -> Result<(), Error> {
        let Some(from) = from else { return self.create(volume).await };
        self.command(Command::Clone { volume: volume.clone(), from }).await.map(drop)
    }

    pub async fn put_in_place(&self, name: &str, draft: Draft) -> Result<(), Error> {
        match self.create_unnamed(&Volume::new(name, draft.of, 0), Some(draft.volume(0))).await {
            // This fails unless that volume has the disk's identity, which only an earlier run can have given it.
            Err(Error::Exists(_)) => self.command(Command::NextData { volume: draft.of, offset: 0 }).await.map(drop),
            cloned => cloned,
        }
    }

    pub async fn give_name(&self, _: &Volume) -> Result<(), Error> {
        Ok(())
    }

    /// The stand-in keeps no such marks.
    pub async fn mark_unfilled(&self, _: &Volume, _: bool) -> Result<(), Error> {
        Ok(())
    }

    pub async fn unfilled_identity(&self, _: &str) -> Result<Option<VolumeId>, Error> {
        Ok(None)
    }

    pub async fn leads_nowhere(&self, _: &str) -> Result<bool, Error> {
        Ok(false)
    }

    /// Only blockpool changes the stand-in's volumes.
    pub async fn mishap(&self, _: &Volume) -> Result<Option<Mishap>, Error> {
        Ok(None)
    }

    /// The stand-in fails only as a whole.
    pub async fn try_reading(&self, _: &Volume) -> Result<(), Error> {
        Ok(())
    }

    /// Every volume of the stand-in is writable.
    pub async fn adopt(&self, name: &str, id: VolumeId, _: Access) -> Result<Adoption, Error> {
        match self.command(Command::Adopt { name: name.into(), id }).await? {
            Reply::Adopted { size_bytes, others } => Ok(Adoption { volume: Volume::new(name, id, size_bytes), others }),
            other => Err(unexpected(&other)),
        }
    }

    /// A volume of the stand-in never loses its name.
    pub async fn add_name(&self, _: &Volume) -> Result<(), Error> {
        Ok(())
    }

    pub async fn delete(&self, name: &str, id: VolumeId) -> Result<(), Error> {
        self.connections.close(name);
        self.command(Command::Delete(id)).await.map(drop)
    }

    pub async fn release(&self, name: &str, id: VolumeId) -> Result<Option<String>, Error> {
        self.connections.close(name);
        self.command(Command::Release(id)).await.map(|_| None)
    }

    /// Requests that are under way keep their connection until they are answered.
    pub async fn withdraw(&self, names: &[String]) -> Result<(), Error> {
        self.close(names).await
    }

    pub async fn close(&self, names: &[String]) -> Result<(), Error> {
        names.iter().for_each(|name| self.connections.close(name));
        Ok(())
    }

    pub async fn has(&self, name: &str) -> Result<bool, Error> {
        match self.find().await?.info(name).await {
            Err(NegotiationError::Refused(_)) => Ok(false),
            info => info.map(|_| true).map_err(unreachable),
        }
    }

    pub async fn list(&self) -> Result<Vec<String>, Error> {
        self.find().await?.list().await.map_err(unreachable)
    }

    pub async fn prepare_manifest(&self, volume: VolumeId) -> Result<(), Error> {
        self.command(Command::PrepareManifest(volume)).await.map(drop)
    }

    pub async fn add_manifest(&self, name: ManifestName, content: Vec<u8>) -> Result<bool, Error> {
        match self.command(Command::AddManifest { name, content }).await? {
            Reply::Added(is_added) => Ok(is_added),
            other => Err(unexpected(&other)),
        }
    }

    pub async fn read_manifest(&self, name: ManifestName) -> Result<Option<Vec<u8>>, Error> {
        match self.command(Command::ReadManifest(name)).await? {
            Reply::Manifest(content) => Ok(content),
            other => Err(unexpected(&other)),
        }
    }

    pub async fn remove_manifest(&self, name: ManifestName) -> Result<(), Error> {
        self.command(Command::RemoveManifest(name)).await.map(drop)
    }

    /// The stand-in has no chutes. It only reads its marker just before each removal.
    pub async fn stop_retirements(&self) -> Result<(), Error> {
        Ok(())
    }

    /// The stand-in never loses its marker.
    pub async fn has_successor(&self, cluster: ClusterId) -> Result<bool, Error> {
        Ok(self.read_marker().await?.is_some_and(|now| now != cluster))
    }

    /// The stand-in replaces its marker in one step.
    pub async fn settle_marker(&self) -> Result<Option<ClusterId>, Error> {
        self.read_marker().await
    }

    /// The stand-in never loses a change to its names.
    pub async fn flush_names(&self) -> Result<(), Error> {
        self.probe().await
    }

    pub async fn post_notice(&self, folder: &str, name: &str) -> Result<(), Error> {
        self.command(Command::PostNotice { folder: folder.into(), name: name.into() }).await.map(drop)
    }

    pub async fn remove_notice(&self, folder: &str, name: &str) -> Result<(), Error> {
        self.command(Command::RemoveNotice { folder: folder.into(), name: name.into() }).await.map(drop)
    }

    pub async fn list_notices(&self, folder: &str) -> Result<Vec<String>, Error> {
        let (mut negotiation, mut names) = (self.connections.negotiate().await?, Vec::new());
        loop {
            let after = names.last().cloned().unwrap_or_default();
            match ask(&mut negotiation, &Command::ListNotices { folder: folder.into(), after }).await? {
                Reply::Notices(page) if page.is_empty() => return Ok(names),
                Reply::Notices(page) => names.extend(page),
                other => return Err(unexpected(&other)),
            }
        }
    }

    /// A volume is gone only if this is the array that had it.
    async fn client(&self, volume: &Volume, session: Option<SessionId>) -> Result<Client, Error> {
        match self.connections.get(volume, session).await {
            Err(gone @ Error::Gone(_)) => self.probe().await.and(Err(gone)),
            result => result,
        }
    }

    async fn command(&self, command: Command) -> Result<Reply, Error> {
        ask(&mut self.find().await?, &command).await
    }

    /// A new connection, on which the marker has been found.
    async fn find(&self) -> Result<Fresh, Error> {
        let mut negotiation = self.connections.negotiate().await?;
        let found = read_marker(&mut negotiation).await?;
        let ours = *self.cluster.lock().expect("not poisoned");
        match marker::check(&self.address, found, ours) {
            Err(error) if found.and(ours).is_some() => Err(self.role.once_cluster_has_ended(error)),
            checked => checked.map(|()| negotiation),
        }
    }
}

async fn read_marker(negotiation: &mut Fresh) -> Result<Option<ClusterId>, Error> {
    match ask(negotiation, &Command::ReadMarker).await? {
        Reply::Marker(content) => content.map(|content| marker::decode(&content)).transpose(),
        other => Err(unexpected(&other)),
    }
}

fn unexpected(reply: &Reply) -> Error {
    Error::Failed(format!("the array gave the wrong kind of answer: {reply:?}"))
}

/// A request for zeros has no payload, so it may be this long.
const MOST_ZEROS_BYTES: u32 = 1 << 31;

/// Cuts a range into the offsets and lengths of requests.
fn pieces(offset: u64, length: u64, most_bytes: u32) -> impl Iterator<Item = (u64, u32)> {
    let starts = (0..length).step_by(most_bytes as usize);
    starts.map(move |done| (offset + done, (length - done).min(most_bytes.into()) as u32))
}
