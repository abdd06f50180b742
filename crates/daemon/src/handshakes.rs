//! Accepts connections and sees them through their handshakes.
//!
//! Anybody can make a TLS listener work, by replaying a hello. So those listeners have a thread of their own, and a
//! caller reaches the background thread, on which guests' reads of the array depend, only with a certificate (R30).

use super::acceptor::{Heard, accept_forever};
use super::access::{Access, Transport};
use super::catalog::{Catalog, RETRY_PAUSE};
use super::clock;
use super::history::History;
use super::home_locks::HomeLocks;
use super::mailbox::{Event, Mailbox};
use super::migrations::Migrations;
use super::opened::Opened;
use super::users::{LocalClient, Note, Route, Stage, Users};
use super::vhost_clients::{Writer, finder_of_private_mappings, keep_answering};
use super::vhost_sockets::{self, VhostSockets};
use super::waiting_room::Asker;
use super::wire::Accepted;
use blockpool_array::Array;
use blockpool_block::{AttachmentChange, AttachmentName, DiskId, Incarnation};
use blockpool_cluster::links::{self, Answer, Caller, Question, Reading, TokenUser};
use blockpool_cluster::pins::is_plain;
use blockpool_cluster::socket::Established;
use blockpool_cluster::tls::{Gate, Knock, Pass};
use blockpool_disk::{Command, CommandError};
use blockpool_host::Export;
use blockpool_nbd::{DirtyBitmap, ExportInfo, Exports, Handshake, Negotiated, Outcome, ReplyStyle, Tls};
use blockpool_vhost::{Device, Disk};
use rustls::ServerConfig;
use std::io;
use std::net::IpAddr;
use std::os::fd::{AsRawFd, RawFd};
use std::sync::Arc;
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream, UnixListener, UnixStream};
use tokio::runtime::Handle;
use tokio::sync::{Mutex, Notify, mpsc};
use tokio::task::JoinSet;
use tokio_rustls::TlsStream;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(60);
const NOTED_WITHIN: Duration = Duration::from_secs(10);
/// Most look-ups end sooner, and a front end that is refused then gets no answer at all.
const ANSWER_FRONT_END_WITHIN: Duration = Duration::from_millis(100);
const PORT_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone)]
pub struct Handshakes {
    pub mailbox: Mailbox,
    pub catalog: Catalog,
    pub array: Array,
    pub home_locks: HomeLocks,
    pub users: Users,
    pub history: History,
    pub vhost_sockets: VhostSockets,
    pub migrations: Arc<Migrations>,
    /// That of the client which this copy serves, at the Unix socket.
    pub process: Option<LocalClient>,
    /// Its options have shown that it doesn't reconnect unasked.
    pub is_simple_client: bool,
    /// That of a client over TCP.
    pub machine: Option<IpAddr>,
    /// That of an NBD client.
    pub socket: Option<RawFd>,
    pub heard: Heard,
    /// Told when an operator asks the host to leave.
    pub evacuation: Arc<Notify>,
    pub background: Handle,
    pub gate: Gate,
}

impl Handshakes {
    pub async fn serve_port(self, listener: TcpListener, tls: Arc<ServerConfig>, knock: Knock, me: Incarnation) {
        accept_forever(
            PORT_TIMEOUT,
            || listener.accept(),
            |socket, heard| self.clone().greet_caller(socket, heard, tls.clone(), knock, me),
        )
        .await;
    }

    pub async fn serve_nbd_unix(self, listener: UnixListener) {
        accept_forever(
            HANDSHAKE_TIMEOUT,
            || listener.accept(),
            |socket, heard| self.clone().greet_unix_client(socket, heard),
        )
        .await;
    }

    pub async fn serve_vhost(self, callers: mpsc::Receiver<vhost_sockets::Caller>) {
        let callers = Mutex::new(callers);
        accept_forever(
            HANDSHAKE_TIMEOUT,
            || async { Ok(callers.lock().await.recv().await.expect("`self` has a sender")) },
            |(export, socket), heard| self.clone().greet_vhost_client(export, socket, heard),
        )
        .await;
    }

