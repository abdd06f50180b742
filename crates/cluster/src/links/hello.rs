//! How a connection to a host's port begins: TLS, then a hello that says who is at each end.

use super::frame::{read_json, write_json};
use crate::tls::{CertRole, Gate, Pass, accept};
use blockpool_block::Incarnation;
use blockpool_host::{Message, PROTOCOL_VERSION, Release};
use rustls::{ClientConfig, ServerConfig};
use serde::{Deserialize, Serialize};
use socket2::{SockRef, TcpKeepalive};
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::{TlsConnector, TlsStream};

const MAX_HELLO_BYTES: usize = 4096;
/// Every release begins with these words when it refuses a caller for its version.
const OTHER_VERSION: &str = "this host speaks protocol version";

/// Short of TCP's first retry, so that a healed partition is found by a new attempt and not by a backed-off one.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(900);
/// Long enough for a host that all others dial at once.
const HELLO_TIMEOUT: Duration = Duration::from_secs(5);
/// A link whose bytes go unacknowledged for this long is dropped, because TCP would retry ever more rarely.
const STALL_TIMEOUT: Duration = Duration::from_secs(2);
/// Clears away idle links to machines that have vanished.
const KEEPALIVE: Duration = Duration::from_secs(120);

/// Each pair of hosts has a connection for each lane that it uses, so that the log's heartbeats and writes never
/// queue behind the pool's blocks, nor what a read waits for behind what is fetched ahead.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Lane {
    Log,
    Pool,
    Bulk,
}

impl Lane {
    pub fn of(message: &Message) -> Lane {
        match message {
            Message::Disk(message) if message.is_bulk() => Lane::Bulk,
            Message::Disk(_) => Lane::Log,
            Message::Pool(message) if message.is_bulk() => Lane::Bulk,
            Message::Pool(_) => Lane::Pool,
        }
    }
}

#[derive(Serialize, Deserialize)]
struct Hello {
    version: u32,
    #[serde(default)]
    release: Release,
    purpose: CallFor,
}

#[derive(Serialize, Deserialize)]
pub(super) enum CallFor {
    Link { from: Incarnation, to: Incarnation, lane: Lane },
    Operator,
}

/// The release that answers, or else the reason for the refusal.
type Welcome = Result<Release, String>;

/// Whether a call has failed for this reason: the host runs, but one end is too old for the other.
pub fn is_other_version(why: &str) -> bool {
    why.starts_with(OTHER_VERSION)
}

/// A connection whose other end is known to be one incarnation, for as long as it lasts.
pub struct Greeted {
    pub peer: Incarnation,
    pub lane: Lane,
    pub release: Release,
    pub(super) stream: TlsStream<TcpStream>,
    pub(super) pass: Option<Pass>,
}

impl Greeted {
    /// The link then ends when the other host's certificate is revoked.
    pub async fn through(self, gate: &Gate) -> io::Result<Greeted> {
        Ok(Greeted { pass: Some(gate.admit(&self.stream).await?), ..self })
    }
}

pub enum Caller {
    Host(Greeted),
    /// For [`serve_operator`](super::serve_operator).
    Operator(TlsStream<TcpStream>),
}

/// Fails unless `to` itself answers.
pub async fn dial(
    tls: Arc<ClientConfig>,
    address: SocketAddr,
    from: Incarnation,
    to: Incarnation,
    lane: Lane,
) -> io::Result<Greeted> {
    let socket = timeout(CONNECT_TIMEOUT, TcpStream::connect(address)).await??;
    tune_link(&socket)?;
    let (stream, release) = greet(tls, socket, CallFor::Link { from, to, lane }).await?;
    Ok(Greeted { peer: to, lane, release, stream, pass: None })
}

