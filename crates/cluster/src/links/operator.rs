//! What the operator's commands ask of a host, on the port that links use.

use super::frame::{read_json, write_json};
use super::health::ArrayHealth;
use super::hello::{CallFor, greet};
use super::readers::{Reader, Reading};
use crate::tls::{Credentials, Serial};
use blockpool_block::{
    ClusterId, DiskId, DiskRecord, Fingerprint, Image, Incarnation, SessionId, Sight, Token, VisitId, Volume,
};
use blockpool_disk::{Command, CommandError, Outcome};
use blockpool_figures::{Boot, Digest, ExportTraffic, Reads, Span, Usage};
use blockpool_host::DiskBoot;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, HashMap};
use std::io;
use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::sync::Mutex;
use std::time::Duration;
use tokio::net::TcpStream;
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;
use tokio_rustls::TlsStream;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_QUESTION_BYTES: usize = 1 << 20;
const MAX_ANSWER_BYTES: usize = 64 << 20;
const MAX_OPEN_QUESTIONS: usize = 8192;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HostStatus {
    pub name: String,
    pub id: Incarnation,
    pub cluster: ClusterId,
    pub version: String,
    pub uptime: Duration,
    pub leaving: bool,
    /// How many members its cell has, itself included.
    pub members: usize,
    pub cells: usize,
    pub memory_bytes: u64,
    pub rss_bytes: u64,
    /// NBD connections, by export.
    pub clients: BTreeMap<String, usize>,
    /// The age of the oldest unanswered request of each export that has one. Incoming connections don't count (A5).
    pub longest_waits: BTreeMap<String, Duration>,
    /// By export.
    pub traffic: BTreeMap<String, ExportTraffic>,
    /// Those of the last [`Reads::RECENT`].
    pub recent_reads: Reads,
    #[serde(default)]
    pub array: ArrayHealth,
    /// Those on the array that are this daemon's, and not an earlier one's of its host.
    pub sessions: Vec<RangeInclusive<SessionId>>,
    /// The tokens of VMs that have yet to reconnect (R34).
    #[serde(default)]
    pub idle_tokens: Vec<Token>,
    pub host: blockpool_host::Status,
}

impl HostStatus {
    pub fn has_opened(&self, session: SessionId) -> bool {
        self.sessions.iter().any(|own| own.contains(&session))
    }
}

/// What one host has measured of one disk.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DiskFigures {
    /// With the time that it is of: the last five to ten minutes, or since its first client came. None if it has had
    /// no client lately.
    pub recent: Option<(Duration, Usage)>,
    pub last_boot: Option<Boot>,
}

