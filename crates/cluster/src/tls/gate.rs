//! Keeps revoked certificates out: it refuses their handshakes, and cuts the connections that they have open.
//!
//! Where every host can unseal the authority, a signature proves too little: a former host can still sign, with a backup
//! of the array. There the gate also keeps out each certificate that the site has no record of.

use super::register::Register;
use super::serial::Serial;
use futures::stream::{FuturesUnordered, StreamExt};
use rustls::client::danger::HandshakeSignatureValid;
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{CertificateError, DigitallySignedStruct, DistinguishedName, SignatureScheme};
use socket2::{SockRef, Socket};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::Shutdown;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::Duration;
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::TlsStream;

/// Well within the time that a handshake has.
const LOOKED_UP_WITHIN: Duration = Duration::from_secs(2);

/// One process's list of revoked certificates, which only grows, and its connections. Clones share both.
#[derive(Clone, Debug, Default)]
pub struct Gate(Arc<Mutex<Lists>>);

#[derive(Debug, Default)]
struct Lists {
    revoked: BTreeSet<Serial>,
    issued: BTreeSet<Serial>,
    registers: Vec<Register>,
    demands_record: bool,
    open: BTreeMap<Serial, Vec<Weak<Socket>>>,
}

/// Lets the gate cut a connection, whichever thread has that. It holds the connection open, so drop the two together.
#[must_use]
pub struct Pass {
    _socket: Arc<Socket>,
}

impl Gate {
    /// Adds a place in which to look up a certificate that is new to this process.
    pub fn consult(&self, register: Register) {
        self.lists().registers.push(register);
    }

    /// From now on, only a certificate that is known to have been issued is admitted.
    pub fn demand_record(&self) {
        self.lists().demands_record = true;
    }

    pub fn note_issued(&self, serials: impl IntoIterator<Item = Serial>) {
        self.lists().issued.extend(serials);
    }

    /// Reads the registers until one knows the other end's certificate, unless this process does. A read that is late
    /// still counts for the next connection.
    pub(crate) async fn look_up(&self, stream: &TlsStream<TcpStream>) {
        let Some(serial) = serial_of(stream) else { return };
        let is_known = || self.lists().issued.contains(&serial);
        if is_known() {
            return;
        }
        let registers = self.lists().registers.clone();
        let mut reads = FuturesUnordered::from_iter(registers.into_iter().map(|register| {
            let gate = self.clone();
            register.read(move |records| {
                gate.revoke(records.revoked);
                gate.note_issued(records.issued);
            })
        }));
        let looked = timeout(LOOKED_UP_WITHIN, async { while reads.next().await.is_some() && !is_known() {} }).await;
        // A mount that hangs must not delay each connection that is admitted without it.
        if looked.is_err() && !self.lists().demands_record {
            self.lists().registers.clear();
        }
    }

    /// For a connection in either direction, once its handshake is over.
    pub async fn admit(&self, stream: &TlsStream<TcpStream>) -> io::Result<Pass> {
        if self.lists().demands_record {
            self.look_up(stream).await;
        }
        let (socket, serial) = (stream.get_ref().0, serial_of(stream));
        let mut lists = self.lists();
        let Some(serial) = serial.filter(|serial| !lists.revoked.contains(serial)) else {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "the other end's certificate has been revoked"));
        };
        if lists.demands_record && !lists.issued.contains(&serial) {
            let why = "this site has no record of the other end's certificate; see `blockpool ca list`";
            return Err(io::Error::new(io::ErrorKind::InvalidData, why));
        }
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

fn serial_of(stream: &TlsStream<TcpStream>) -> Option<Serial> {
    stream.get_ref().1.peer_certificates().and_then(<[_]>::first).and_then(Serial::of)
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
