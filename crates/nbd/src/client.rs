//! A client with many requests in flight. Requests made together share one write to the socket, and a read's bytes are
//! handed over in the buffer that they arrived in.

use crate::{
    Command, Errno, ExportInfo, Negotiation, NegotiationError, ProtocolError, Request, SimpleReply, Stream, Uri,
};
use bytes::{Buf, Bytes, BytesMut};
use std::collections::HashMap;
use std::io;
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::{Notify, oneshot};
use tokio::task::AbortHandle;

/// Small, because a process may have thousands of clients.
const BUFFER_BYTES: usize = 16 << 10;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ClientError {
    #[error("the server answered: {0}")]
    Server(Errno),
    /// The request may or may not have taken effect, and may yet.
    #[error("the connection was lost: {0}")]
    Lost(Arc<str>),
}

type Answer = Result<Bytes, ClientError>;

/// The answer to a request that is already on its way: a read's bytes, and otherwise empty.
#[derive(Debug)]
pub struct Pending(oneshot::Receiver<Answer>);

impl Future for Pending {
    type Output = Answer;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Answer> {
        Pin::new(&mut self.0).poll(context).map(|answer| answer.unwrap_or(Err(ClientError::Lost("shut down".into()))))
    }
}

/// Requests are sent in the order of the calls, awaited or not, and it is for the caller to bound how many are open.
/// Once the last clone is dropped and all is answered, the client disconnects politely.
#[derive(Clone)]
pub struct Client(Arc<Handle>);

struct Handle {
    info: ExportInfo,
    shared: Arc<Shared>,
    task: AbortHandle,
}

#[derive(Default)]
struct Shared {
    state: Mutex<State>,
    wake_sender: Notify,
}

#[derive(Default)]
struct State {
    unsent: Vec<u8>,
    open: HashMap<u64, Open>,
    next_cookie: u64,
    dropped: bool,
    lost: Option<ClientError>,
}

struct Open {
    read_bytes: usize,
    answer: oneshot::Sender<Answer>,
}

impl Client {
    pub async fn connect(uri: &Uri) -> Result<Client, NegotiationError> {
        let (stream, info) = Negotiation::start(uri.address.connect().await?).await?.go(&uri.export).await?;
        Ok(Client::new(stream, info))
    }

    /// Takes what [`Negotiation::go`] gave.
    pub fn new(stream: impl Stream + 'static, info: ExportInfo) -> Client {
        let shared = Arc::<Shared>::default();
        let task = tokio::spawn(shared.clone().run(stream)).abort_handle();
        Client(Arc::new(Handle { info, shared, task }))
    }

    pub fn info(&self) -> ExportInfo {
        self.0.info
    }

    pub fn read(&self, offset: u64, length: u32) -> Pending {
        self.submit(Request::new(Command::Read, offset, length), |_| {})
    }

    pub fn write(&self, offset: u64, bytes: &[u8]) -> Pending {
        self.submit(Request::new(Command::Write, offset, bytes.len() as u32), |out| out.extend_from_slice(bytes))
    }

    pub fn flush(&self) -> Pending {
        self.submit(Request::new(Command::Flush, 0, 0), |_| {})
    }

    pub fn trim(&self, offset: u64, length: u32) -> Pending {
        self.submit(Request::new(Command::Trim, offset, length), |_| {})
    }

    pub fn write_zeroes(&self, offset: u64, length: u32) -> Pending {
        self.submit(Request::new(Command::WriteZeroes, offset, length), |_| {})
    }

    /// Sends any request, under a cookie of the client's choosing. `payload` appends a write's bytes.
    pub fn submit(&self, request: Request, payload: impl FnOnce(&mut Vec<u8>)) -> Pending {
        let (answer, pending) = oneshot::channel();
        let mut state = self.0.shared.state();
        if let Some(error) = &state.lost {
            _ = answer.send(Err(error.clone()));
            return Pending(pending);
        }
        let cookie = state.next_cookie;
        state.next_cookie += 1;
        let read_bytes = if request.command == Command::Read { request.length as usize } else { 0 };
        state.open.insert(cookie, Open { read_bytes, answer });
        let end = state.unsent.len() + Request::BYTES + request.payload_bytes();
        state.unsent.reserve(Request::BYTES + request.payload_bytes());
        Request { cookie, ..request }.encode(&mut state.unsent);
        payload(&mut state.unsent);
        assert_eq!(state.unsent.len(), end, "the payload must have the request's length");
        drop(state);
        self.0.shared.wake_sender.notify_one();
        Pending(pending)
    }