/// Who uses a token, as far as its host can tell (R34).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TokenUser {
    Nobody,
    /// A client that has neither said goodbye nor hung up.
    Connected,
    /// A living process that has not hung up, and so may connect again.
    Idle {
        pid: i32,
    },
    /// A daemon has ended the connection of a client whose process it can't see, as over TCP.
    Unseen,
    /// A client over TCP has gone with no goodbye. It may have crashed, or only have lost its connection.
    Lost,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Question {
    Status,
    /// Forget any earlier reading of these exports, which are gone or may be about to be removed. Gives `Status`,
    /// whose clients include the living processes that have yet to reconnect (R34).
    Withdraw(Vec<String>),
    /// It is cancelled if the operator hangs up.
    Disk(DiskId, Box<Command>),
    /// A VM is about to ask for this disk by its name, which must work even if etcd has failed by then.
    Expect(Box<DiskRecord>),
    UserOf(Token),
    /// Who on this host reads a disk of this name, or would reconnect to one?
    ReaderOf(String),
    /// Those of all disks that are connected, or whose living processes have yet to reconnect (R34).
    Readers,
    /// What was the VM with this UUID last given under each disk's name? It may just have ended.
    LastReadBy(String),
    /// No reader of this name whose process this host can't see will reconnect.
    ForgetReaders(String),
    /// The readers of images and disks that may come back, although the host can't see their processes.
    CutOffReaders,
    /// A process that has had another token under this export's name may have the present one.
    Plug(String),
    /// Close the token's connections, so that its client makes a new handshake.
    HangUp(Token),
    /// As a reader would get it. It waits for as long as the disk does.
    FirstBlock(DiskId),
    /// Start loading the image's boot trace into the pool of this host's cell.
    Warm(Image),
    /// The image's volume matches its index, which has just been written again.
    ImageChecked(Image),
    /// Which of these blocks are in this host's memory?
    Holds(Vec<Fingerprint>),
    Leave,
    /// Is this volume in its place, and can it be read, as this host sees the array?
    Inspect(Volume),
    /// These certificates have been revoked. The answer comes once their connections are cut.
    Refuse(Vec<Serial>),
    /// What did this disk's latest guests on this host read first?
    Boots(DiskId),
    /// Does the directory that this host uses as the array have this visit (R19)?
    SeesVisit(VisitId),
    /// This host's part of a report.
    Digest(Span),
    Figures(DiskId),
    /// Has the host listen for vhost-user at this export's own socket.
    OfferVhost(String),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Answer {
    Status(Box<HostStatus>),
    Disk(Box<Result<Outcome, CommandError>>),
    User(TokenUser),
    Readers(Vec<Reader>),
    Readings(Vec<Reading>),
    /// None if it is unreadable.
    FirstBlock(Option<Vec<u8>>),
    Noted,
    Holds(Vec<bool>),
    Left,
    /// With what is wrong, in words.
    Inspected(Result<(), String>),
    Boots(Vec<DiskBoot>),
    SeesVisit(Sight),
    Digest(Box<Digest>),
    Figures(Box<DiskFigures>),
    /// The socket, or why there is none.
    Offered(Result<PathBuf, String>),
    /// The question is from a later release.
    NotUnderstood,
}

type Asked = (Question, oneshot::Sender<Answer>);

/// One connection to a host, which takes many questions at once. None has a time limit: the caller sets its own.
#[derive(Clone)]
pub struct HostClient(mpsc::Sender<Asked>);

impl HostClient {
    pub async fn connect(address: SocketAddr, credentials: &Credentials) -> io::Result<HostClient> {
        let tls = credentials.client().map_err(io::Error::other)?;
        let socket = tokio::time::timeout(CONNECT_TIMEOUT, TcpStream::connect(address)).await??;
        let (stream, _) = greet(tls, socket, CallFor::Operator).await?;
        drop(credentials.gate.admit(&stream).await?);
        let (sender, questions) = mpsc::channel(64);
        tokio::spawn(converse(stream, questions));
        Ok(HostClient(sender))
    }

    pub async fn status(&self) -> io::Result<HostStatus> {
        let Answer::Status(status) = self.ask(Question::Status).await? else { return Err(wrong_answer()) };
        Ok(*status)
    }

    /// Gives how many clients each export has. From now on, another can open one of these only by asking etcd.
    pub async fn withdraw(&self, exports: &[String]) -> io::Result<BTreeMap<String, usize>> {
        let Answer::Status(status) = self.ask(Question::Withdraw(exports.into())).await? else {
            return Err(wrong_answer());
        };
        Ok(status.clients)
    }

    pub async fn command(&self, disk: DiskId, command: Command) -> io::Result<Result<Outcome, CommandError>> {
        let question = Question::Disk(disk, Box::new(command));
        let Answer::Disk(result) = self.ask(question).await? else { return Err(wrong_answer()) };
        Ok(*result)
    }

    pub async fn expect(&self, disk: DiskRecord) -> io::Result<()> {
        let Answer::Noted = self.ask(Question::Expect(Box::new(disk))).await? else { return Err(wrong_answer()) };
        Ok(())
    }

    pub async fn user_of(&self, token: Token) -> io::Result<TokenUser> {
        let Answer::User(user) = self.ask(Question::UserOf(token)).await? else { return Err(wrong_answer()) };
        Ok(user)
    }

    pub async fn reader_of(&self, disk: &str) -> io::Result<TokenUser> {
        let Answer::User(user) = self.ask(Question::ReaderOf(disk.into())).await? else { return Err(wrong_answer()) };
        Ok(user)
    }

    pub async fn cut_off_readers(&self) -> io::Result<Vec<Reading>> {
        let Answer::Readings(readings) = self.ask(Question::CutOffReaders).await? else { return Err(wrong_answer()) };
        Ok(readings)
    }

    pub async fn readers(&self) -> io::Result<Vec<Reader>> {
        let Answer::Readers(readers) = self.ask(Question::Readers).await? else { return Err(wrong_answer()) };
        Ok(readers)
    }

    pub async fn last_read_by(&self, vm: &str) -> io::Result<Vec<Reader>> {
        let Answer::Readers(readers) = self.ask(Question::LastReadBy(vm.into())).await? else {
            return Err(wrong_answer());
        };
        Ok(readers)
    }

    pub async fn forget_readers(&self, disk: &str) -> io::Result<()> {
        let Answer::Noted = self.ask(Question::ForgetReaders(disk.into())).await? else { return Err(wrong_answer()) };
        Ok(())
    }

    pub async fn plug(&self, export: &str) -> io::Result<()> {
        let Answer::Noted = self.ask(Question::Plug(export.into())).await? else { return Err(wrong_answer()) };
        Ok(())
    }

    pub async fn offer_vhost(&self, export: &str) -> io::Result<PathBuf> {
        let Answer::Offered(socket) = self.ask(Question::OfferVhost(export.into())).await? else {
            return Err(wrong_answer());
        };
        socket.map_err(io::Error::other)
    }

    pub async fn hang_up_on(&self, token: Token) -> io::Result<()> {
        let Answer::Noted = self.ask(Question::HangUp(token)).await? else { return Err(wrong_answer()) };
        Ok(())
    }

    pub async fn first_block(&self, disk: DiskId) -> io::Result<Option<Vec<u8>>> {
        let Answer::FirstBlock(block) = self.ask(Question::FirstBlock(disk)).await? else { return Err(wrong_answer()) };
        Ok(block)
    }

    /// Returns as soon as the loading has been asked for.
    pub async fn warm(&self, image: Image) -> io::Result<()> {
        let Answer::Noted = self.ask(Question::Warm(image)).await? else { return Err(wrong_answer()) };
        Ok(())
    }

    pub async fn refuse(&self, revoked: Vec<Serial>) -> io::Result<()> {
        let Answer::Noted = self.ask(Question::Refuse(revoked)).await? else { return Err(wrong_answer()) };
        Ok(())
    }

    pub async fn boots(&self, disk: DiskId) -> io::Result<Vec<DiskBoot>> {
        let Answer::Boots(boots) = self.ask(Question::Boots(disk)).await? else { return Err(wrong_answer()) };
        Ok(boots)
    }

    pub async fn sees_visit(&self, visit: VisitId) -> io::Result<Sight> {
        let Answer::SeesVisit(sees) = self.ask(Question::SeesVisit(visit)).await? else { return Err(wrong_answer()) };
        Ok(sees)
    }

    pub async fn digest(&self, span: Span) -> io::Result<Digest> {
        let Answer::Digest(digest) = self.ask(Question::Digest(span)).await? else { return Err(wrong_answer()) };
        Ok(*digest)
    }

    pub async fn figures(&self, disk: DiskId) -> io::Result<DiskFigures> {
        let Answer::Figures(figures) = self.ask(Question::Figures(disk)).await? else { return Err(wrong_answer()) };
        Ok(*figures)
    }

    pub async fn image_checked(&self, image: Image) -> io::Result<()> {
        let Answer::Noted = self.ask(Question::ImageChecked(image)).await? else { return Err(wrong_answer()) };
        Ok(())
    }

    pub async fn inspect(&self, volume: Volume) -> io::Result<Result<(), String>> {
        let Answer::Inspected(found) = self.ask(Question::Inspect(volume)).await? else { return Err(wrong_answer()) };
        Ok(found)
    }

    pub async fn holds(&self, blocks: Vec<Fingerprint>) -> io::Result<Vec<bool>> {
        let Answer::Holds(holds) = self.ask(Question::Holds(blocks)).await? else { return Err(wrong_answer()) };
        Ok(holds)
    }

    /// As SIGTERM: returns once nothing depends on the host, whose process then ends.
    pub async fn leave(&self) -> io::Result<()> {
        let Answer::Left = self.ask(Question::Leave).await? else { return Err(wrong_answer()) };
        Ok(())
    }

    async fn ask(&self, question: Question) -> io::Result<Answer> {
        let (sender, answer) = oneshot::channel();
        // If this fails it drops `sender`, which the next line reports.
        let _ = self.0.send((question, sender)).await;
        match answer.await {
            Ok(Answer::NotUnderstood) => Err(io::Error::new(
                io::ErrorKind::Unsupported,
                "the host is too old for this; see `blockpool upgrade status`",
            )),
            Ok(answer) => Ok(answer),
            Err(_) => Err(io::Error::new(io::ErrorKind::ConnectionAborted, "the host closed the connection")),
        }
    }
}

fn wrong_answer() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "the host answered another question")
}

