//! The client of the lab's stand-in array.

pub mod command;
mod connections;

use crate::{Change, Error, until_reachable, within};
use blockpool_block::SessionId;
use blockpool_nbd::{ClientError, MAX_PAYLOAD_BYTES, Pending};
use bytes::Bytes;
use command::Command;
use connections::{Connections, ask, not_found, unreachable};
use std::sync::Arc;

pub(crate) struct StandIn {
    connections: Arc<Connections>,
}

impl StandIn {
    pub fn new(address: &str) -> StandIn {
        StandIn { connections: Arc::new(Connections::new(address)) }
    }

    pub async fn read(&self, volume: &str, offset: u64, length: usize) -> Result<Bytes, Error> {
        let client = self.connections.get(volume, None).await?;
        let present = within(client.info().size_bytes, offset, length as u64)?;
        let reads: Vec<Pending> = pieces(offset, present).map(|(at, length)| client.read(at, length)).collect();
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

    pub async fn change(&self, volume: &str, session: Option<SessionId>, change: Change) -> Result<(), Error> {
        // Only connecting is repeated, never the change itself.
        let client = until_reachable(|| self.connections.get(volume, session)).await?;
        let size_bytes = client.info().size_bytes;
        let requests: Vec<Pending> = match change {
            Change::Write { offset, bytes } => pieces(offset, within(size_bytes, offset, bytes.len() as u64)?)
                .map(|(at, length)| client.write(at, &bytes[(at - offset) as usize..][..length as usize]))
                .collect(),
            Change::Discard { offset, length } => pieces(offset, within(size_bytes, offset, length)?)
                .map(|(at, length)| client.write_zeroes(at, length))
                .collect(),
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
        self.command(Command::OpenSession).await.map(SessionId)
    }

    pub async fn fence(&self, session: SessionId) -> Result<(), Error> {
        self.command(Command::Fence(session)).await.map(drop)
    }

    pub async fn create(&self, volume: &str, size_bytes: u64) -> Result<(), Error> {
        self.connections.close(volume);
        self.command(Command::Create { volume: volume.into(), size_bytes }).await.map(drop)
    }

    pub async fn clone_volume(&self, volume: &str, from: &str) -> Result<(), Error> {
        self.connections.close(volume);
        self.command(Command::Clone { volume: volume.into(), from: from.into() }).await.map(drop)
    }

    pub async fn delete(&self, volume: &str) -> Result<(), Error> {
        self.connections.close(volume);
        self.command(Command::Delete { volume: volume.into() }).await.map(drop)
    }

    pub async fn size(&self, volume: &str) -> Result<u64, Error> {
        let info = self.connections.negotiate().await?.info(volume).await;
        Ok(info.map_err(|error| not_found(volume, error))?.size_bytes)
    }

    pub async fn list(&self) -> Result<Vec<String>, Error> {
        self.connections.negotiate().await?.list().await.map_err(unreachable)
    }

    async fn command(&self, command: Command) -> Result<u64, Error> {
        ask(&mut self.connections.negotiate().await?, &command).await
    }
}

/// Cuts a range into the offsets and lengths of requests.
fn pieces(offset: u64, length: u64) -> impl Iterator<Item = (u64, u32)> {
    let starts = (0..length).step_by(MAX_PAYLOAD_BYTES as usize);
    starts.map(move |done| (offset + done, (length - done).min(MAX_PAYLOAD_BYTES.into()) as u32))
}
