//! The sockets at which exports are offered over vhost-user, one for each.
//!
//! A command asks for each. Its file is the only record of it: a daemon that starts listens again at all that it finds,
//! and one that stops leaves them. A socket is removed once it has no client and its export has ended.

use super::access::{self, Transport};
use super::listeners::listen_unix;
use super::users::LocalClient;
use blockpool_block::{DiskRecord, HostId, Map, Token};
use blockpool_cluster::etcd::{Etcd, EtcdError, Named};
use blockpool_cluster::socket::has_hung_up;
use blockpool_cluster::vhost_paths::{export_at, folder_beside, socket_of};
use blockpool_vhost::{Messenger, OpenLogs, SERIAL_BYTES};
use std::os::unix::fs::DirBuilderExt;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::Duration;
use std::{fs, io};
use tokio::net::UnixListener;
use tokio::net::unix::SocketAddr;
use tokio::sync::{Notify, mpsc};
use tokio::time::{sleep, timeout};

/// As many as a host takes connections.
const MAX_SOCKETS: usize = 8192;
/// A socket that has no client is looked at after so long, and then after twice as long each time.
const FIRST_LOOK_AFTER: Duration = Duration::from_secs(60);
const LAST_LOOK_AFTER: Duration = Duration::from_secs(3600);
const RETRY_PAUSE: Duration = Duration::from_millis(20);

/// A front end, with the export whose socket it has called.
pub type Caller = ((String, tokio::net::UnixStream), SocketAddr);

#[derive(Clone)]
pub struct VhostSockets {
    nbd_socket: PathBuf,
    etcd: Etcd,
    host: HostId,
    callers: mpsc::Sender<Caller>,
    by_export: Arc<Mutex<Map<String, Offer>>>,
}

#[derive(Default)]
struct Offer {
    /// How often it has been asked for.
    count: u64,
    clients: Vec<Client>,
}

struct Client {
    /// Only its device keeps it open.
    socket: Weak<UnixStream>,
    process: LocalClient,
    device: Messenger,
    may_have_grown: Arc<Notify>,
}

impl VhostSockets {
    /// All listeners end when the receiver is dropped.
    pub fn beside(nbd_socket: &Path, etcd: Etcd, host: HostId) -> io::Result<(VhostSockets, mpsc::Receiver<Caller>)> {
        let ((callers, receiver), nbd_socket) = (mpsc::channel(1), std::path::absolute(nbd_socket)?);
        let found = fs::read_dir(folder_beside(&nbd_socket)).into_iter().flatten().flatten();
        let exports = Vec::from_iter(found.filter_map(|entry| export_at(&entry.path())));
        let sockets = VhostSockets { nbd_socket, etcd, host, callers, by_export: Arc::default() };
        for (_, export) in exports {
            _ = sockets.offer(&export).inspect_err(|why| tracing::warn!("{why}"));
        }
        Ok((sockets, receiver))
    }

    /// Gives the socket's path. It may be repeated.
    pub fn offer(&self, export: &str) -> Result<PathBuf, String> {
        let (path, mut offers) = (socket_of(&self.nbd_socket, export)?, self.offers());
        if !offers.contains_key(export) {
            if offers.len() >= MAX_SOCKETS {
                return Err(format!("this host has {MAX_SOCKETS} vhost-user sockets already"));
            }
            let listener = bind(&path).map_err(|error| format!("can't listen on {}: {error}", path.display()))?;
            tokio::spawn(self.clone().listen(export.into(), path.clone(), listener));
        }
        offers.entry(export.into()).or_default().count += 1;
        Ok(path)
    }

    /// A front end that comes back has the same rings. Its last device may be on a thread that has yet to see its end.
    pub async fn await_departed_clients(&self, export: &str) {
        let has_departed = |client: &Client| client.socket.upgrade().is_some_and(has_hung_up);
        while self.offers().get(export).is_some_and(|offer| offer.clients.iter().any(has_departed)) {
            sleep(RETRY_PAUSE).await;
        }
    }

    /// The result is notified when a command has changed the disk's record.
    pub fn note_client(
        &self,
        export: &str,
        socket: &Arc<UnixStream>,
        process: LocalClient,
        device: Messenger,
    ) -> Arc<Notify> {
        let (mut offers, may_have_grown) = (self.offers(), Arc::<Notify>::default());
        if let Some(Offer { clients, .. }) = offers.get_mut(export) {
            clients.retain(Client::is_connected);
            clients.push(Client {
                socket: Arc::downgrade(socket),
                process,
                device,
                may_have_grown: may_have_grown.clone(),
            });
        }
        if process != LocalClient::default() {
            separate_serials(&offers, process, name_in(export));
        }
        may_have_grown
    }

    pub fn open_logs(&self, token: Token) -> OpenLogs {
        open_logs_here(&self.nbd_socket, token)
    }

    pub fn note_record(&self, disk: &DiskRecord) {
        let offers = self.offers();
        let own = offers.iter().filter(|(export, _)| name_in(export) == &*disk.name);
        own.flat_map(|(_, offer)| &offer.clients).for_each(|client| client.may_have_grown.notify_one());
    }