pub(super) async fn greet(
    tls: Arc<ClientConfig>,
    socket: TcpStream,
    purpose: CallFor,
) -> io::Result<(TlsStream<TcpStream>, Release)> {
    socket.set_nodelay(true)?;
    let exchange = async {
        let mut stream = TlsConnector::from(tls).connect(CertRole::Host.server_name(), socket).await?;
        write_json(&mut stream, &Hello { version: PROTOCOL_VERSION, release: Release::OWN, purpose }).await?;
        let release = read_json::<Welcome>(&mut stream, MAX_HELLO_BYTES).await?.map_err(io::Error::other)?;
        Ok((stream.into(), release))
    };
    timeout(HELLO_TIMEOUT, exchange).await?
}

/// Admits hosts that ask for this very incarnation, and operators.
pub async fn answer(tls: Arc<ServerConfig>, socket: TcpStream, me: Incarnation) -> io::Result<Caller> {
    socket.set_nodelay(true)?;
    let exchange = async {
        let mut stream = accept(tls, socket).await?;
        let hello: Hello = read_json(&mut stream, MAX_HELLO_BYTES).await?;
        let chain = stream.get_ref().1.peer_certificates();
        let welcome = judge(&hello, me, |role| role.is_held_by(chain));
        write_json(&mut stream, &welcome).await?;
        welcome.map_err(io::Error::other)?;
        match hello.purpose {
            CallFor::Operator => Ok(Caller::Operator(stream.into())),
            CallFor::Link { from, lane, .. } => {
                tune_link(stream.get_ref().0)?;
                Ok(Caller::Host(Greeted {
                    peer: from,
                    lane,
                    release: hello.release,
                    stream: stream.into(),
                    pass: None,
                }))
            }
        }
    };
    timeout(HELLO_TIMEOUT, exchange).await?
}

fn judge(hello: &Hello, me: Incarnation, holds: impl Fn(CertRole) -> bool) -> Welcome {
    match hello.purpose {
        CallFor::Operator if !holds(CertRole::Operator) && !holds(CertRole::Host) => {
            Err("the certificate is neither an operator's nor a host's".into())
        }
        CallFor::Link { .. } if !holds(CertRole::Host) => Err("the certificate is not a host's".into()),
        _ if hello.version != PROTOCOL_VERSION || !Release::OWN.works_with(hello.release.level) => {
            let (own, callers) = ((PROTOCOL_VERSION, Release::OWN.level), (hello.version, hello.release.level));
            let age = if callers < own { "old" } else { "new" };
            Err(format!(
                "{OTHER_VERSION} {} at level {}, and the caller's {} at level {} is too {age} for it",
                own.0, own.1, callers.0, callers.1
            ))
        }
        CallFor::Link { from, to, .. } if to != me || from == me => Err(format!("this is {me:?}, not {to:?}")),
        CallFor::Link { .. } | CallFor::Operator => Ok(Release::OWN),
    }
}

fn tune_link(socket: &TcpStream) -> io::Result<()> {
    let socket = SockRef::from(socket);
    socket.set_tcp_user_timeout(Some(STALL_TIMEOUT))?;
    socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE).with_interval(STALL_TIMEOUT))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_neighbour_is_welcome_and_any_other_release_is_told_its_age() {
        let answer_to = |hello: &str| judge(&serde_json::from_str(hello).unwrap(), Incarnation::LOST, |_| true);
        let at = |level| {
            format!(r#"{{"version":{PROTOCOL_VERSION},"release":{{"level":{level},"pool":99}},"purpose":"Operator"}}"#)
        };
        assert_eq!(answer_to(&at(Release::OWN.level + 1)), Ok(Release::OWN));
        let of_0_3_0 = r#"{"version":19,"purpose":"Operator"}"#.to_owned();
        for (hello, age) in [(at(Release::OWN.level + 2), "too new"), (of_0_3_0, "too old")] {
            let why = answer_to(&hello).unwrap_err();
            assert!(is_other_version(&why) && why.contains(age), "{why}");
        }
        assert!(is_other_version("this host speaks protocol version 19, not 20"));
    }
}
