//! The files of the machine that is being set up.

use super::arguments::HostOptions;
use super::invitation::Invitation;
use anyhow::{Context, Result, anyhow, ensure};
use blockpool_array::{Array, ArrayConfig};
use blockpool_cluster::tls::{Authority, CERT_FILE, CertRole, Credentials, PUBLIC, SECRET, Secret, write_file};
use blockpool_config::{Config, DEFAULT_PATH, EtcdConfig, HostConfig, Managed, Seat, TlsConfig, machine_name};
use bytesize::{GIB, MIB};
use procfs::{Current, Meminfo};
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};
use std::fs::{self, File};
use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

const CONFIG_DIR: &str = "/etc/blockpool";
const CONFIG_FILE: &str = "blockpool.toml";
const TLS_DIR: &str = "/etc/blockpool/tls";
const STATE_DIR: &str = "/var/lib/blockpool";
const LOCK: &str = "/run/blockpool-setup.lock";
const NBD_SOCKET: &str = "/run/blockpool/nbd.sock";
const HOST_PORT: u16 = 7400;
const METRICS_PORT: u16 = 7401;
/// What docs/sizing.md advises for a large fleet.
const MOST_USUAL_MEMORY_BYTES: u64 = 8 * GIB;
/// The first with learners.
const OLDEST_ETCD: [u32; 2] = [3, 4];
const HEADER: &str = "# Written by `blockpool init` or `join`, and yours to edit.\n\
                      # /usr/share/blockpool/blockpool.toml explains each setting.\n\n";

/// Only one command at a time has it.
pub struct Machine {
    pub managed: Managed,
    _lock: File,
}

impl Machine {
    pub fn take(address: IpAddr) -> Result<Machine> {
        let lock = File::options().append(true).create(true).mode(SECRET).open(LOCK);
        let lock = lock.with_context(|| format!("can't open {LOCK}; run this as root"))?;
        lock.try_lock().ok().context("another `blockpool init` or `blockpool join` is running on this machine")?;
        Ok(Machine { managed: Managed { address, dir: STATE_DIR.into() }, _lock: lock })
    }

    /// What an earlier run has set up, if it got that far.
    pub fn present_set_up(&self) -> Result<Option<(Config, Secret)>> {
        if let Some(secret) = self.managed.vault_secret()? {
            return Ok(Some((Config::load(DEFAULT_PATH.as_ref())?, secret)));
        }
        let tls = Config::load(DEFAULT_PATH.as_ref()).map_or(TLS_DIR.into(), |config| config.tls.dir);
        ensure!(
            has_written_config() || !tls.join(CERT_FILE).exists(),
            "this machine has been set up by hand (docs/own-etcd.md); if it has left that cluster, move {} away",
            tls.display()
        );
        Ok(None)
    }

    /// The configuration that an earlier run has written, if it came with a whole certificate from this authority.
    pub fn config_under(&self, authority: &Authority) -> Option<Config> {
        let config = Config::load(DEFAULT_PATH.as_ref()).ok()?;
        config.credentials().is_ok_and(|own| authority.is_root_of(&own) && own.client().is_ok()).then_some(config)
    }

    /// Checks all that could keep the services from starting, and writes nothing on this machine.
    pub async fn plan(&self, options: &HostOptions, cluster: &Invitation) -> Result<Config> {
        let directory = std::path::absolute(&options.array)?;
        ensure!(directory.to_str().is_some(), "the array's path must be UTF-8");
        let config = Config {
            replicas: cluster.replicas,
            etcd: EtcdConfig { endpoints: Vec::new(), managed: Some(self.managed.clone()) },
            tls: TlsConfig { dir: TLS_DIR.into() },
            array: ArrayConfig::Files { directory, fence: cluster.fence.clone() },
            redo: cluster.redo.clone(),
            host: Some(self.plan_host(options)?),
        };
        let address = self.managed.address;
        ensure!(
            !address.is_loopback() && !address.is_unspecified() && !address.is_multicast(),
            "other hosts can't reach {address}; give this machine's address on their network with --address"
        );
        Config::parse(&config.to_toml()).map_err(|why| anyhow!(why))?;
        blockpool_admin::check_holder(&config.host()?.name)?;
        blockpool_daemon::check_memory(config.host()?.memory)?;
        let ports = [config.host()?.listen, self.managed.client_port(), self.managed.peer_port()];
        for port in ports.into_iter().chain(config.host()?.metrics_listen) {
            TcpListener::bind(port).with_context(|| {
                format!("can't listen on {port}; check --address, and that no other program uses it")
            })?;
        }
        ensure_etcd_is_at_least(OLDEST_ETCD)?;
        ensure_mounted(&options.array)?;
        Array::new(&config.array, None).check_mount().await?;
        Ok(config)
    }

    /// A machine that has been a host keeps each setting that no option names. Its domain keeps copies in other racks.
    fn plan_host(&self, options: &HostOptions) -> Result<HostConfig> {
        let host = self.former_host()?.map_or_else(|| self.usual_host(), Ok)?;
        Ok(HostConfig {
            name: options.name.clone().unwrap_or(host.name),
            domain: options.domain.clone().or(host.domain),
            memory: options.memory.unwrap_or(host.memory),
            ..host
        })
    }