    pub async fn serve_nbd_tcp(self, listener: TcpListener, tls: Option<Arc<ServerConfig>>) {
        accept_forever(
            HANDSHAKE_TIMEOUT,
            || listener.accept(),
            |socket, heard| self.clone().greet_tcp_client(socket, heard, tls.clone()),
        )
        .await;
    }

    async fn greet_caller(
        self,
        socket: TcpStream,
        heard: Heard,
        tls: Arc<ServerConfig>,
        knock: Knock,
        me: Incarnation,
    ) -> io::Result<()> {
        heard.await_first_bytes(&socket, Some(knock)).await?;
        match links::answer(tls, socket, me).await? {
            Caller::Host(greeted) => self.mailbox.post(Event::Answered(Box::new(greeted.through(&self.gate).await?))),
            Caller::Operator(stream) => {
                let (pass, background) = (self.gate.admit(&stream).await?, self.background.clone());
                background.spawn(async move {
                    let _pass = pass;
                    links::serve_operator(stream, move |question| self.clone().answer(question)).await
                });
            }
        }
        Ok(())
    }

    async fn answer(self, question: Question) -> Option<Answer> {
        match question {
            Question::Status => self.status(&[], Vec::new()).await,
            Question::Withdraw(exports) => {
                let (array, volumes) = (self.array.clone(), exports.clone());
                // Closing may wait for a hung array, and the answer must not.
                tokio::spawn(async move { array.withdraw(&volumes).await });
                self.status(&exports, self.users.idle()).await
            }
            Question::Disk(disk, command) => self.command(disk, *command).await.map(Box::new).map(Answer::Disk),
            Question::Expect(disk) => {
                self.vhost_sockets.note_record(&disk);
                self.catalog.expect(*disk);
                Some(Answer::Noted)
            }
            Question::OfferVhost(export) => Some(Answer::Offered(self.vhost_sockets.offer(&export))),
            Question::UserOf(token) => {
                let has_client = self.mailbox.ask(|operator| Event::HasClient(token, operator)).await?;
                Some(Answer::User(if has_client { TokenUser::Connected } else { self.users.awaited_user(token) }))
            }
            Question::ReaderOf(name) => Some(Answer::User(self.users.reader_of(&name))),
            Question::Readers => {
                // Reading a command line may wait for its process.
                tokio::task::spawn_blocking(move || self.users.readers()).await.ok().map(Answer::Readers)
            }
            Question::CutOffReaders => Some(Answer::Readings(self.users.cut_off_readings())),
            Question::LastReadBy(vm) => Some(Answer::Readers(self.users.vm_readings.of(&vm))),
            Question::ForgetReaders(name) => {
                self.users.forget_unseen_readers(&name);
                Some(Answer::Noted)
            }
            Question::Plug(export) => {
                self.users.plug(&export);
                Some(Answer::Noted)
            }
            Question::HangUp(token) => {
                self.mailbox.ask(|operator| Event::HangUp(token, operator)).await.map(|()| Answer::Noted)
            }
            Question::FirstBlock(disk) => self.first_block(disk).await.map(Answer::FirstBlock),
            Question::Boots(disk) => self.mailbox.ask(|operator| Event::Boots(disk, operator)).await.map(Answer::Boots),
            Question::Warm(image) => {
                self.mailbox.ask(|operator| Event::Warm(image, operator)).await.map(|()| Answer::Noted)
            }
            Question::ImageChecked(image) => {
                self.mailbox.ask(|operator| Event::ImageChecked(image, operator)).await.map(|()| Answer::Noted)
            }
            Question::Holds(blocks) => {
                self.mailbox.ask(|operator| Event::Holds(blocks, operator)).await.map(Answer::Holds)
            }
            Question::Inspect(volume) => Some(Answer::Inspected(match self.array.inspect(&volume).await {
                Ok(mishap) => mishap.map_or(Ok(()), |mishap| Err(mishap.to_string())),
                Err(error) => Err(error.to_string()),
            })),
            Question::SeesVisit(visit) => Some(Answer::SeesVisit(self.array.sees_visit(visit).await)),
            Question::Digest(span) => self.history.digest(span).await.map(Box::new).map(Answer::Digest),
            Question::Figures(disk) => self.history.figures(disk).await.map(Box::new).map(Answer::Figures),
            Question::Refuse(revoked) => {
                self.gate.revoke(revoked);
                Some(Answer::Noted)
            }
            Question::Leave => {
                self.evacuation.notify_one();
                self.mailbox.ask(Event::Leave).await.map(|()| Answer::Left)
            }
        }
    }