    async fn listen(self, export: String, path: PathBuf, listener: UnixListener) {
        let mut patience = FIRST_LOOK_AFTER;
        loop {
            let accepted = tokio::select! {
                accepted = timeout(patience, listener.accept()) => accepted,
                () = self.callers.closed() => return,
            };
            match accepted {
                Ok(Ok((stream, from))) => {
                    _ = self.callers.send(((export.clone(), stream), from)).await;
                    patience = FIRST_LOOK_AFTER;
                }
                // Descriptors have run out, which the NBD socket reports.
                Ok(Err(_)) => sleep(RETRY_PAUSE).await,
                Err(_) if self.unused_count(&export).is_none() => {}
                Err(_) if Box::pin(self.remove_if_ended(&export, &path)).await => return,
                Err(_) => patience = (2 * patience).min(LAST_LOOK_AFTER),
            }
        }
    }

    /// How often it has been asked for. None while it has a client.
    fn unused_count(&self, export: &str) -> Option<u64> {
        self.offers().get(export).filter(|it| !it.clients.iter().any(Client::is_connected)).map(|it| it.count)
    }

    /// An offer that comes meanwhile may be for a later attachment with the same name.
    async fn remove_if_ended(&self, export: &str, path: &Path) -> bool {
        let count = self.unused_count(export);
        let has_ended = self.has_ended(export).await.unwrap_or(false);
        let mut offers = self.offers();
        let is_removed = has_ended && offers.get(export).map(|it| it.count) == count;
        if is_removed {
            offers.remove(export);
            _ = fs::remove_file(path);
        }
        is_removed
    }

    /// A pinned name's socket lasts as long as its disk or image has its name.
    async fn has_ended(&self, export: &str) -> Result<bool, EtcdError> {
        let name = name_in(export);
        Ok(match (self.etcd.name(name).await?.map(|it| it.named), export[name.len()..].strip_prefix('@')) {
            (Some(Named::Disk(record)), Some(suffix)) => {
                self.etcd.witness(record.id).await?.is_some_and(|it| {
                    access::resolve(suffix, &it.head.attachments, self.host, Transport::Unix).is_err()
                })
            }
            (named, _) => named.is_none(),
        })
    }

    fn offers(&self) -> MutexGuard<'_, Map<String, Offer>> {
        self.by_export.lock().expect("nothing panics under this lock")
    }
}

impl Client {
    fn is_connected(&self) -> bool {
        self.socket.strong_count() > 0
    }
}

/// They show, with no daemon, whether the migration of this token's VM has lost some of its memory.
pub fn open_logs_here(nbd_socket: &Path, token: Token) -> OpenLogs {
    OpenLogs(nbd_socket.with_added_extension("migrating").join(token.to_string()))
}

/// The disk's or the image's.
pub fn name_in(export: &str) -> &str {
    export.split(['@', '/']).next().unwrap_or_default()
}

/// A serial is the start of a name, and guests mount by it. Only where two of one VM's would be the same does each get
/// another, which doesn't depend on the order in which they connect.
fn separate_serials(offers: &Map<String, Offer>, process: LocalClient, newcomer: &str) {
    let Some(start) = newcomer.get(..SERIAL_BYTES) else { return };
    let alike = offers.iter().filter(|(export, _)| name_in(export).starts_with(start));
    let clients = alike.flat_map(|(export, offer)| offer.clients.iter().map(|client| (name_in(export), client)));
    let own = Vec::from_iter(clients.filter(|(_, client)| client.process == process && client.is_connected()));
    if own.iter().any(|(name, _)| *name != newcomer) {
        for (name, client) in own.into_iter().filter(|(name, _)| name.len() > SERIAL_BYTES) {
            let hash = blake3::hash(name.as_bytes()).to_hex();
            client.device.set_serial(format!("{name:.11}-{}", &hash[..8]));
        }
    }
}

/// For as long as a VM's migration lasts.
pub fn start_standby(lifeline: UnixStream) -> io::Result<()> {
    // Not by its path, where an upgrade may have put another version.
    let mut command = Command::new("/proc/self/exe");
    command.arg0("blockpool").arg("standby").stdin(std::os::fd::OwnedFd::from(lifeline)).stdout(Stdio::null());
    let mut child = command.spawn().inspect_err(|error| tracing::warn!(%error, "can't start a migration's standby"))?;
    std::thread::Builder::new().name("standby-watch".into()).spawn(move || child.wait()).map(drop)
}

/// The rename keeps the record through a crash at any moment. The daemon's lock on the NBD socket covers the folder.
fn bind(path: &Path) -> io::Result<UnixListener> {
    fs::DirBuilder::new().recursive(true).mode(0o750).create(path.with_file_name(""))?;
    let draft = path.with_file_name("_");
    _ = fs::remove_file(&draft);
    let listener = listen_unix(&draft)?;
    fs::rename(draft, path).map(|()| listener)
}
