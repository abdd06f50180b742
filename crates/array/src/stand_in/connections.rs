//! One connection for each volume and session in use, made on demand and closed when idle.

use super::command::{self, Answer, Command};
use crate::Error;
use blockpool_block::{SessionId, Volume};
use blockpool_nbd::{Address, Client, Negotiation, NegotiationError, Stream};
use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard, Once, Weak};
use std::time::{Duration, Instant};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
pub(super) const SWEEP_EVERY: Duration = Duration::from_secs(5);
/// The array has a few connections to spare for each disk, not one from every host that ever served it.
const IDLE_LIMIT: Duration = Duration::from_secs(20);

type Key = (Volume, Option<SessionId>);
pub(super) type Fresh = Negotiation<Box<dyn Stream>>;

pub(super) struct Connections {
    address: Address,
    slots: Mutex<HashMap<Key, Slot>>,
    sweeper: Once,
}

struct Slot {
    /// Locked while connecting, so that requests that come together share one connection.
    client: Arc<tokio::sync::Mutex<Option<Client>>>,
    used: Instant,
}

impl Connections {
    pub fn new(address: &str) -> Connections {
        Connections { address: Address::Tcp(address.into()), slots: Mutex::default(), sweeper: Once::new() }
    }

    pub async fn get(self: &Arc<Self>, volume: &Volume, session: Option<SessionId>) -> Result<Client, Error> {
        self.sweeper.call_once(|| drop(tokio::spawn(sweep(Arc::downgrade(self)))));
        let shared = {
            let (mut slots, used) = (self.slots(), Instant::now());
            let slot = slots.entry((volume.clone(), session)).or_insert_with(|| Slot { client: Arc::default(), used });
            slot.used = used;
            slot.client.clone()
        };
        let mut client = shared.lock().await;
        if let Some(client) = client.as_ref().filter(|client| !client.is_lost()) {
            return Ok(client.clone());
        }
        let mut negotiation = self.negotiate().await?;
        if let Some(session) = session {
            ask(&mut negotiation, &Command::Join(session)).await?;
        }
        let (stream, info) = negotiation.go(&command::export_name(volume.id)).await.map_err(|error| match error {
            NegotiationError::Refused(_) => Error::Gone(volume.to_string()),
            other => unreachable(other),
        })?;
        Ok(client.insert(Client::new(stream, info)).clone())
    }

    /// Has no time limit once connected: an array that is merely stopped is waited for.
    pub async fn negotiate(&self) -> Result<Fresh, Error> {
        Negotiation::start(self.connect().await?).await.map_err(unreachable)
    }

    pub fn close(&self, name: &str) {
        self.slots().retain(|(volume, _), _| *volume.name != *name);
    }

    pub async fn connect(&self) -> Result<Box<dyn Stream>, Error> {
        let stream = tokio::time::timeout(CONNECT_TIMEOUT, self.address.connect()).await;
        let stream = stream.unwrap_or_else(|elapsed| Err(elapsed.into()));
        stream.map_err(|error| Error::Unreachable(format!("{}: {error}", self.address)))
    }

    fn slots(&self) -> MutexGuard<'_, HashMap<Key, Slot>> {
        self.slots.lock().expect("no holder of the lock has panicked")
    }

    /// Closes idle connections, and gives those that wait for an answer.
    fn close_idle(&self) -> Vec<Client> {
        let mut waiting = Vec::new();
        self.slots().retain(|_, slot| {
            let Ok(client) = slot.client.try_lock() else { return true };
            let busy = client.as_ref().filter(|client| client.in_flight() > 0);
            waiting.extend(busy.cloned());
            busy.is_some() || slot.used.elapsed() < IDLE_LIMIT
        });
        waiting
    }
}

/// Keepalive doesn't probe while data is unacknowledged, and TCP's user timeout can't tell a cut cable from a stopped
/// array whose socket is full. A fresh connection can: only a stopped array's kernel accepts it.
async fn sweep(connections: Weak<Connections>) {
    loop {
        tokio::time::sleep(SWEEP_EVERY).await;
        let Some(connections) = connections.upgrade() else { return };
        let waiting = connections.close_idle();
        if !waiting.is_empty()
            && let Err(error) = connections.connect().await
        {
            tracing::warn!(%error, "giving up the connections to the array");
            waiting.iter().for_each(Client::abort);
        }
    }
}

pub(super) async fn ask(negotiation: &mut Fresh, command: &Command) -> Answer {
    let command = postcard::to_stdvec(command).expect("a command can be encoded");
    let answer = negotiation.extension(command::OPTION, &command).await.map_err(unreachable)?;
    postcard::from_bytes(&answer).map_err(|error| Error::Failed(format!("the array's answer is malformed: {error}")))?
}

pub(super) fn unreachable(error: NegotiationError) -> Error {
    match error {
        NegotiationError::Io(error) => Error::Unreachable(error.to_string()),
        other => Error::Failed(format!("this is not blockpool's stand-in array: {other}")),
    }
}