    /// The settings of an earlier `init` or `join`, as edited since. Its ports move to the machine's present address.
    fn former_host(&self) -> Result<Option<HostConfig>> {
        let config = match Config::load(DEFAULT_PATH.as_ref()) {
            Err(_) if !has_written_config() => return Ok(None),
            loaded => loaded.context("can't keep this machine's settings; mend the file, or move it away")?,
        };
        let (Some(former), Some(mut host)) = (config.etcd.managed, config.host) else { return Ok(None) };
        let ports =
            [Some(&mut host.listen), host.advertise.as_mut(), host.nbd_listen.as_mut(), host.metrics_listen.as_mut()];
        for port in ports.into_iter().flatten().filter(|port| port.ip() == former.address) {
            port.set_ip(self.managed.address);
        }
        Ok(Some(host))
    }

    fn usual_host(&self) -> Result<HostConfig> {
        Ok(HostConfig {
            name: machine_name(),
            domain: None,
            memory: (Meminfo::current()?.mem_total / 4 / MIB * MIB).min(MOST_USUAL_MEMORY_BYTES),
            listen: SocketAddr::new(self.managed.address, HOST_PORT),
            advertise: None,
            nbd_socket: NBD_SOCKET.into(),
            nbd_listen: None,
            // The page names disks and tokens, and has no authentication.
            metrics_listen: Some((Ipv4Addr::LOCALHOST, METRICS_PORT).into()),
            sharing: true,
            prewarm: true,
            clock_may_stop: None,
        })
    }

    pub fn issue_certificate(&self, authority: &Authority, name: &str) -> Result<Credentials> {
        Ok(authority.issue(CertRole::Host, name, &[self.managed.address.to_string()], TLS_DIR.as_ref())?)
    }

    /// The configuration comes first, so that the next run knows the certificate for its own, and the mark last.
    pub fn write(
        &self,
        config: &Config,
        cluster: &Invitation,
        authority: &Authority,
        issued: &Credentials,
        seat: &Seat,
    ) -> Result<()> {
        let _lock = self.managed.lock_seat()?;
        // A fence agent's options may hold a password.
        let mode = if cluster.fence.is_some() { SECRET } else { PUBLIC };
        write_file(CONFIG_DIR.as_ref(), CONFIG_FILE, format!("{HEADER}{}", config.to_toml()), mode)?;
        authority.hand_out(CertRole::Host, issued)?;
        self.managed.set_endpoints(&cluster.endpoints)?;
        self.managed.set_seat(seat)?;
        self.managed.set_moved_to(None)?;
        Ok(self.managed.set_vault_secret(Some(cluster.vault_secret))?)
    }
}

fn has_written_config() -> bool {
    fs::read_to_string(DEFAULT_PATH).is_ok_and(|text| text.starts_with(HEADER))
}

/// A repeated run changes no setting, and must not seem to.
pub fn ensure_same(
    config: &Config,
    address: Option<IpAddr>,
    replicas: Option<usize>,
    options: &HostOptions,
) -> Result<()> {
    let (host, array) = (config.host()?, std::path::absolute(&options.array)?);
    let agreements = [
        ("--address", address.is_none() || address == config.etcd.managed.as_ref().map(|managed| managed.address)),
        ("--replicas", replicas.is_none_or(|replicas| replicas == config.replicas)),
        ("--array", matches!(&config.array, ArrayConfig::Files { directory, .. } if *directory == array)),
        ("--memory", options.memory.is_none_or(|memory| memory == host.memory)),
        ("--name", options.name.as_ref().is_none_or(|name| *name == host.name)),
        ("--domain", options.domain.is_none() || options.domain == host.domain),
    ];
    for (option, agrees) in agreements {
        ensure!(agrees, "this machine is set up already, with another {option}; see {DEFAULT_PATH}");
    }
    Ok(())
}

/// etcd takes no member of an earlier minor version.
pub fn ensure_etcd_can_join(theirs: &str) -> Result<()> {
    let Some(&minor) = numbers_of(theirs).first_chunk() else { return Ok(()) };
    ensure_etcd_is_at_least(minor).with_context(|| format!("the other hosts have etcd {theirs}"))
}

fn ensure_etcd_is_at_least(least @ [major, minor]: [u32; 2]) -> Result<()> {
    let ran = std::process::Command::new("etcd").arg("--version").output();
    let said = ran.context("can't run etcd; install the package etcd-server")?.stdout;
    let said = String::from_utf8_lossy(&said);
    let Some(version) = said.lines().find_map(|line| line.strip_prefix("etcd Version: ")) else { return Ok(()) };
    ensure!(
        numbers_of(version)[..] >= least[..],
        "this machine's etcd {version} is too old; install version {major}.{minor} or later"
    );
    Ok(())
}

fn numbers_of(version: &str) -> Vec<u32> {
    version.split('.').map_while(|number| number.parse().ok()).collect()
}

/// A bare mount point would become an array that no other host sees.
pub fn ensure_mounted(array: &Path) -> Result<()> {
    let mount = |path: &Path| statx(CWD, path, AtFlags::empty(), StatxFlags::MNT_ID).map(|found| found.stx_mnt_id);
    let advice =
        || format!("nothing is mounted at {}; mount the shared storage, or name it with --array", array.display());
    ensure!(mount(array).with_context(advice)? != mount("/".as_ref())?, advice());
    Ok(())
}
