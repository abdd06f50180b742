//! What a host keeps on its own disk where blockpool runs etcd and the authority, as `blockpool init` sets it up.

use blockpool_cluster::etcd::Holding;
use blockpool_cluster::tls::{PUBLIC, SECRET, Secret, Serial, TlsError, write_file};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::ErrorKind;
use std::net::{IpAddr, SocketAddr};
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;

/// The ports that IANA has given to etcd.
const CLIENT_PORT: u16 = 2379;
const PEER_PORT: u16 = 2380;

const ENDPOINTS: &str = "endpoints.json";
const SEAT: &str = "seat.json";
const SEAT_LOCK: &str = "seat.lock";
const ISSUED: &str = "issued.json";
const MOVED_TO: &str = "moved-to.json";
const REVOKED: &str = "revoked.json";
const SUPERSEDED: &str = "superseded.json";
const TRACE: &str = "trace.json";
const VAULT_SECRET: &str = "vault-secret.json";

/// The section `[etcd.managed]`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Managed {
    /// Where this host's member of etcd listens, while it has one. Its certificate must name this address.
    pub address: IpAddr,
    pub dir: PathBuf,
}

/// This host's place in etcd.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Seat {
    #[default]
    None,
    /// It is to start a new etcd. The random number sets that apart from any earlier one at this address.
    Founding {
        token: u64,
    },
    /// It catches up, and has no vote yet. `peers` is etcd's `--initial-cluster`.
    Learning {
        cluster_id: u64,
        member_id: u64,
        peers: String,
    },
    Voting {
        cluster_id: u64,
        member_id: u64,
    },
}

impl Managed {
    pub fn client_port(&self) -> SocketAddr {
        (self.address, CLIENT_PORT).into()
    }

    pub fn peer_port(&self) -> SocketAddr {
        (self.address, PEER_PORT).into()
    }

    pub fn client_url_at(address: IpAddr) -> String {
        format!("https://{}", SocketAddr::new(address, CLIENT_PORT))
    }

    pub fn port_of(url: &str) -> Option<SocketAddr> {
        url.strip_prefix("https://")?.parse().ok()
    }

    pub fn peer_url(&self) -> String {
        format!("https://{}", self.peer_port())
    }

    /// Those of etcd's voting members, as last heard. Never empty.
    pub fn endpoints(&self) -> Result<Vec<String>, TlsError> {
        let missing = || self.error(ENDPOINTS, "it lists no member of etcd; see `blockpool etcd reset --help`");
        self.read::<Vec<String>>(ENDPOINTS)?.filter(|urls| !urls.is_empty()).ok_or_else(missing)
    }

    pub fn set_endpoints(&self, urls: &[String]) -> Result<(), TlsError> {
        self.write(ENDPOINTS, &urls, PUBLIC)
    }

    /// Whoever changes the seat, or runs etcd, holds this until it has done.
    pub fn lock_seat(&self) -> Result<File, TlsError> {
        let open = || {
            fs::create_dir_all(&self.dir)
                .and_then(|()| File::options().append(true).create(true).mode(SECRET).open(self.dir.join(SEAT_LOCK)))
        };
        let file = open().map_err(|error| self.error(SEAT_LOCK, error))?;
        let busy =
            |_| self.error(SEAT_LOCK, "this host's etcd service is running; `systemctl stop blockpool-etcd` ends it");
        file.try_lock().map_err(busy).map(|()| file)
    }

    pub fn seat(&self) -> Result<Seat, TlsError> {
        Ok(self.read(SEAT)?.unwrap_or_default())
    }

    pub fn set_seat(&self, seat: &Seat) -> Result<(), TlsError> {
        self.write(SEAT, seat, PUBLIC)
    }

    /// A member's ports must be guarded before etcd can answer.
    pub fn revoked(&self) -> Result<BTreeSet<Serial>, TlsError> {
        Ok(self.read(REVOKED)?.unwrap_or_default())
    }

    pub fn set_revoked(&self, revoked: &BTreeSet<Serial>) -> Result<(), TlsError> {
        self.write(REVOKED, revoked, PUBLIC)
    }

    /// The certificates that this host has seen on record, so that it knows the others without etcd and the array.
    pub fn issued(&self) -> Result<BTreeSet<Holding>, TlsError> {
        Ok(self.read(ISSUED)?.unwrap_or_default())
    }

    /// Replaces a damaged list, since etcd and the array have theirs.
    pub fn add_issued(&self, holdings: &BTreeSet<Holding>) -> Result<(), TlsError> {
        let saved = self.issued().unwrap_or_default();
        if holdings.is_subset(&saved) { Ok(()) } else { self.write(ISSUED, &(&saved | holdings), PUBLIC) }
    }

    pub(crate) fn issued_serials(&self) -> BTreeSet<Serial> {
        self.issued().into_iter().flatten().map(|holding| holding.serial).collect()
    }

    /// The certificates that the array had on record when `init` made a new authority on this machine.
    pub fn superseded(&self) -> Result<Vec<Holding>, TlsError> {
        Ok(self.read(SUPERSEDED)?.unwrap_or_default())
    }

    pub fn set_superseded(&self, holdings: &[Holding]) -> Result<(), TlsError> {
        self.write(SUPERSEDED, &holdings, PUBLIC)
    }

    /// With the address that its member has taken since the machine gave up the configured one, if it has.
    pub fn as_moved(&self) -> Result<Managed, TlsError> {
        Ok(Managed { address: self.read(MOVED_TO)?.flatten().unwrap_or(self.address), dir: self.dir.clone() })
    }

    pub fn set_moved_to(&self, address: Option<IpAddr>) -> Result<(), TlsError> {
        self.write(MOVED_TO, &address, PUBLIC)
    }

    /// Has the key and the certificate of a member that has moved to this address.
    pub fn moved_tls_dir(&self) -> PathBuf {
        self.dir.join(format!("tls-{}", self.address))
    }

    /// The last one that this host's daemon has left on the array.
    pub fn trace(&self) -> Result<Option<u64>, TlsError> {
        self.read(TRACE)
    }

    pub fn set_trace(&self, trace: u64) -> Result<(), TlsError> {
        self.write(TRACE, &trace, PUBLIC)
    }

    /// Unseals the authority on the array. It is written last, so a host that has it is set up.
    pub fn vault_secret(&self) -> Result<Option<Secret>, TlsError> {
        Ok(self.read(VAULT_SECRET)?.flatten())
    }

    pub fn set_vault_secret(&self, secret: Option<Secret>) -> Result<(), TlsError> {
        self.write(VAULT_SECRET, &secret, SECRET)
    }

    fn read<T: DeserializeOwned>(&self, name: &str) -> Result<Option<T>, TlsError> {
        match fs::read(self.dir.join(name)) {
            Ok(bytes) => serde_json::from_slice(&bytes).map(Some).map_err(|error| self.error(name, error)),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            Err(error) => Err(self.error(name, error)),
        }
    }

    fn write(&self, name: &str, value: &impl Serialize, mode: u32) -> Result<(), TlsError> {
        write_file(&self.dir, name, serde_json::to_vec(value).expect("it has a JSON form"), mode)
    }

    fn error(&self, name: &str, reason: impl ToString) -> TlsError {
        TlsError::File { path: self.dir.join(name), reason: reason.to_string() }
    }
}
