//! Keeps revoked certificates out: it refuses their handshakes, and cuts the connections that they have open.

use super::serial::Serial;
use rustls::client::danger::HandshakeSignatureValid;
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{CertificateError, DigitallySignedStruct, DistinguishedName, SignatureScheme};
use socket2::{SockRef, Socket};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::Shutdown;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use tokio::net::TcpStream;
use tokio_rustls::TlsStream;

/// One process's list of revoked certificates, which only grows, and its connections. Clones share both.
#[derive(Clone, Debug, Default)]
pub struct Gate(Arc<Mutex<Lists>>);

#[derive(Debug, Default)]
struct Lists {
    revoked: BTreeSet<Serial>,
    open: BTreeMap<Serial, Vec<Weak<Socket>>>,
}

/// Lets the gate cut a connection, whichever thread has that. It holds the connection open, so drop the two together.
#[must_use]
pub struct Pass {
    _socket: Arc<Socket>,
}

impl Gate {
    /// For a connection in either direction, once its handshake is over.
    pub fn admit(&self, stream: &TlsStream<TcpStream>) -> io::Result<Pass> {
        let (socket, tls) = stream.get_ref();
        let serial = tls.peer_certificates().and_then(<[_]>::first).and_then(Serial::of);
        let mut lists = self.lists();
        let Some(serial) = serial.filter(|serial| !lists.revoked.contains(serial)) else {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "the other end's certificate has been revoked"));
        };
        let socket = Arc::new(SockRef::from(socket).try_clone()?);
        let open = lists.open.entry(serial).or_default();
        open.retain(|other| other.strong_count() > 0);
        open.push(Arc::downgrade(&socket));
        Ok(Pass { _socket: socket })
    }

    pub fn revoke(&self, serials: impl IntoIterator<Item = Serial>) {
        let mut lists = self.lists();
        for serial in serials {
            for socket in lists.open.remove(&serial).iter().flatten().filter_map(Weak::upgrade) {
                // This fails only if the connection has already ended.
                _ = socket.shutdown(Shutdown::Both);
            }
            lists.revoked.insert(serial);
        }
    }

    pub fn revoked(&self) -> BTreeSet<Serial> {
        self.lists().revoked.clone()
    }

    fn lists(&self) -> MutexGuard<'_, Lists> {
        self.0.lock().expect("nothing panics under this lock")
    }
}

/// Refuses a revoked certificate in the handshake, with an alert that tells its holder why.
#[derive(Debug)]
pub(super) struct GatedVerifier {
    pub signatures: Arc<dyn ClientCertVerifier>,
    pub gate: Gate,
}

impl ClientCertVerifier for GatedVerifier {
    fn verify_client_cert(
        &self,
        own: &CertificateDer,
        intermediates: &[CertificateDer],
        now: UnixTime,
    ) -> Result<ClientCertVerified, rustls::Error> {
        let verified = self.signatures.verify_client_cert(own, intermediates, now)?;
        let is_revoked = Serial::of(own).is_some_and(|serial| self.gate.lists().revoked.contains(&serial));
        if is_revoked { Err(CertificateError::Revoked.into()) } else { Ok(verified) }
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        self.signatures.root_hint_subjects()
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.signatures.verify_tls12_signature(message, certificate, signed)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.signatures.verify_tls13_signature(message, certificate, signed)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.signatures.supported_verify_schemes()
    }
}