    /// Only an attach begins a boot. A guest that reconnects, migrates or is resumed has booted before.
    async fn command(&self, disk: DiskId, command: Command) -> Option<Result<blockpool_disk::Outcome, CommandError>> {
        let Command::ChangeAttachments { change: AttachmentChange::Attach(attachment), .. } = command else {
            return self.mailbox.command(disk, command).await;
        };
        let began = clock::now();
        let outcome = self.mailbox.command(disk, command).await?;
        self.mailbox.post(Event::Attaching { token: attachment.token, began });
        Some(outcome)
    }

    /// A client may reconnect to a snapshot's plain name at any time, so no later snapshot gets it unasked (R33). The
    /// snapshot that is served must be looked up after this. A full array doesn't keep a backup from being made.
    async fn remember_reader(&mut self, export: &str) -> Result<(), String> {
        self.catalog.open(export).await?;
        let noted =
            tokio::time::timeout(NOTED_WITHIN, blockpool_array::former_names::remember_reader(&self.array, export))
                .await;
        if !matches!(noted, Ok(Ok(()))) {
            tracing::warn!(export, "can't note on the array that this snapshot has a reader");
        }
        Ok(())
    }

    async fn first_block(&self, disk: DiskId) -> Option<Option<Vec<u8>>> {
        loop {
            match self.mailbox.command(disk, Command::LookUp).await? {
                Ok(blockpool_disk::Outcome::Found(head, _)) => {
                    return self.mailbox.ask(|operator| Event::FirstBlock(disk, Box::new(head), operator)).await;
                }
                Err(CommandError::Waits(_)) => tokio::time::sleep(RETRY_PAUSE).await,
                _ => return Some(None),
            }
        }
    }

    async fn status(&self, withdrawn: &[String], idle: Vec<String>) -> Option<Answer> {
        let opening = self.catalog.opening(withdrawn);
        let mut status = self.mailbox.ask(Event::Snapshot).await?.status;
        opening.into_iter().for_each(|(name, count)| *status.clients.entry(name).or_default() += count);
        idle.into_iter().for_each(|name| *status.clients.entry(name).or_default() += 1);
        status.idle_tokens = self.users.idle_tokens();
        Some(Answer::Status(Box::new(status)))
    }

    async fn greet_unix_client(mut self, socket: UnixStream, heard: Heard) -> io::Result<()> {
        self.catalog.via = Transport::Unix;
        self.socket = Some(socket.as_raw_fd());
        self.process = Some(LocalClient::opposite(&socket)?);
        self.greet_client(socket, heard).await
    }

    /// Its socket names the export. A new front end waits until that has been found. One that comes back has a guest that
    /// runs, so it is answered meanwhile, and only the disk's requests wait.
    async fn greet_vhost_client(mut self, export: String, socket: UnixStream, heard: Heard) -> io::Result<()> {
        let (process, sockets) = (LocalClient::opposite(&socket)?, self.vhost_sockets.clone());
        self.catalog.via = Transport::Unix;
        (self.socket, self.process) = (Some(socket.as_raw_fd()), Some(process));
        self.heard = heard;
        self.heard.note();
        sockets.await_departed_clients(&export).await;
        let (socket, earlier_token) = (Arc::new(socket.into_std()?), self.users.earlier_token(process, &export));
        let mut look_up = Box::pin(self.open(&export));
        let early = match earlier_token {
            Some(_) => tokio::time::timeout(ANSWER_FRONT_END_WITHIN, &mut look_up).await.ok(),
            None => Some((&mut look_up).await),
        };
        let early = early.transpose().map_err(io::Error::other)?;
        let token = early.as_ref().map_or(earlier_token.flatten(), |(_, opened)| opened.access.token());
        let (read_only, open_logs) = (token.is_none(), token.map(|token| sockets.open_logs(token)));
        let name = vhost_sockets::name_in(&export);
        let disk = Disk { name: name.into(), size_bytes: None, read_only, serial: name.into(), open_logs };
        let finder = process.process.map(finder_of_private_mappings);
        let mut device = Box::new(Device::new(socket.clone(), disk, Box::new(vhost_sockets::start_standby), finder)?);
        let may_have_grown = sockets.note_client(&export, &socket, process, device.messenger());
        drop(socket);
        let (info, opened) = match early {
            Some(found) => found,
            None => tokio::select! {
                found = &mut look_up => found.map_err(io::Error::other)?,
                Err(error) = keep_answering(&mut device) => return Err(error),
            },
        };
        drop(look_up);
        if info.read_only != read_only {
            return Err(io::Error::other("its name has come to mean another kind of export"));
        }
        if let (Some(disk), Some(token)) = (opened.disk(), opened.access.token()) {
            self.background.spawn(self.migrations.clone().hold_if_departed(disk, token, device.messenger()));
        }
        device.messenger().raise_size(info.size_bytes);
        if let (Some(disk), Some(token)) = (opened.disk(), opened.access.token()) {
            let (name, size_bytes, device) = (opened.name.clone(), info.size_bytes, device.messenger());
            let writer = Writer { disk, name, token, size_bytes, device, may_have_grown };
            self.background.spawn(writer.follow_size(self.mailbox.clone(), self.catalog.clone()));
        }
        let client = Negotiated { export: opened, info, style: ReplyStyle::Simple, contexts: Vec::new() };
        self.pass_to_driver(Accepted::Vhost(device), client);
        Ok(())
    }

