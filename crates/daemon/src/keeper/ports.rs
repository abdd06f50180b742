//! etcd's two ports. TLS ends here, and etcd itself listens only on Unix sockets.
//!
//! etcd checks a certificate when a connection begins and never again, so it can't shut a revoked one out by itself
//! (journal/revocation.md).

use crate::acceptor::{Heard, accept_forever};
use blockpool_cluster::tls::{CertRole, Credentials, Gate, TlsError, accept};
use rustls::ServerConfig;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use tokio::net::{TcpListener, TcpStream, UnixStream};
use tokio::sync::watch;
use tokio_rustls::TlsStream;

/// As on a host's port.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone)]
pub struct Port {
    tls: Arc<ServerConfig>,
    gate: Gate,
    roles: &'static [CertRole],
    etcd_socket: PathBuf,
}

impl Port {
    pub fn for_clients(credentials: &Credentials, etcd_socket: PathBuf) -> Result<Port, TlsError> {
        let mut port = Port::for_peers(credentials, etcd_socket)?;
        // gRPC insists on its protocol's name. Whoever can do without gets etcd's pages, such as /metrics.
        Arc::make_mut(&mut port.tls).alpn_protocols = vec![b"http/1.1".into(), b"h2".into()];
        Ok(Port { roles: &[CertRole::Host, CertRole::Operator], ..port })
    }

    pub fn for_peers(credentials: &Credentials, etcd_socket: PathBuf) -> Result<Port, TlsError> {
        let (tls, gate) = (credentials.cluster_server()?, credentials.gate.clone());
        Ok(Port { tls, gate, roles: &[CertRole::Host], etcd_socket })
    }

    /// Dropping this closes its connections too.
    pub async fn serve(self, listener: TcpListener) {
        let (_serving, closed) = watch::channel(());
        let greet = |socket, heard| self.clone().greet(socket, heard, closed.clone());
        accept_forever(HANDSHAKE_TIMEOUT, || listener.accept(), greet).await;
    }

    async fn greet(self, socket: TcpStream, heard: Heard, mut closed: watch::Receiver<()>) -> io::Result<()> {
        socket.set_nodelay(true)?;
        blockpool_nbd::keep_alive(&socket)?;
        heard.await_first_bytes(&socket, None).await?;
        let mut caller = TlsStream::from(accept(self.tls, socket).await?);
        if !self.roles.iter().any(|role| role.is_held_by(caller.get_ref().1.peer_certificates())) {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "the certificate's role doesn't open this port"));
        }
        let (pass, mut etcd) = (self.gate.admit(&caller).await?, UnixStream::connect(&self.etcd_socket).await?);
        tokio::spawn(async move {
            let _pass = pass;
            tokio::select! {
                _ = tokio::io::copy_bidirectional(&mut caller, &mut etcd) => {}
                _ = closed.changed() => {}
            }
        });
        Ok(())
    }
}
