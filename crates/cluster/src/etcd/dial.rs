//! One connection to one member of etcd, whose certificate must pass the gate.

use super::EtcdError;
use crate::tls::{CertRole, Credentials, Gate, Pass};
use etcd_client::{Channel, Client, ConnectOptions};
use hyper_util::rt::TokioIo;
use rustls::ClientConfig;
use rustls::pki_types::ServerName;
use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::{TlsConnector, TlsStream};
use tonic::transport::{Endpoint, Uri};

const CONNECTS_WITHIN: Duration = Duration::from_secs(3);
const HTTPS_PORT: u16 = 443;

/// This touches no network: the first request makes the connection.
pub(super) async fn client(url: &str, credentials: &Credentials) -> Result<Client, EtcdError> {
    // A member that is cut off from its leader then says so at once, and ends its watches.
    client_with(url, credentials, ConnectOptions::new().with_require_leader(true)).await
}

/// etcd's own id for the cluster of this member, which need have no leader.
pub async fn cluster_id_at(url: &str, credentials: &Credentials) -> Option<u64> {
    let mut client = client_with(url, credentials, ConnectOptions::new()).await.ok()?;
    Some(timeout(CONNECTS_WITHIN, client.status()).await.ok()?.ok()?.header()?.cluster_id())
}

async fn client_with(url: &str, credentials: &Credentials, options: ConnectOptions) -> Result<Client, EtcdError> {
    let options = options.with_connect_timeout(CONNECTS_WITHIN);
    if url.starts_with("http://") {
        return Ok(Client::connect([url], Some(options)).await?);
    }
    let origin: Uri = url.parse().map_err(unusable)?;
    let (tls, gate) = (credentials.etcd_client().map_err(unusable)?, credentials.gate.clone());
    // Under https, tonic would add TLS of its own.
    let endpoint = Endpoint::from_shared(url.replacen("https", "http", 1)).map_err(unusable)?.origin(origin.clone());
    let latest_pass = Arc::new(Mutex::new(None));
    let connector = tower::service_fn(move |_| {
        let (origin, tls, gate, latest_pass) = (origin.clone(), tls.clone(), gate.clone(), latest_pass.clone());
        async move {
            let (stream, pass) = connect(&origin, tls, &gate).await?;
            *latest_pass.lock().expect("nothing panics under this lock") = Some(pass);
            io::Result::Ok(TokioIo::new(stream))
        }
    });
    Ok(Client::from_channel(Channel::Tonic(endpoint.connect_with_connector_lazy(connector)), Some(options)).await?)
}

async fn connect(member: &Uri, tls: Arc<ClientConfig>, gate: &Gate) -> io::Result<(TlsStream<TcpStream>, Pass)> {
    let host = member.host().unwrap_or_default().trim_matches(['[', ']']);
    let socket =
        timeout(CONNECTS_WITHIN, TcpStream::connect((host, member.port_u16().unwrap_or(HTTPS_PORT)))).await??;
    socket.set_nodelay(true)?;
    let name = ServerName::try_from(host.to_owned()).map_err(io::Error::other)?;
    let stream = TlsStream::from(TlsConnector::from(tls).connect(name, socket).await?);
    // blockpool runs this member, so a host that was forgotten may still answer in its place.
    if CertRole::Host.is_held_by(stream.get_ref().1.peer_certificates()) {
        gate.look_up(&stream).await;
    }
    let pass = gate.admit(&stream).await?;
    Ok((stream, pass))
}

fn unusable(error: impl ToString) -> EtcdError {
    EtcdError::Unreachable(error.to_string())
}
