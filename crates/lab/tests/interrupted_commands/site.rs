//! A small lab on the slow mount, and what an operator and a guest can do to it.

use crate::gate::{self, Gate};
use crate::inventory::{Inventory, paths_under};
use crate::relay;
use crate::state::SIZE_BYTES;
use anyhow::{Context, Result, anyhow, ensure};
use blockpool_admin::{Attached, Companions, Content, Indexing, Operator};
use blockpool_array::ArrayConfig;
use blockpool_config::Config;
use blockpool_lab::array::{Loss, Lost};
use blockpool_lab::cluster::{ArraySpec, Backend, Lab, LabSpec, Node, OPERATORS_MOUNT};
use blockpool_nbd::{Client, Negotiation, Uri};
use etcd_client::{Certificate, ConnectOptions, GetOptions, Identity, TlsOptions};
use rustix::process::{Pid, Signal};
use serde_json::Value;
use std::cell::{Cell, RefCell};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Output, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::net::{TcpListener, UnixListener};
use tokio::runtime::Runtime;
use tokio::sync::watch;
use tokio::task::JoinHandle;
use tokio::time::timeout;
use tonic::transport::Endpoint;

/// How long anything may take before it counts as stuck.
pub const PATIENCE: Duration = Duration::from_secs(90);
pub const HOSTS: usize = 3;

pub struct Site {
    pub lab: Lab,
    /// The gate for the changes that come through the operator's mount.
    gate: watch::Sender<Arc<Gate>>,
    /// Whether a gated run is using the operator's mount. Other commands then use a host's.
    has_gated_run: Cell<bool>,
    /// Whether the disk that is being read has a stopped resize, which extends the volume before the disk.
    pub is_amid_resize: Cell<bool>,
    /// Clients that stay until [`Site::hang_up`], so that their disks stay dirty.
    guests: RefCell<Vec<Client>>,
    /// The files that a command has said that it has kept under another name. They are the operator's (R26).
    moved_aside: RefCell<Vec<String>>,
    /// What has been done since [`Site::take_transcript`].
    transcript: RefCell<Vec<String>>,
    runtime: Runtime,
    dir: tempfile::TempDir,
}

/// How a run of a command ended.
pub struct Ending {
    pub succeeded: bool,
    /// All that it printed.
    pub said: String,
}

/// A run of a command whose steps go through a gate.
pub struct GatedRun<'a> {
    site: &'a Site,
    command: String,
    pid: Pid,
    gate: Arc<Gate>,
    output: JoinHandle<std::io::Result<Output>>,
    relay: JoinHandle<()>,
}

impl Site {
    pub fn start() -> Result<Site> {
        let extra_args = vec!["--volatile-cache".to_owned()];
        let spec = LabSpec {
            hosts: HOSTS,
            memory_bytes: 32 << 20,
            backend: Backend::Mount,
            array: ArraySpec { iops: 10_000_000, latency: Duration::ZERO, extra_args, ..ArraySpec::default() },
            // Only what a command asks for is logged, so no timer can make up for a command that forgets to ask.
            settings: vec!["redo.interval='1h'".to_owned()],
            programs: Path::new(env!("CARGO_BIN_EXE_blockpool-lab")).parent().map(Path::to_owned),
            ..LabSpec::default()
        };
        let dir = tempfile::Builder::new().prefix("bp-").tempdir()?;
        let lab = Lab::up(&dir.path().join("lab"), &spec)?;
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        let (gate, socket) = (watch::Sender::new(Gate::new(None)), dir.path().join("supervisor"));
        let listener = runtime.block_on(async { UnixListener::bind(&socket) })?;
        runtime.spawn(gate::supervise_mount(listener, gate.subscribe()));
        lab.supervise_mount(OPERATORS_MOUNT, &socket)?;

        let mut config = Config::load(&lab.config_path())?;
        let ArrayConfig::Files { directory, .. } = &mut config.array else { unreachable!("the lab has files") };
        *directory = lab.mount_point(Some(Node::Host(0)));
        fs::write(dir.path().join("elsewhere.toml"), config.to_toml())?;
        let (has_gated_run, is_amid_resize, guests, moved_aside, transcript) = Default::default();
        Ok(Site { lab, gate, has_gated_run, is_amid_resize, guests, moved_aside, transcript, runtime, dir })
    }

    /// A place for a file that is not on the array. Commands run in this folder.
    pub fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    /// A file on the array, past the mounts.
    pub fn volume(&self, name: &str) -> PathBuf {
        self.lab.volumes_dir().join(name)
    }

