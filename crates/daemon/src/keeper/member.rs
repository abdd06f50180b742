//! This host's etcd process, and its data.

use super::ports::Port;
use crate::listeners::listen;
use anyhow::{Context, Result};
use blockpool_cluster::tls::Credentials;
use blockpool_config::{Managed, Seat};
use rustix::process::{Pid, Signal, kill_process};
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;
use std::time::{Duration, UNIX_EPOCH};
use std::{fs, io};
use tokio::process::{Child, Command};
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};

/// etcd wants these to look like a host and a port. It makes them in its working folder.
const CLIENT_SOCKET: &str = "clients:0";
const PEER_SOCKET: &str = "peers:0";
const DATA: &str = "data";
/// etcd hands its leadership on in less, if it can. Killing it loses nothing.
const STOPS_WITHIN: Duration = Duration::from_secs(3);

pub struct Member {
    process: Child,
    pub started: Instant,
    client_port: JoinSet<()>,
    peer_port: JoinSet<()>,
}

impl Member {
    /// None if the host has no seat.
    pub fn start(name: &str, managed: &Managed, credentials: &Credentials, seat: &Seat) -> Result<Option<Member>> {
        let mut etcd = command(name, managed, credentials)?;
        let alone = format!("--initial-cluster={name}={}", managed.peer_url());
        match seat {
            Seat::None => return Ok(None),
            Seat::Founding { token } => {
                // A first start that was interrupted may have left a log that names no member.
                set_data_aside(managed)?;
                etcd.arg(alone).arg(format!("--initial-cluster-token={token}"))
            }
            Seat::Learning { peers, .. } => {
                etcd.arg(format!("--initial-cluster={peers}")).arg("--initial-cluster-state=existing")
            }
            // Its log names the members.
            Seat::Voting { .. } => etcd.arg(alone).arg("--initial-cluster-state=existing"),
        };
        // Whoever can open the sockets needs no certificate.
        let folder = folder(managed);
        fs::DirBuilder::new().recursive(true).mode(0o700).create(&folder)?;
        // An etcd that was killed has left them, and the next would take them for being in use.
        [CLIENT_SOCKET, PEER_SOCKET].into_iter().for_each(|socket| _ = fs::remove_file(folder.join(socket)));
        let serve = |port: Port, address| {
            let listener = listen(address).with_context(|| format!("can't listen on {address} for etcd"))?;
            anyhow::Ok(JoinSet::from_iter([port.serve(listener)]))
        };
        Ok(Some(Member {
            client_port: serve(Port::for_clients(credentials, folder.join(CLIENT_SOCKET))?, managed.client_port())?,
            peer_port: serve(Port::for_peers(credentials, folder.join(PEER_SOCKET))?, managed.peer_port())?,
            process: etcd.spawn().context("can't run etcd; install the package etcd-server")?,
            started: Instant::now(),
        }))
    }

    pub fn has_ended(&mut self) -> bool {
        !matches!(self.process.try_wait(), Ok(None))
    }

    /// etcd would wait for its clients, and needs its peers until it has ended.
    pub async fn stop(mut self) {
        self.client_port.shutdown().await;
        if let Some(pid) = self.process.id().and_then(|pid| Pid::from_raw(pid.cast_signed())) {
            _ = kill_process(pid, Signal::TERM);
        }
        if timeout(STOPS_WITHIN, self.process.wait()).await.is_err() {
            _ = self.process.kill().await;
        }
        self.peer_port.shutdown().await;
    }
}

fn command(name: &str, managed: &Managed, credentials: &Credentials) -> io::Result<Command> {
    let mut etcd = Command::new("etcd");
    etcd.current_dir(folder(managed)).env_remove("NOTIFY_SOCKET").kill_on_drop(true);
    // The members call each other directly, whatever web proxy the machine's services are given.
    etcd.env("NO_PROXY", "*");
    etcd.args(["--logger=zap", "--log-level=error", "--auto-compaction-retention=2m", "--enable-grpc-gateway=false"]);
    // A member that comes back from a partition then causes no election.
    etcd.arg("--pre-vote=true");
    etcd.args([
        format!("--name={name}"),
        format!("--data-dir={DATA}"),
        format!("--listen-client-urls=unix://{CLIENT_SOCKET}"),
        format!("--listen-peer-urls=unix://{PEER_SOCKET}"),
        format!("--advertise-client-urls={}", Managed::client_url_at(managed.address)),
        format!("--initial-advertise-peer-urls={}", managed.peer_url()),
    ]);
    // For its calls to other members.
    for (flag, file) in
        ["--peer-trusted-ca-file", "--peer-cert-file", "--peer-key-file"].iter().zip(credentials.files())
    {
        etcd.arg(flag).arg(std::path::absolute(file)?);
    }
    // Debian's etcd refuses to start on 64-bit ARM without this.
    if cfg!(target_arch = "aarch64") {
        etcd.env("ETCD_UNSUPPORTED_ARCH", "arm64");
    }
    Ok(etcd)
}

pub fn has_log(managed: &Managed) -> bool {
    let files = fs::read_dir(folder(managed).join(DATA).join("member/wal")).into_iter().flatten().flatten();
    files.map(|file| file.path()).any(|path| path.extension().is_some_and(|ending| ending == "wal"))
}

/// Nothing reads it again, but only the operator removes it.
pub fn set_data_aside(managed: &Managed) -> Result<()> {
    let (folder, now) = (folder(managed), UNIX_EPOCH.elapsed().unwrap_or_default().as_millis());
    match fs::rename(folder.join(DATA), folder.join(format!("former-{now}"))) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        renamed => renamed.and_then(|()| fs::File::open(&folder)?.sync_all()).context("can't set etcd's data aside"),
    }
}

/// For the data of a member that never had a vote.
pub fn discard_data(managed: &Managed) {
    // What stays is set aside before the next member starts.
    _ = fs::remove_dir_all(folder(managed).join(DATA));
}

fn folder(managed: &Managed) -> PathBuf {
    managed.dir.join("etcd")
}
