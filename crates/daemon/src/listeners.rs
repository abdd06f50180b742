//! The daemon's listening sockets.

use anyhow::{Context, bail};
use blockpool_config::HostConfig;
use socket2::{Domain, SockAddr, Socket, Type};
use std::fs;
use std::net::SocketAddr;
use std::os::unix::fs::{FileTypeExt, OpenOptionsExt, PermissionsExt};
use std::path::Path;
use tokio::net::{TcpListener, TcpSocket, UnixListener};

/// Every desktop of a host, or every host of a cluster, may connect at once.
const BACKLOG: u16 = 4096;

/// The daemon's user, and its group, which the hypervisor's user is meant to be in.
const SOCKET_MODE: u32 = 0o660;

pub struct Listeners {
    pub port: TcpListener,
    pub nbd_unix: UnixListener,
    pub nbd_tcp: Option<TcpListener>,
    pub metrics: Option<TcpListener>,
}

impl Listeners {
    pub fn bind(host: &HostConfig) -> anyhow::Result<Listeners> {
        let socket = &host.nbd_socket;
        Ok(Listeners {
            port: bind_tcp(host.listen, "listen")?,
            nbd_tcp: host.nbd_listen.map(|address| bind_tcp(address, "nbd_listen")).transpose()?,
            metrics: host.metrics_listen.map(|address| bind_tcp(address, "metrics_listen")).transpose()?,
            nbd_unix: bind_unix(socket)
                .with_context(|| format!("can't listen on {}; check host.nbd_socket", socket.display()))?,
        })
    }
}

fn bind_tcp(address: SocketAddr, setting: &str) -> anyhow::Result<TcpListener> {
    listen(address)
        .with_context(|| format!("can't listen on {address}; check host.{setting}, and that no other daemon runs"))
}

pub fn listen(address: SocketAddr) -> std::io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG.into())
}

/// Lasts until the process ends, also while a daemon that is leaving has removed its socket (D9). The file stays, since
/// two daemons could otherwise lock two files of one name.
fn lock(socket: &Path) -> anyhow::Result<()> {
    let mut path = socket.as_os_str().to_owned();
    path.push(".lock");
    let file = fs::File::options().append(true).create(true).mode(0o600).open(path)?;
    match file.try_lock() {
        Err(fs::TryLockError::WouldBlock) => bail!("another daemon is using that socket"),
        locked => locked?,
    }
    std::mem::forget(file);
    Ok(())
}

fn bind_unix(path: &Path) -> anyhow::Result<UnixListener> {
    fs::create_dir_all(path.parent().unwrap_or(path))?;
    lock(path)?;
    if let Ok(existing) = fs::symlink_metadata(path) {
        if !existing.file_type().is_socket() {
            bail!("it exists and is not a socket");
        }
        if std::os::unix::net::UnixStream::connect(path).is_ok() {
            bail!("another program is listening there");
        }
        fs::remove_file(path)?;
    }
    Ok(listen_unix(path)?)
}

pub fn listen_unix(path: &Path) -> std::io::Result<UnixListener> {
    let socket = Socket::new(Domain::UNIX, Type::STREAM.nonblocking(), None)?;
    socket.bind(&SockAddr::unix(path)?)?;
    // Nobody can connect before `listen`.
    fs::set_permissions(path, fs::Permissions::from_mode(SOCKET_MODE))?;
    socket.listen(BACKLOG.into())?;
    UnixListener::from_std(socket.into())
}