    /// What the array holds of a disk, past the mounts.
    pub fn exported(&self, disk: &str) -> Result<Vec<u8>> {
        _ = fs::remove_file(self.path("exported.raw"));
        let export = self.output(&format!("disk export {disk} exported.raw --from {}", self.volume(".").display()))?;
        ensure!(export.status.success(), "can't export {disk}: {}", String::from_utf8_lossy(&export.stderr));
        Ok(fs::read(self.path("exported.raw"))?)
    }

    /// The same for a drained disk. If it is plain, its home volume alone must be the same.
    pub fn stored(&self, disk: &str) -> Result<Vec<u8>> {
        let content = self.exported(disk)?;
        let is_plain = self.lab.disk_record(disk)?.home.is_some();
        let half_grown = [&content[..], &[0; SIZE_BYTES]].concat();
        let is_whole = |volume: Vec<u8>| volume == content || self.is_amid_resize.get() && volume == half_grown;
        ensure!(!is_plain || is_whole(fs::read(self.volume(disk))?), "the home volume of {disk} is not the whole disk");
        Ok(content)
    }

    pub fn note(&self, line: impl Into<String>) {
        self.transcript.borrow_mut().push(line.into());
    }

    pub fn take_transcript(&self) -> String {
        self.transcript.take().iter().map(|line| format!("\n    {line}")).collect()
    }

    /// Runs `blockpool` with these words. Only a hang or a panic is an error.
    pub fn attempt(&self, command: &str) -> Result<Ending> {
        let output = self.output(command)?;
        self.ending(command, output)
    }

    pub fn run(&self, command: &str) -> Result<()> {
        ensure!(self.attempt(command)?.succeeded, "`blockpool {command}` failed");
        Ok(())
    }

    /// For a command that is not expected to succeed. It is killed when the result is dropped.
    pub fn begin(&self, command: &str) -> Result<tokio::process::Child> {
        let _context = self.runtime.enter();
        self.spawn(command, &self.lab.config_path())
    }

    pub fn as_operator<T>(&self, work: impl AsyncFnOnce(Operator) -> Result<T>) -> Result<T> {
        let config = Config::load(&self.lab.config_path())?;
        self.runtime.block_on(async { work(Operator::connect(&config).await?).await })
    }

    /// As the lab does. No command does this on files.
    pub fn adopt_without_index(&self, name: &str) -> Result<()> {
        let config = Config::load(&self.lab.config_path())?;
        self.runtime.block_on(async {
            let operator = Operator::connect(&config).await?;
            operator.adopt_image(name, Content::AsItIs, Indexing::Skip, Companions::Respect).await
        })
    }

    /// Gives what a command that only looks has printed, and keeps it out of the transcript.
    pub fn query(&self, command: &str) -> Result<String> {
        let Output { stdout, stderr, .. } = self.output(command)?;
        ensure!(stderr.is_empty(), "`blockpool {command}` failed: {}", String::from_utf8_lossy(&stderr));
        Ok(String::from_utf8(stdout)?)
    }