    async fn greet_tcp_client(
        mut self,
        mut socket: TcpStream,
        heard: Heard,
        tls: Option<Arc<ServerConfig>>,
    ) -> io::Result<()> {
        self.machine = Some(socket.peer_addr()?.ip());
        self.socket = Some(socket.as_raw_fd());
        socket.set_nodelay(true)?;
        blockpool_nbd::keep_alive(&socket)?;
        let Some(tls) = tls else { return self.greet_client(socket, heard).await };
        let mut handshake = Handshake::greet(&mut socket).await?;
        heard.note();
        self.heard = heard;
        match handshake.negotiate(&mut socket, &mut self.clone(), Tls::Required).await? {
            Outcome::StartTls => {
                let stream = TlsStream::from(blockpool_cluster::tls::accept(tls, socket).await?);
                let pass = self.gate.admit(&stream).await?;
                // The set ends its task if this exchange is ended.
                let (mut rest, background) = (JoinSet::new(), self.background.clone());
                rest.spawn_on(self.negotiate(handshake, stream, Some(pass)), &background);
                rest.join_next().await.expect("it has a task")?
            }
            _ => Ok(()),
        }
    }

    async fn greet_client(self, mut stream: impl ClientStream, heard: Heard) -> io::Result<()> {
        let handshake = Handshake::greet(&mut stream).await?;
        heard.note();
        Handshakes { heard, ..self }.negotiate(handshake, stream, None).await
    }

