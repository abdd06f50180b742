//! Who may talk to whom: the cluster's certificate authority, and the TLS settings that enforce its roles.
//!
//! There are two roots. etcd admits anyone whom its root signed, so NBD clients get a root of their own, which
//! neither etcd nor the links trust. Under the cluster's root, a reserved DNS name in each certificate gives the role.

mod accept;
mod authority;
mod credentials;
mod gate;
mod probe;
mod register;
mod serial;
mod vault;

pub use accept::accept;
pub use authority::Authority;
pub use credentials::{Credentials, Knock};
pub use gate::{Gate, Pass};
pub use register::{Records, Register};
pub use serial::Serial;
pub use vault::{JoinToken, Secret, Vault};

use rustls::pki_types::{CertificateDer, ServerName};
use rustls::server::ParsedCertificate;
use std::fs;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

/// In the authority's folder, and in that of a host, an operator or etcd.
pub const CA_FILE: &str = "ca.pem";
/// In the authority's folder and in a host's.
pub const NBD_CA_FILE: &str = "nbd-ca.pem";
pub const CERT_FILE: &str = "cert.pem";
pub const KEY_FILE: &str = "key.pem";

/// The modes of files.
pub const PUBLIC: u32 = 0o644;
pub const SECRET: u32 = 0o600;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CertRole {
    /// Opens links, reaches etcd, serves NBD, and may do what an operator may.
    Host,
    /// Reaches etcd, and asks hosts for their status, a drain or an evacuation.
    Operator,
    /// An etcd server, towards its clients and its peers.
    Etcd,
    /// Connects to NBD over TCP, and to nothing else.
    NbdClient,
}

impl CertRole {
    fn dns_name(self) -> &'static str {
        match self {
            CertRole::Host => "host.blockpool.invalid",
            CertRole::Operator => "operator.blockpool.invalid",
            CertRole::Etcd => "etcd.blockpool.invalid",
            CertRole::NbdClient => "nbd-client.blockpool.invalid",
        }
    }

    /// The name that proves this role, whatever address was dialled.
    pub fn server_name(self) -> ServerName<'static> {
        ServerName::try_from(self.dns_name()).expect("the roles' names are valid")
    }

    /// Whether the chain's own certificate has this role. The handshake has already checked who signed it.
    pub fn is_held_by(self, chain: Option<&[CertificateDer]>) -> bool {
        let parsed = chain.and_then(<[_]>::first).and_then(|own| ParsedCertificate::try_from(own).ok());
        parsed.is_some_and(|own| rustls::client::verify_server_name(&own, &self.server_name()).is_ok())
    }
}

#[derive(Debug, thiserror::Error)]
pub enum TlsError {
    #[error("{path}: {reason}")]
    File { path: PathBuf, reason: String },
    #[error("{0} already holds a certificate authority; enrol with it, or choose another folder")]
    Exists(PathBuf),
    #[error("{0:?} can't be a certificate's address; give a DNS name or an IP address, without a port")]
    BadAddress(String),
    #[error("can't make a certificate: {0}")]
    Generate(#[from] rcgen::Error),
    #[error("that is no join token; copy the whole command that `blockpool invite` prints")]
    BadToken,
    #[error("the token has expired by this machine's clock; `blockpool invite` on any host makes a new one")]
    ExpiredToken,
    #[error(
        "{0} has no invitation for this token; check the token, and that the cluster's array is mounted there, or make \
         a new one with `blockpool invite`"
    )]
    UnknownToken(PathBuf),
    #[error("the certificates in {dir} are unusable ({reason}); enrol again")]
    Unusable { dir: PathBuf, reason: String },
}

fn file_error(path: &Path, reason: impl ToString) -> TlsError {
    TlsError::File { path: path.to_owned(), reason: reason.to_string() }
}

fn read_file(path: &Path) -> Result<String, TlsError> {
    fs::read_to_string(path).map_err(|error| file_error(path, error))
}

/// Replaces a file durably, whole or not at all.
pub fn write_file(dir: &Path, name: &str, content: impl AsRef<[u8]>, mode: u32) -> Result<(), TlsError> {
    let (path, draft) = (dir.join(name), dir.join(format!(".{name}.new")));
    let write = || {
        fs::create_dir_all(dir)?;
        // A file that already exists would keep its own mode.
        let _ = fs::remove_file(&draft);
        let mut file = fs::OpenOptions::new().write(true).create_new(true).mode(mode).open(&draft)?;
        file.write_all(content.as_ref())?;
        file.sync_all()?;
        fs::rename(&draft, &path)?;
        fs::File::open(dir)?.sync_all()
    };
    write().map_err(|error| file_error(&path, error))
}