    pub fn start_gated(&self, command: &str, gate: &Arc<Gate>) -> Result<GatedRun<'_>> {
        let _context = self.runtime.enter();
        let listener = self.runtime.block_on(TcpListener::bind("127.0.0.1:0"))?;
        let mut config = Config::load(&self.lab.config_path())?;
        let etcd = Endpoint::from_shared(config.etcd.endpoints[0].clone())?.tls_config(self.tls()?)?.connect_lazy();
        config.etcd.endpoints = vec![format!("http://{}", listener.local_addr()?)];
        fs::write(self.path("gated.toml"), config.to_toml())?;
        self.gate.send_replace(gate.clone());
        self.has_gated_run.set(true);
        let relay = tokio::spawn(relay::serve(listener, etcd, gate.clone()));
        let child = self.spawn(command, &self.path("gated.toml"))?;
        let pid = Pid::from_raw(child.id().unwrap().cast_signed()).unwrap();
        let output = tokio::spawn(child.wait_with_output());
        Ok(GatedRun { site: self, command: command.to_owned(), pid, gate: gate.clone(), output, relay })
    }

    /// None if there is no answer in time. It then hangs up.
    pub fn read(&self, name: &str, limit: Duration) -> Result<Option<Vec<u8>>> {
        let mut client = None;
        let read = async {
            anyhow::Ok(client.insert(self.connect(0, name).await?).read(0, SIZE_BYTES as u32).await?.to_vec())
        };
        let content = self.within(limit, read);
        client.filter(|_| content.is_none()).inspect(Client::abort);
        content.transpose().with_context(|| format!("can't read {name}"))
    }

    /// Attaches the disk, writes all of it through a host, and flushes as a guest would. The disk stays dirty for as long
    /// as the client is kept, and attached until [`Site::detach`].
    pub fn write(&self, host: usize, name: &str, content: &[u8]) -> Result<Client> {
        let export = self.attach(host, name, "--force")?.export;
        self.write_as(host, &export, content)
    }

    /// The same with an attachment that there is.
    pub fn write_as(&self, host: usize, name: &str, content: &[u8]) -> Result<Client> {
        self.note(format!("a guest on host-{host} writes {name}"));
        let write = async {
            let client = self.connect(host, name).await?;
            client.write(0, content).await?;
            client.flush().await?;
            Ok(client)
        };
        self.within(PATIENCE, write).with_context(|| format!("a write to {name} is never answered"))?
    }

    pub fn attach(&self, host: usize, name: &str, option: &str) -> Result<Attached> {
        Ok(serde_json::from_str(&self.query(&format!("disk attach {name} --host host-{host} --json {option}"))?)?)
    }

    /// The current one first.
    pub fn tokens(&self, name: &str) -> Result<Vec<String>> {
        let rows: Vec<Value> = serde_json::from_str(&self.query("disk list --json")?)?;
        let attachments = rows.iter().filter(|row| row["name"] == name).flat_map(|row| row["attachments"].as_array());
        Ok(attachments.flatten().flat_map(|it| it["token"].as_str()).map(str::to_owned).collect())
    }

    pub fn detach(&self, name: &str) -> Result<()> {
        self.tokens(name)?.iter().try_for_each(|token| self.run(&format!("disk detach {name} {token}")))
    }

    pub fn keep(&self, guest: Client) {
        self.guests.borrow_mut().push(guest);
    }

    pub fn hang_up(&self) {
        self.guests.take();
    }

    pub fn cut_power(&self, loss: Loss) -> Result<Lost> {
        let lost = self.lab.cut_mounts_power(loss.clone())?;
        self.note(format!("the array loses power: {loss:?} {lost:?}"));
        Ok(lost)
    }

    /// Replaces etcd with an empty one.
    pub fn lose_etcd(&self) -> Result<()> {
        self.note("etcd is lost");
        self.lab.lose_etcd()
    }

    /// Starts those that have ended.
    pub fn start_hosts(&self) -> Result<()> {
        for host in (0..HOSTS).map(Node::Host).filter(|host| !self.lab.is_running(*host)) {
            self.note(format!("{host} starts"));
            self.lab.kill(host)?;
            self.lab.start(host)?;
        }
        (0..HOSTS).try_for_each(|host| self.lab.wait_until_serving(Node::Host(host)))?;
        self.lab.wait_for_all_hosts()
    }

    pub fn inventory(&self) -> Result<Inventory> {
        let options = ConnectOptions::new().with_tls(self.tls()?);
        let all = self.runtime.block_on(async {
            let mut etcd = etcd_client::Client::connect([&self.lab.etcd()[0].endpoint], Some(options)).await?;
            etcd.get("", Some(GetOptions::new().with_all_keys().with_keys_only())).await
        })?;
        let keys = all.kvs().iter().map(|stored| String::from_utf8_lossy(stored.key()).into_owned());
        let files = paths_under(&self.lab.volumes_dir()).into_iter();
        Ok(Inventory::of(keys.chain(files.filter(|file| !self.moved_aside.borrow().contains(file)))))
    }

    /// What `status` says, and the end of each host's log.
    pub fn last_words(&self) -> String {
        let status = self.query("status").unwrap_or_else(|error| error.to_string());
        format!("\n{status}{}", String::from_iter((0..HOSTS).map(|host| self.last_words_of(Node::Host(host)))))
    }

    /// With the kernel's letter for its state, since a daemon that something has paused says nothing of that.
    pub fn last_words_of(&self, host: Node) -> String {
        let stat = procfs::process::Process::new(self.lab.pid(host).cast_signed()).and_then(|process| process.stat());
        let state = match stat {
            Ok(stat) if self.lab.is_running(host) => format!("is in state {}", stat.state),
            _ => "has ended".into(),
        };
        let log = fs::read_to_string(self.lab.log_path(host)).unwrap_or_default();
        let lines = Vec::from_iter(log.lines());
        let last = lines[lines.len().saturating_sub(20)..].iter().map(|line| format!("\n    {host}: {line}"));
        format!("\n    {host} {state}{}", String::from_iter(last))
    }

    pub fn ensure_no_host_panicked(&self) -> Result<()> {
        for host in (0..HOSTS).map(Node::Host) {
            let log = fs::read_to_string(self.lab.log_path(host))?;
            ensure!(!log.contains("panicked at"), "{host} has panicked:\n{log}");
        }
        Ok(())
    }

    async fn connect(&self, host: usize, name: &str) -> Result<Client> {
        let uri: Uri = self.lab.host(host).nbd.replace("{disk}", name).parse()?;
        // As libnbd does, so that the host doesn't take this process for a relay whose reader may come back.
        let negotiation = Negotiation::start(uri.address.connect().await?).await?.asking_for_block_size();
        let (stream, info) = negotiation.go(&uri.export).await?;
        Ok(Client::new(stream, info))
    }

    fn within<T>(&self, limit: Duration, work: impl Future<Output = T>) -> Option<T> {
        self.runtime.block_on(async { timeout(limit, work).await.ok() })
    }

    fn tls(&self) -> Result<TlsOptions> {
        let credentials = Config::load(&self.lab.config_path())?.credentials()?;
        let identity = Identity::from_pem(&credentials.cert_pem, &credentials.key_pem);
        Ok(TlsOptions::new().ca_certificate(Certificate::from_pem(&credentials.ca_pem)).identity(identity))
    }

    fn output(&self, command: &str) -> Result<Output> {
        let config = if self.has_gated_run.get() { self.path("elsewhere.toml") } else { self.lab.config_path() };
        let output = self.within(PATIENCE, async { Ok(self.spawn(command, &config)?.wait_with_output().await?) });
        output.ok_or_else(|| anyhow!("`blockpool {command}` hangs"))?
    }

    fn spawn(&self, command: &str, config: &Path) -> Result<tokio::process::Child> {
        let mut command = tokio::process::Command::from(self.lab.command(&Vec::from_iter(command.split(' '))));
        command.env("BLOCKPOOL_CONFIG", config).current_dir(self.dir.path());
        Ok(command.stdout(Stdio::piped()).stderr(Stdio::piped()).kill_on_drop(true).spawn()?)
    }

    fn ending(&self, command: &str, Output { status, stdout, stderr }: Output) -> Result<Ending> {
        let said = String::from_utf8_lossy(&[stdout, stderr].concat()).trim_end().to_owned();
        self.note(format!("`blockpool {command}`: {status} {said}"));
        let moves = said.lines().filter(|line| line.contains(" is kept "));
        self.moved_aside.borrow_mut().extend(
            moves
                .flat_map(|line| line.split(" as ").skip(1))
                .flat_map(|names| names.split(';').next().unwrap().split(" and ").map(str::to_owned)),
        );
        ensure!(!said.contains("panicked at"), "`blockpool {command}` has panicked");
        Ok(Ending { succeeded: status.success(), said })
    }
}