    pub fn is_lost(&self) -> bool {
        self.0.shared.state().lost.is_some()
    }

    pub fn in_flight(&self) -> usize {
        self.0.shared.state().open.len()
    }

    /// Hangs up without waiting, as a crashed client would. Open requests fail.
    pub fn abort(&self) {
        self.0.task.abort();
        self.0.shared.fail("this side hung up");
    }
}

impl Drop for Handle {
    fn drop(&mut self) {
        if let Ok(mut state) = self.shared.state.lock() {
            state.dropped = true;
        }
        self.shared.wake_sender.notify_one();
    }
}

impl Shared {
    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder of the lock has panicked")
    }

    async fn run(self: Arc<Self>, stream: impl Stream) {
        let (reader, writer) = tokio::io::split(stream);
        let result = tokio::select! {
            result = self.receive(reader) => result,
            result = self.send(writer) => result,
        };
        if let Err(error) = result {
            self.fail(&error.to_string());
        }
    }

    fn fail(&self, reason: &str) {
        let mut state = self.state();
        let error = state.lost.get_or_insert(ClientError::Lost(reason.into())).clone();
        state.unsent = Vec::new();
        for (_, open) in state.open.drain() {
            _ = open.answer.send(Err(error.clone()));
        }
    }

    async fn send(&self, mut writer: impl AsyncWrite + Unpin) -> io::Result<()> {
        let mut batch = Vec::new();
        loop {
            self.wake_sender.notified().await;
            let finished = {
                let mut state = self.state();
                std::mem::swap(&mut batch, &mut state.unsent);
                state.dropped && state.open.is_empty()
            };
            if finished {
                Request::new(Command::Disconnect, 0, 0).encode(&mut batch);
                return writer.write_all(&batch).await;
            }
            writer.write_all(&batch).await?;
            batch.clear();
            batch.shrink_to(BUFFER_BYTES);
        }
    }

    async fn receive(&self, mut reader: impl AsyncRead + Unpin) -> io::Result<()> {
        let mut buffer = BytesMut::new();
        loop {
            let missing_bytes = self.answer_arrived(&mut buffer)?;
            if buffer.is_empty() && !(missing_bytes..=2 * BUFFER_BYTES).contains(&buffer.capacity()) {
                buffer = BytesMut::new();
            }
            if buffer.capacity() - buffer.len() < missing_bytes {
                buffer.reserve(missing_bytes + BUFFER_BYTES);
            }
            if reader.read_buf(&mut buffer).await? == 0 {
                return Err(io::Error::new(io::ErrorKind::UnexpectedEof, "the server hung up"));
            }
        }
    }

    /// Passes on every whole reply, and says how many more bytes the next one needs.
    fn answer_arrived(&self, buffer: &mut BytesMut) -> Result<usize, ProtocolError> {
        let mut state = self.state();
        while let Some(header) = buffer.first_chunk() {
            let reply = SimpleReply::decode(header)?;
            let open = state.open.get(&reply.cookie).ok_or(ProtocolError("a reply answers no request"))?;
            let data_bytes = if reply.error.is_some() { 0 } else { open.read_bytes };
            if buffer.len() < SimpleReply::BYTES + data_bytes {
                return Ok(SimpleReply::BYTES + data_bytes - buffer.len());
            }
            buffer.advance(SimpleReply::BYTES);
            let data = buffer.split_to(data_bytes).freeze();
            let open = state.open.remove(&reply.cookie).expect("it was just found");
            _ = open.answer.send(reply.error.map_or(Ok(data), |errno| Err(ClientError::Server(errno))));
        }
        if state.dropped && state.open.is_empty() {
            self.wake_sender.notify_one();
        }
        Ok(SimpleReply::BYTES - buffer.len())
    }
}
