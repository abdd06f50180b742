//! Opens lines, and runs a VM manager's commands for those that write. It records when each token could write.

use super::history::{Attachment, Connection, NEVER, Recorder, Time, Via};
use super::line::Line;
use crate::cluster::{Arrival, Manager, export_name};
use anyhow::{Context, Result};
use blockpool_block::Token;
use blockpool_nbd::{Address, Client, Uri};
use std::sync::Arc;
use std::time::Duration;
use tokio::io::AsyncReadExt;
use tokio::net::UnixStream;
use tokio::time::timeout;

/// A paused host accepts connections, and never greets them.
const HANDSHAKE_LIMIT: Duration = Duration::from_secs(3);
/// A manager ends a command that takes longer, as on a host that is cut off. It outlasts a takeover from a dead owner.
pub const COMMAND_LIMIT: Duration = Duration::from_secs(10);

/// Where a lab's exports can be reached.
#[derive(Clone)]
pub struct Dialler {
    pub recorder: Recorder,
    /// URIs in which `{disk}` stands for the export's name.
    pub hosts: Arc<[String]>,
    pub array: Arc<str>,
    pub manager: Arc<Manager>,
    /// For each of the manager's commands.
    pub command_limit: Duration,
}

/// The right to write to an export through a host.
#[derive(Clone, Copy, Debug)]
pub struct Grant {
    pub export: usize,
    pub host: usize,
    /// Its token and its place in the history, unless the manager is needless.
    attachment: Option<(Token, usize)>,
}

impl Dialler {
    /// By the plain name, with which only the array can be written.
    pub async fn connect(&self, export: usize, via: Via) -> Result<Line> {
        let template = if let Via::Host(host) = via { &*self.hosts[host] } else { &*self.array };
        let client = handshake(template, &self.name(export)).await?;
        Ok(Line::new(client, Connection { export, via, attachment: None, abandoned: NEVER }, &self.recorder))
    }

    /// Runs no command, so this is also how a VM reconnects.
    pub async fn open(&self, grant: Grant) -> Result<Line> {
        let (via, attachment) = (Via::Host(grant.host), grant.attachment.map(|(_, index)| index));
        let connection = Connection { export: grant.export, via, attachment, abandoned: NEVER };
        Ok(Line::new(self.open_unrecorded(grant).await?, connection, &self.recorder))
    }

    pub async fn open_unrecorded(&self, grant: Grant) -> Result<Client> {
        let name = export_name(&self.name(grant.export), grant.attachment.map(|(token, _)| token));
        handshake(&self.hosts[grant.host], &name).await
    }

    /// For a VM that starts, whether or not an earlier one lingers.
    pub async fn attach(&self, export: usize, host: usize) -> Result<Grant> {
        self.await_greeting(host).await?;
        let earlier = self.in_force(export, |_| true);
        let (name, began) = (self.name(export), self.recorder.now());
        let token = self.command(&earlier, self.manager.attach(&name, host, Arrival::Restart)).await?;
        Ok(self.grant(export, host, token, began))
    }

    /// For a migration's destination. What a failure may have left is cleared away, now or after the next one.
    pub async fn attach_incoming(&self, export: usize, host: usize) -> Result<Grant> {
        self.await_greeting(host).await?;
        let name = self.name(export);
        match self.command(&[], self.manager.attach(&name, host, Arrival::Incoming)).await {
            Ok(token) => Ok(self.grant(export, host, token, NEVER)),
            Err(error) => {
                let given_up = self.in_force(export, |attachment| attachment.writable_from == NEVER);
                self.command(&given_up, self.manager.detach_incoming(&name)).await.and(Err(error))
            }
        }
    }

    pub async fn handover(&self, source: Grant, destination: Grant) -> Result<()> {
        let (Some((token, old)), Some((_, new))) = (source.attachment, destination.attachment) else { return Ok(()) };
        self.stamp(&[new], |attachment| &mut attachment.writable_from);
        self.command(&[old], self.manager.handover(&self.name(source.export), token)).await?;
        self.stamp(&[new], |attachment| &mut attachment.current);
        Ok(())
    }

    pub async fn detach(&self, grant: Grant) -> Result<()> {
        let Some((token, index)) = grant.attachment else { return Ok(()) };
        self.command(&[index], self.manager.detach(&self.name(grant.export), token)).await
    }

    /// For a disk that no VM uses any more.
    pub async fn detach_all(&self, export: usize) -> Result<()> {
        self.command(&self.in_force(export, |_| true), self.manager.detach_all(&self.name(export))).await
    }

    /// Whether a command has returned that removes its token.
    pub fn is_revoked(&self, grant: Grant) -> bool {
        grant.attachment.is_some_and(|(_, index)| self.recorder.history().attachments[index].revoked != NEVER)
    }

    /// A manager starts no VM on a host that it can see to be down.
    async fn await_greeting(&self, host: usize) -> Result<()> {
        let Uri { address: Address::Unix(socket), .. } = self.hosts[host].replace("{disk}", "any").parse()? else {
            unreachable!("a lab's hosts are reached at their sockets")
        };
        let greeting = timeout(HANDSHAKE_LIMIT, async { UnixStream::connect(socket).await?.read_u64().await }).await;
        greeting.ok().and_then(Result::ok).map(drop).with_context(|| format!("host-{host} is down"))
    }

    /// `removed` are the attachments that it is to remove.
    async fn command<T>(&self, removed: &[usize], command: impl Future<Output = Result<T>>) -> Result<T> {
        self.stamp(removed, |attachment| &mut attachment.revocable_from);
        let answer = timeout(self.command_limit, command).await.context("a manager's command hangs")??;
        self.stamp(removed, |attachment| &mut attachment.revoked);
        Ok(answer)
    }

    fn in_force(&self, export: usize, is_wanted: fn(&Attachment) -> bool) -> Vec<usize> {
        let attachments = &self.recorder.history().attachments;
        let matches = |it: &Attachment| it.export == export && it.revoked == NEVER && is_wanted(it);
        (0..attachments.len()).filter(|index| matches(&attachments[*index])).collect()
    }

    /// Sets one of the times of these attachments to now, unless it is set already.
    fn stamp(&self, attachments: &[usize], field: fn(&mut Attachment) -> &mut Time) {
        let mut history = self.recorder.history();
        for &index in attachments {
            let time = field(&mut history.attachments[index]);
            *time = self.recorder.now().min(*time);
        }
    }

    fn grant(&self, export: usize, host: usize, token: Option<Token>, writable_from: Time) -> Grant {
        let record = |token| {
            let (attachments, current) = (&mut self.recorder.history().attachments, writable_from);
            attachments.push(Attachment { export, writable_from, current, revocable_from: NEVER, revoked: NEVER });
            (token, attachments.len() - 1)
        };
        Grant { export, host, attachment: token.map(record) }
    }

    fn name(&self, export: usize) -> String {
        self.recorder.history().exports[export].name.clone()
    }
}

async fn handshake(template: &str, name: &str) -> Result<Client> {
    let uri = template.replace("{disk}", name);
    let client = timeout(HANDSHAKE_LIMIT, Client::connect(&uri.parse()?)).await.context("no handshake");
    client.and_then(|client| Ok(client?)).with_context(|| format!("can't open {uri}"))
}