impl GatedRun<'_> {
    /// Waits until the run has reached the step at which its gate stops it, or has ended.
    pub fn is_stopped(&self) -> Result<bool> {
        wait_until("the command reaches its step", || {
            Ok(self.gate.stopped_at().is_some() || self.output.is_finished())
        })?;
        Ok(self.gate.stopped_at().is_some())
    }

    pub fn signal(&self, signal: Signal) {
        if !self.output.is_finished() {
            _ = rustix::process::kill_process(self.pid, signal);
        }
    }

    pub fn kill(self) -> Result<Ending> {
        self.signal(Signal::KILL);
        // A process can't end while the mount owes it an answer.
        self.gate.release(false);
        self.finish()
    }

    pub fn finish(mut self) -> Result<Ending> {
        let output = self.site.within(PATIENCE, &mut self.output).context("the stopped command never ends")???;
        self.site.ending(&self.command, output)
    }
}

impl Drop for GatedRun<'_> {
    fn drop(&mut self) {
        self.signal(Signal::KILL);
        self.gate.release(false);
        self.relay.abort();
        self.site.gate.send_replace(Gate::new(None));
        self.site.has_gated_run.set(false);
    }
}

pub fn wait_until(what: &str, mut is_so: impl FnMut() -> Result<bool>) -> Result<()> {
    let began = Instant::now();
    while !is_so()? {
        ensure!(began.elapsed() < PATIENCE, "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(2).max(began.elapsed() / 8));
    }
    Ok(())
}
