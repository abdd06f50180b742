//! Accepts connections and sees them through their handshakes, on the background thread.

use super::catalog::Catalog;
use super::mailbox::{Event, Mailbox};
use blockpool_block::Incarnation;
use blockpool_cluster::links::{self, Answer, Caller, Question};
use blockpool_cluster::socket::Established;
use blockpool_nbd::{Handshake, Outcome, Tls};
use rustls::ServerConfig;
use std::io;
use std::sync::Arc;
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream, UnixListener};
use tokio::sync::{Notify, Semaphore};
use tokio::time::{sleep, timeout};
use tokio_rustls::{TlsAcceptor, TlsStream};

/// For each listener. Beyond it, connections wait in the kernel's backlog.
const MAX_HANDSHAKES: usize = 512;
const NBD_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(60);
/// Accepting fails when descriptors run out, and would fail again at once.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

#[derive(Clone)]
pub struct Reception {
    pub mailbox: Mailbox,
    pub catalog: Catalog,
    /// Told when an operator asks the host to leave.
    pub evacuation: Arc<Notify>,
}

impl Reception {
    pub async fn serve_port(self, listener: TcpListener, tls: Arc<ServerConfig>, me: Incarnation) {
        accept_forever(|| listener.accept(), |socket| self.clone().greet_caller(socket, tls.clone(), me)).await;
    }

    pub async fn serve_nbd_unix(self, listener: UnixListener) {
        accept_forever(|| listener.accept(), |socket| self.clone().greet_client(socket)).await;
    }

    pub async fn serve_nbd_tcp(self, listener: TcpListener, tls: Option<Arc<ServerConfig>>) {
        accept_forever(|| listener.accept(), |socket| self.clone().greet_tcp_client(socket, tls.clone())).await;
    }

    async fn greet_caller(self, socket: TcpStream, tls: Arc<ServerConfig>, me: Incarnation) -> io::Result<()> {
        match links::answer(tls, socket, me).await? {
            Caller::Host(greeted) => self.mailbox.post(Event::Answered(Box::new(greeted))),
            Caller::Operator(stream) => {
                tokio::spawn(links::serve_operator(stream, move |question| self.clone().answer(question)));
            }
        }
        Ok(())
    }

    async fn answer(self, question: Question) -> Option<Answer> {
        match question {
            Question::Status => self.status(&[]).await,
            Question::Withdraw(exports) => self.status(&exports).await,
            Question::Drain(disk) => {
                self.mailbox.ask(|operator| Event::Drain(disk, operator)).await.map(Answer::Drained)
            }
            Question::Quiesce(disk) => {
                self.mailbox.ask(|operator| Event::Quiesce(disk, operator)).await.map(Answer::Quiesced)
            }
            Question::Leave => {
                self.evacuation.notify_one();
                self.mailbox.ask(Event::Leave).await.map(|()| Answer::Left)
            }
        }
    }

    async fn status(&self, withdrawn: &[String]) -> Option<Answer> {
        let opening = self.catalog.opening(withdrawn);
        let mut status = self.mailbox.ask(Event::Snapshot).await?.status;
        opening.into_iter().for_each(|(name, count)| *status.clients.entry(name).or_default() += count);
        Some(Answer::Status(Box::new(status)))
    }

    async fn greet_tcp_client(self, mut socket: TcpStream, tls: Option<Arc<ServerConfig>>) -> io::Result<()> {
        socket.set_nodelay(true)?;
        blockpool_nbd::keep_alive(&socket)?;
        let Some(tls) = tls else { return self.greet_client(socket).await };
        let mut handshake = Handshake::greet(&mut socket).await?;
        match handshake.negotiate(&mut socket, &mut self.catalog.clone(), Tls::Required).await? {
            Outcome::StartTls => {
                let stream = TlsStream::from(TlsAcceptor::from(tls).accept(socket).await?);
                self.negotiate(handshake, stream, Tls::Started).await
            }
            _ => Ok(()),
        }
    }

    async fn greet_client(self, mut stream: impl ClientStream) -> io::Result<()> {
        let handshake = Handshake::greet(&mut stream).await?;
        self.negotiate(handshake, stream, Tls::Off).await
    }

    async fn negotiate(mut self, mut handshake: Handshake, mut stream: impl ClientStream, tls: Tls) -> io::Result<()> {
        if let Outcome::Transmit(client) = handshake.negotiate(&mut stream, &mut self.catalog, tls).await? {
            self.mailbox.post(Event::Client(stream.try_into()?, client));
        }
        Ok(())
    }
}

trait ClientStream: AsyncRead + AsyncWrite + Unpin + TryInto<Established, Error = io::Error> {}

impl<S: AsyncRead + AsyncWrite + Unpin + TryInto<Established, Error = io::Error>> ClientStream for S {}

async fn accept_forever<S, A: std::fmt::Debug + Send + 'static, Accept, Greet>(
    accept: impl Fn() -> Accept,
    greet: impl Fn(S) -> Greet,
) where
    Accept: Future<Output = io::Result<(S, A)>>,
    Greet: Future<Output = io::Result<()>> + Send + 'static,
{
    let places = Arc::new(Semaphore::new(MAX_HANDSHAKES));
    while let Ok(place) = places.clone().acquire_owned().await {
        let accepted = accept().await.inspect_err(|error| tracing::warn!(%error, "can't accept a connection"));
        let Ok((socket, from)) = accepted else {
            sleep(ACCEPT_PAUSE).await;
            continue;
        };
        let greeting = timeout(NBD_HANDSHAKE_TIMEOUT, greet(socket));
        tokio::spawn(async move {
            match greeting.await.unwrap_or_else(|elapsed| Err(elapsed.into())) {
                Err(error) if error.kind() == io::ErrorKind::InvalidData => tracing::warn!(?from, %error, "refused"),
                Err(error) => tracing::debug!(?from, %error, "a handshake failed"),
                Ok(()) => {}
            }
            drop(place);
        });
    }
}
