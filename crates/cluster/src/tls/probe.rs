//! What a handshake alone proves about a host. A stranger, or a host that the gate has revoked, proves nothing.

use super::{CertRole, Credentials, Serial};
use rustls::{AlertDescription, ClientConfig};
use std::sync::Arc;
use std::time::Duration;
use tokio::io::AsyncReadExt;
use tokio::net::{TcpStream, ToSocketAddrs};
use tokio::time::timeout;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

/// Allows for a lost packet.
const ANSWERS_WITHIN: Duration = Duration::from_secs(2);

impl Credentials {
    /// The certificate that the daemon at this port runs with.
    pub async fn certificate_at(&self, port: impl ToSocketAddrs) -> Option<Serial> {
        let greeted = timeout(ANSWERS_WITHIN, self.greet(port, self.client().ok()?)).await;
        greeted.ok()?.map(|(serial, _)| serial)
    }

    /// Whether a host's port for etcd refuses these credentials as revoked. In TLS 1.3 the client's handshake ends
    /// before the server judges it, so the alert comes under the keys of a server that has proven who it is.
    pub(crate) async fn is_revoked_at(&self, port: &str) -> bool {
        let refusal = async {
            let mut config = self.client().ok()?;
            // Only a daemon's port knows the knock.
            Arc::make_mut(&mut config).alpn_protocols.clear();
            let (_, mut stream) = self.greet(port, config).await?;
            stream.read_u8().await.err()?.downcast::<rustls::Error>().ok()
        };
        let revoked = rustls::Error::AlertReceived(AlertDescription::CertificateRevoked);
        timeout(ANSWERS_WITHIN, refusal).await == Ok(Some(revoked))
    }

    async fn greet(
        &self,
        port: impl ToSocketAddrs,
        config: Arc<ClientConfig>,
    ) -> Option<(Serial, TlsStream<TcpStream>)> {
        let socket = TcpStream::connect(port).await.ok()?;
        let stream = TlsConnector::from(config).connect(CertRole::Host.server_name(), socket).await.ok()?;
        let serial = Serial::of(stream.get_ref().1.peer_certificates()?.first()?)?;
        (!self.gate.revoked().contains(&serial)).then_some((serial, stream))
    }
}