async fn converse(stream: TlsStream<TcpStream>, mut questions: mpsc::Receiver<Asked>) -> io::Result<()> {
    let (mut reader, mut writer) = tokio::io::split(stream);
    let open = Mutex::new(HashMap::new());
    let open = || open.lock().expect("nothing panics under this lock");
    let ask = async {
        for number in 0u64.. {
            let Some((question, asker)) = questions.recv().await else { break };
            open().insert(number, asker);
            write_json(&mut writer, &(number, question)).await?;
        }
        Ok(())
    };
    let listen = async {
        loop {
            let (number, answer): (u64, Answer) = read_json(&mut reader, MAX_ANSWER_BYTES).await?;
            if let Some(asker) = open().remove(&number) {
                let _ = asker.send(answer);
            }
        }
    };
    tokio::select! { ended = ask => ended, ended = listen => ended }
}

/// The host's end. Runs until the operator hangs up, or `respond` has no answer.
pub async fn serve_operator<F>(stream: TlsStream<TcpStream>, respond: impl Fn(Question) -> F) -> io::Result<()>
where
    F: Future<Output = Option<Answer>> + Send + 'static,
{
    let (mut reader, mut writer) = tokio::io::split(stream);
    let (sender, mut answers) = mpsc::channel(MAX_OPEN_QUESTIONS);
    let listen = async {
        let mut open = JoinSet::new();
        loop {
            let (number, question): (u64, serde_json::Value) = read_json(&mut reader, MAX_QUESTION_BYTES).await?;
            let Ok(place) = sender.clone().reserve_owned().await else { return Ok(()) };
            let Ok(question) = serde_json::from_value(question) else {
                place.send((number, Some(Answer::NotUnderstood)));
                continue;
            };
            let answer = respond(question);
            open.spawn(async move { drop(place.send((number, answer.await))) });
            while open.try_join_next().is_some() {}
        }
    };
    let reply = async {
        while let Some((number, Some(answer))) = answers.recv().await {
            write_json(&mut writer, &(number, answer)).await?;
        }
        Ok(())
    };
    tokio::select! { ended = listen => ended, ended = reply => ended }
}