    async fn look_up(&mut self, name: &str) -> Result<(ExportInfo, Opened), String> {
        let asked_at = clock::now();
        if name.contains('/') && is_plain(name) {
            Box::pin(self.remember_reader(name)).await?;
        }
        let asker = self.socket.map(|socket| Asker { socket, heard: &self.heard });
        let (mut info, mut opened) = self.catalog.open_for(name, asker).await?;
        opened.asked_at = asked_at;
        if let Some(home) = opened.home() {
            opened.home_lock = Some(self.home_locks.take(home).await?);
        }
        let (LocalClient { process, hidden }, token) = (self.process.unwrap_or_default(), opened.access.token());
        // The end of a relay doesn't show that the reader behind it has ended.
        let process = process.filter(|it| !is_plain(name) || self.is_simple_client || it.is_known_client());
        let is_named = name.split_once('@').is_some_and(|it| it.1.parse::<AttachmentName>().is_ok());
        let hidden = hidden.filter(|_| is_named || token.is_none() && !is_plain(name));
        // A reader doesn't keep a disk from being released, so it must not keep the volume locked either.
        if let (None, Some(disk)) = (token, opened.disk()) {
            opened.home_lock = opened.home_lock.map(|lock| lock.until(self.catalog.clone().until_ended(disk)));
        }
        let (home, size_bytes) = (opened.home().cloned(), info.size_bytes);
        let reading = opened.content_read().map(|content| Reading { content, machine: self.machine });
        let route = if self.machine.is_some() { Route::Tcp } else { Route::Unix };
        let (export, disk) = (name.into(), opened.disk());
        let mut note =
            Note { process, hidden, export, disk, token, home, size_bytes, reading, route, drives_in_0_3_0: None };
        if let Some(earlier) = self.users.outdated_reading(&note) {
            let advice = format!("read it by the name that `blockpool disk uri {name}` gives");
            if process.is_none() {
                let reader =
                    earlier.reading.and_then(|it| it.machine).map_or("behind a relay".into(), |it| format!("at {it}"));
                let why = format!(
                    "{name:?} has other content than a reader {reader} had, which has not said goodbye and may be this \
                     one; {advice}, or once that reader has ended, run `blockpool disk detach {} --readers`",
                    opened.name
                );
                return Err(self.catalog.log_refusal(&opened.name, why));
            }
            // QEMU would answer a refusal by trying again for minutes, while its guest hangs.
            let why = format!("{name:?} has other content than this process had, so it gets only errors; {advice}");
            let why = self.catalog.log_refusal(&opened.name, why);
            opened.fail_all_requests().ok_or(why)?;
            (info.size_bytes, note) = (earlier.size_bytes, earlier);
        }
        // QEMU keeps the size that it had when it connects again, and aborts if it is then offered less.
        if let (Some(_), Some(Some(guess))) = (token, opened.guessed_size())
            && let Some(before) = self.users.size_known_to(&note)
        {
            let offered = before.max(size_bytes);
            (info.size_bytes, note.size_bytes, *guess) = (offered, offered, offered..=u64::MAX);
        }
        let visit = Box::pin(self.users.admit(note)).await;
        opened.visit = Some(visit.map_err(|why| self.catalog.log_refusal(&opened.name, why))?);
        if let (Some(_), Export::Disk(export)) = (token, &opened.export) {
            self.users.forget_ended_tokens(export.disk, &export.head.attachments);
        }
        if let (None, Some(disk)) = (token, opened.disk()) {
            Box::pin(self.catalog.forestall_end(disk, &opened.name)).await?;
        }
        Ok((info, opened))
    }

    /// A client has a pass if it has started TLS.
    async fn negotiate(
        mut self,
        mut handshake: Handshake,
        mut stream: impl ClientStream,
        pass: Option<Pass>,
    ) -> io::Result<()> {
        let tls = if pass.is_some() { Tls::Started } else { Tls::Off };
        if let Outcome::Transmit(client) = handshake.negotiate(&mut stream, &mut self, tls).await? {
            self.pass_to_driver(Accepted::Nbd(stream.try_into()?.with_pass(pass)), client);
        }
        Ok(())
    }

    fn pass_to_driver(&self, accepted: Accepted, mut client: Negotiated<Opened>) {
        if let Some(visit) = &mut client.export.visit {
            visit.stage = Stage::Connected;
        }
        if let (Access::Incoming(token), Some(disk)) = (client.export.access, client.export.disk()) {
            self.background.spawn(self.migrations.clone().watch_source(client.export.name.clone(), disk, token));
        }
        self.mailbox.post(Event::Client(accepted, Box::new(client)));
    }
}

impl Exports for Handshakes {
    type Export = Opened;

    const HAS_BLOCK_STATUS: bool = true;

    async fn list(&mut self) -> Result<Vec<String>, String> {
        self.catalog.list().await
    }

    async fn list_after(&mut self, last: &str) -> Result<Vec<String>, String> {
        self.catalog.list_after(last).await
    }

    async fn dirty_bitmaps(&mut self, name: &str) -> Result<Vec<DirtyBitmap>, String> {
        self.catalog.dirty_bitmaps(name).await
    }

    fn note_simple_client(&mut self) {
        self.is_simple_client = true;
    }

    async fn open(&mut self, name: &str) -> Result<(ExportInfo, Opened), String> {
        // Without the box, the future would have room for the lookup twice.
        self.heard.clone().while_looking_up(Box::pin(self.look_up(name))).await
    }
}

trait ClientStream: AsyncRead + AsyncWrite + Unpin + TryInto<Established, Error = io::Error> {}

impl<S: AsyncRead + AsyncWrite + Unpin + TryInto<Established, Error = io::Error>> ClientStream for S {}
