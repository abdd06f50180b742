//! The one TOML file that the daemon and the operator's commands read.

mod managed;
mod registers;

pub use managed::{Managed, Seat};

use blockpool_array::ArrayConfig;
use blockpool_cluster::tls::{Credentials, TlsError, Vault};
use blockpool_disk::MAX_REPLICAS;
use bytesize::ByteSize;
use serde::{Deserialize, Serialize};
use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::time::Duration;

pub const DEFAULT_PATH: &str = "/etc/blockpool/blockpool.toml";

/// The least that torture runs with. The clients' buffers take 2 MiB of it.
const MIN_MEMORY: ByteSize = ByteSize::mib(16);
const REDO_INTERVALS: RangeInclusive<Duration> = Duration::from_millis(100)..=Duration::from_secs(3600);

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// N: how many peers mirror each write. The same on every host.
    #[serde(default = "one")]
    pub replicas: usize,
    pub etcd: EtcdConfig,
    pub tls: TlsConfig,
    pub array: ArrayConfig,
    #[serde(default)]
    pub redo: RedoConfig,
    /// Only the daemon needs it.
    pub host: Option<HostConfig>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EtcdConfig {
    /// Those of a site's own etcd. Ask [`EtcdConfig::urls`] for those of either kind.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub endpoints: Vec<String>,
    /// In their place, where blockpool runs etcd.
    pub managed: Option<Managed>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsConfig {
    /// What `blockpool ca enrol` wrote. The same certificate is shown to hosts and to etcd.
    pub dir: PathBuf,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct RedoConfig {
    /// How soon after a write its batch is cut for the disk's folder.
    #[serde(with = "duration")]
    pub interval: Duration,
}

impl Default for RedoConfig {
    fn default() -> RedoConfig {
        RedoConfig { interval: blockpool_disk::USUAL_LOG_INTERVAL }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HostConfig {
    /// Unique in the cluster. By default the machine's own.
    #[serde(default = "machine_name")]
    pub name: String,
    /// The failure domain, such as a rack. Without one, the host is its own.
    pub domain: Option<String>,
    #[serde(with = "size")]
    pub memory: u64,
    /// For other hosts and the operator's commands.
    pub listen: SocketAddr,
    /// Where they reach it, if not at `listen`.
    pub advertise: Option<SocketAddr>,
    pub nbd_socket: PathBuf,
    /// NBD over TCP as well. Beyond loopback it requires TLS with client certificates.
    ///
    /// It gains reach, and no speed was measured. It is off by default because on loopback every local user can reach
    /// every disk. Set it only for clients that can't open `nbd_socket`.
    pub nbd_listen: Option<SocketAddr>,
    /// Prometheus metrics, which the packaged alerts need.
    ///
    /// It is off unless an address is given, as the packaged file does, because the port has no authentication. Set it
    /// wherever a Prometheus can scrape it on a trusted network. Neither its gain nor its cost was measured, except
    /// that a flood of 4,000 requests took 2 MiB (journal/edges.md).
    pub metrics_listen: Option<SocketAddr>,
    /// Off, this host's read cache is its own.
    #[serde(default = "yes")]
    pub sharing: bool,
    /// Off, this host loads only the images' boots before a guest asks, and not their indexes or other content.
    #[serde(default = "yes")]
    pub prewarm: bool,
    /// By default, whether the machine may be a VM. False saves each read of a disk a round trip to its peers. Set it
    /// only for a machine that is never paused, saved or migrated (journal/bugs/frozen-host-serves-old-read.md).
    pub clock_may_stop: Option<bool>,
}

#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    #[error("can't read {0}: {1}; name the configuration with --config or BLOCKPOOL_CONFIG")]
    Unreadable(PathBuf, String),
    #[error("{0}: {1}")]
    Invalid(PathBuf, String),
    #[error("the configuration has no [host] section; add one to run the daemon")]
    NoHost,
}

impl Config {
    /// Relative paths in the file count from its folder.
    pub fn load(path: &Path) -> Result<Config, ConfigError> {
        let text = std::fs::read_to_string(path).map_err(|e| ConfigError::Unreadable(path.into(), e.to_string()))?;
        let mut config = Config::parse(&text).map_err(|why| ConfigError::Invalid(path.into(), why))?;
        let socket = config.host.as_mut().map(|host| &mut host.nbd_socket);
        let state = config.etcd.managed.as_mut().map(|managed| &mut managed.dir);
        for file in [&mut config.tls.dir].into_iter().chain(socket).chain(state) {
            *file = path.parent().unwrap_or(Path::new("")).join(&file);
        }
        Ok(config)
    }

    pub fn host(&self) -> Result<&HostConfig, ConfigError> {
        self.host.as_ref().ok_or(ConfigError::NoHost)
    }

    /// Their gate starts with the lists that this host has saved, if it can read them. etcd and the array have those too.
    pub fn credentials(&self) -> Result<Credentials, TlsError> {
        let credentials = Credentials::load(&self.tls.dir)?;
        let gate = &credentials.gate;
        gate.consult(registers::on_array(self.array.clone()));
        if let Some(managed) = &self.etcd.managed {
            gate.revoke(managed.revoked().unwrap_or_default());
            gate.note_issued(managed.issued_serials().into_iter().chain(credentials.serial()));
            gate.consult(registers::on_own_disk(managed.clone()));
            gate.demand_record();
        }
        Ok(credentials)
    }

    /// None unless `blockpool init` or `join` has set this host up.
    pub fn vault(&self) -> Option<(&Managed, Vault)> {
        let ArrayConfig::Files { directory, .. } = &self.array else { return None };
        Some((self.etcd.managed.as_ref()?, Vault::on(directory)))
    }

    pub fn to_toml(&self) -> String {
        toml::to_string(self).expect("every field has a TOML form")
    }

    pub fn parse(text: &str) -> Result<Config, String> {
        let config: Config = toml::from_str(text).map_err(|error| {
            let line = 1 + text[..error.span().map_or(0, |span| span.start)].matches('\n').count();
            format!("line {line}: {}", error.message().replace('\n', "; "))
        })?;
        if config.replicas == 0 {
            return Err("replicas must be at least 1, or one crash would lose acknowledged writes".into());
        }
        if config.replicas > MAX_REPLICAS {
            return Err(format!("replicas must be at most {MAX_REPLICAS}"));
        }
        if !REDO_INTERVALS.contains(&config.redo.interval) {
            return Err("redo.interval must be from \"100ms\" to \"1h\"".into());
        }
        config.etcd.check()?;
        config.host.as_ref().map_or(Ok(()), HostConfig::check)?;
        Ok(config)
    }
}

impl EtcdConfig {
    /// Where etcd's members are now.
    pub fn urls(&self) -> Result<Vec<String>, TlsError> {
        self.managed.as_ref().map_or_else(|| Ok(self.endpoints.clone()), Managed::endpoints)
    }

    fn check(&self) -> Result<(), String> {
        if self.managed.is_some() && !self.endpoints.is_empty() {
            return Err("give either etcd.endpoints, for an etcd of your own, or [etcd.managed]".into());
        }
        if self.managed.is_none() && self.endpoints.is_empty() {
            return Err("etcd.endpoints is empty; list at least one, as \"https://HOST:2379\"".into());
        }
        let is_local = |url: &str| {
            let address = url.strip_prefix("http://").and_then(|rest| rest.parse::<SocketAddr>().ok());
            address.is_some_and(|address| address.ip().is_loopback())
        };
        match self.endpoints.iter().find(|url| !url.starts_with("https://") && !is_local(url)) {
            Some(url) => Err(format!("etcd endpoint {url:?} must begin with https:// (http:// only on loopback)")),
            None => Ok(()),
        }
    }
}

impl HostConfig {
    pub fn domain(&self) -> &str {
        self.domain.as_deref().unwrap_or(&self.name)
    }

    pub fn advertised(&self) -> SocketAddr {
        self.advertise.unwrap_or(self.listen)
    }

    fn check(&self) -> Result<(), String> {
        if self.name.is_empty() || !self.name.chars().all(|c| c.is_ascii_alphanumeric() || "-._".contains(c)) {
            return Err(format!("host.name {:?} must be made of letters, digits, '-', '.' and '_'", self.name));
        }
        if self.memory < MIN_MEMORY.0 {
            return Err(format!("host.memory must be at least {MIN_MEMORY}; give a unit, as in \"8GiB\""));
        }
        let address = self.advertised();
        if address.ip().is_unspecified() || address.port() == 0 {
            return Err(format!("other hosts can't connect to {address}; set host.advertise to this host's address"));
        }
        Ok(())
    }
}

/// Where to keep a file that belongs at this path, if it must outlive a reboot.
pub fn lasting_path(path: &Path) -> PathBuf {
    let under_run = ["/run", "/var/run"].iter().find_map(|run| path.strip_prefix(run).ok());
    under_run.map_or(path.into(), |rest| Path::new("/var/lib").join(rest))
}

pub fn machine_name() -> String {
    rustix::system::uname().nodename().to_string_lossy().into_owned()
}

fn one() -> usize {
    1
}

fn yes() -> bool {
    true
}

/// A number of bytes, or text such as "8GiB".
mod size {
    use serde::{Deserialize, Deserializer, Serializer};

    pub fn serialize<S: Serializer>(bytes: &u64, serializer: S) -> Result<S::Ok, S::Error> {
        if bytes.is_multiple_of(bytesize::MIB) {
            return serializer.collect_str(&format_args!("{}MiB", bytes / bytesize::MIB));
        }
        serializer.serialize_u64(*bytes)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
        bytesize::ByteSize::deserialize(deserializer).map(|size| size.0)
    }
}

/// Text such as "5s".
mod duration {
    use serde::{Deserialize, Deserializer, Serializer, de};
    use std::time::Duration;

    pub fn serialize<S: Serializer>(duration: &Duration, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(&humantime::format_duration(*duration))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Duration, D::Error> {
        humantime::parse_duration(&String::deserialize(deserializer)?).map_err(de::Error::custom)
    }
}
