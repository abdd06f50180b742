//! A server's side of negotiation. It reads exactly what it needs, so the stream can be handed on as it is.

use crate::context::{Context, DirtyBitmap, Queries};
use crate::option::{self, ClientOption};
use crate::{ExportInfo, MAX_PAYLOAD_BYTES, ProtocolError, ReplyStyle};
use bytes::BufMut;
use std::io;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

const PREFERRED_BLOCK_BYTES: u32 = 4096;

/// What a server offers. Each error is a text for the client's user.
#[expect(async_fn_in_trait, reason = "the futures need not be Send")]
pub trait Exports {
    type Export;

    /// Whether the server answers requests for block status.
    const HAS_BLOCK_STATUS: bool = false;

    async fn list(&mut self) -> Result<Vec<String>, String>;

    /// A long list may come in parts, each of which is sent before the next is asked for. This gives the names that
    /// follow the last one of a part, and none at the end.
    async fn list_after(&mut self, _last: &str) -> Result<Vec<String>, String> {
        Ok(Vec::new())
    }

    /// Called before `open` for a client whose handshake is not that of QEMU, nbdkit or nbd-client. Those are the ones
    /// that connect again without telling their user, and a relay hides their processes but not their options.
    fn note_simple_client(&mut self) {}

    /// Also called for a client that only asks about the export.
    async fn open(&mut self, name: &str) -> Result<(ExportInfo, Self::Export), String>;

    /// Those that this export offers as metadata contexts.
    async fn dirty_bitmaps(&mut self, _name: &str) -> Result<Vec<DirtyBitmap>, String> {
        Ok(Vec::new())
    }

    /// Answers an option that this crate doesn't know, or gives `None` if it is unsupported.
    async fn extension(&mut self, _code: u32, _data: &[u8]) -> Option<Result<Vec<u8>, String>> {
        None
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tls {
    Off,
    /// Nothing is answered until the client starts TLS.
    Required,
    /// The stream is already encrypted.
    Started,
}

#[derive(Debug)]
pub struct Negotiated<E> {
    pub export: E,
    pub info: ExportInfo,
    pub style: ReplyStyle,
    /// A reply with block status has a part for each, in this order.
    pub contexts: Vec<Context>,
}

#[derive(Debug)]
pub enum Outcome<E> {
    /// Requests follow.
    Transmit(Negotiated<E>),
    /// Only with [`Tls::Required`]. Accept TLS on the stream, and negotiate again with [`Tls::Started`].
    StartTls,
    /// The client has left, or is to be hung up on.
    Closed,
}

#[derive(Debug)]
pub struct Handshake {
    no_zeroes: bool,
    style: ReplyStyle,
    has_asked_for_contexts: bool,
    contexts: Vec<Context>,
    /// The export that they were chosen for, if not every export has them.
    chosen_for: Option<String>,
    /// The option being answered, and the answer so far.
    code: u32,
    answer: Vec<u8>,
    /// The last name of that answer, if it is a list that may go on.
    listed: Option<String>,
}

impl Handshake {
    pub async fn greet(stream: &mut (impl AsyncRead + AsyncWrite + Unpin)) -> io::Result<Handshake> {
        let offered = option::FIXED_NEWSTYLE | option::NO_ZEROES;
        let mut greeting = Vec::new();
        greeting.put_u64(option::GREETING_MAGIC);
        greeting.put_u64(option::OPTION_MAGIC);
        greeting.put_u16(offered);
        stream.write_all(&greeting).await?;
        stream.flush().await?;
        let flags = stream.read_u32().await?;
        if flags & !u32::from(offered) != 0 {
            return Err(ProtocolError("the client set a flag that was not offered").into());
        }
        let no_zeroes = flags & u32::from(option::NO_ZEROES) != 0;
        Ok(Handshake {
            no_zeroes,
            style: ReplyStyle::Simple,
            has_asked_for_contexts: false,
            contexts: Vec::new(),
            chosen_for: None,
            code: 0,
            answer: Vec::new(),
            listed: None,
        })
    }

    /// Answers options for as long as the client likes, so the caller should set a time limit.
    pub async fn negotiate<E: Exports>(
        &mut self,
        stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
        exports: &mut E,
        tls: Tls,
    ) -> io::Result<Outcome<E::Export>> {
        loop {
            let mut header = [0; 16];
            match stream.read_exact(&mut header).await {
                Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => return Ok(Outcome::Closed),
                result => result?,
            };
            let (code, length) = ClientOption::decode_header(&header)?;
            let mut data = vec![0; length];
            stream.read_exact(&mut data).await?;

            self.code = code;
            // Without the boxes, every client that stalls would hold room for the work of `exports`.
            let outcome = Box::pin(self.answer_option(&data, exports, tls)).await;
            while let Some(last) = self.listed.take() {
                stream.write_all(&std::mem::take(&mut self.answer)).await?;
                self.list(Box::pin(exports.list_after(&last)).await);
            }
            let answer = std::mem::take(&mut self.answer);
            let sent = stream.write_all(&answer).await.and(stream.flush().await);
            match outcome {
                // A client that aborts need not wait for the answer.
                Some(Outcome::Closed) => return Ok(Outcome::Closed),
                Some(outcome) => return sent.map(|()| outcome),
                None => sent?,
            }
        }
    }

    async fn answer_option<E: Exports>(
        &mut self,
        data: &[u8],
        exports: &mut E,
        tls: Tls,
    ) -> Option<Outcome<E::Export>> {
        // A new choice replaces the last, even if it fails.
        if self.code == option::SET_META_CONTEXT {
            self.contexts.clear();
            self.has_asked_for_contexts = true;
        }
        // QEMU and nbdkit always ask for a context, and nbd-client never asks for the block size.
        if [option::INFO, option::GO].contains(&self.code)
            && !self.has_asked_for_contexts
            && option::asks_for_block_size(data)
        {
            exports.note_simple_client();
        }
        match (ClientOption::decode(self.code, data), tls) {
            (Ok(ClientOption::Abort), _) => {
                self.reply(option::REPLY_ACK, &[]);
                return Some(Outcome::Closed);
            }
            (Ok(ClientOption::StartTls), Tls::Required) => {
                self.reply(option::REPLY_ACK, &[]);
                return Some(Outcome::StartTls);
            }
            // This oldest way to name an export has no way to report an error.
            (Err(_), _) | (_, Tls::Required) if self.code == option::EXPORT_NAME => return Some(Outcome::Closed),
            (Err(error), _) => self.refuse(option::ERROR_INVALID, error.0),
            (_, Tls::Required) => self.refuse(option::ERROR_TLS_REQUIRED, "this server requires TLS: use nbds://"),
            (Ok(ClientOption::StartTls), Tls::Off) => self.refuse(option::ERROR_POLICY, "TLS is not set up here"),
            (Ok(ClientOption::StartTls), Tls::Started) => self.refuse(option::ERROR_INVALID, "TLS has already begun"),
            (Ok(ClientOption::StructuredReply), _) => {
                self.style = ReplyStyle::Structured;
                self.reply(option::REPLY_ACK, &[]);
            }
            (Ok(ClientOption::MetaContext(_)), _) if !E::HAS_BLOCK_STATUS => {
                self.refuse(option::ERROR_UNSUPPORTED, "unsupported option")
            }
            (Ok(ClientOption::MetaContext(queries)), _) => self.offer_contexts(queries, exports).await,
            (Ok(ClientOption::List), _) => self.list(exports.list().await),
            (Ok(ClientOption::Info(name)), _) => drop(self.describe(name, exports.open(name).await)),
            (Ok(ClientOption::Go(name)), _) => {
                return self.describe(name, exports.open(name).await).map(Outcome::Transmit);
            }
            (Ok(ClientOption::ExportName(name)), _) => {
                return Some(self.describe_briefly(name, exports.open(name).await));
            }
            (Ok(ClientOption::Other), _) => match exports.extension(self.code, data).await {
                Some(Ok(data)) => self.reply(option::REPLY_ACK, &data),
                Some(Err(message)) => self.refuse(option::ERROR_POLICY, &message),
                None => self.refuse(option::ERROR_UNSUPPORTED, "unsupported option"),
            },
        }
        None
    }

    async fn offer_contexts(&mut self, queries: Queries<'_>, exports: &mut impl Exports) {
        if self.style == ReplyStyle::Simple {
            return self.refuse(option::ERROR_INVALID, "metadata contexts need structured replies");
        }
        let bitmaps = if queries.may_want_bitmaps() { exports.dirty_bitmaps(queries.export).await } else { Ok(vec![]) };
        let contexts = match bitmaps {
            Ok(bitmaps) => queries.select(bitmaps),
            Err(message) => return self.refuse(option::ERROR_UNKNOWN, &message),
        };
        for (context, id) in contexts.iter().zip(option::FIRST_CONTEXT_ID..) {
            let id = if queries.is_list { 0 } else { id };
            self.reply(option::REPLY_META_CONTEXT, &[&id.to_be_bytes(), context.to_string().as_bytes()].concat());
        }
        self.reply(option::REPLY_ACK, &[]);
        if !queries.is_list {
            self.chosen_for = contexts.iter().any(|it| *it != Context::Allocation).then(|| queries.export.into());
            self.contexts = contexts;
        }
    }

    fn agree<E>(&self, name: &str, info: ExportInfo, export: E) -> Negotiated<E> {
        if self.contexts.is_empty() || self.chosen_for.as_ref().is_some_and(|other| other != name) {
            return Negotiated { export, info, style: self.style, contexts: Vec::new() };
        }
        Negotiated { export, info, style: ReplyStyle::WithBlockStatus, contexts: self.contexts.clone() }
    }

    fn list(&mut self, names: Result<Vec<String>, String>) {
        match names {
            Ok(names) if names.is_empty() => self.reply(option::REPLY_ACK, &[]),
            Ok(mut names) => {
                names.iter().for_each(|name| self.reply(option::REPLY_SERVER, &option::encode_name(name)));
                self.listed = names.pop();
            }
            Err(message) => self.refuse(option::ERROR_POLICY, &message),
        }
    }

    fn describe<E>(&mut self, name: &str, opened: Result<(ExportInfo, E), String>) -> Option<Negotiated<E>> {
        let (info, export) = opened.map_err(|message| self.refuse(option::ERROR_UNKNOWN, &message)).ok()?;
        let mut data = Vec::new();
        data.put_u16(option::INFO_EXPORT);
        data.put_u64(info.size_bytes);
        data.put_u16(info.flags(self.style));
        self.reply(option::REPLY_INFO, &data);
        data.clear();
        data.put_u16(option::INFO_BLOCK_SIZE);
        [1, PREFERRED_BLOCK_BYTES, MAX_PAYLOAD_BYTES].into_iter().for_each(|bytes| data.put_u32(bytes));
        self.reply(option::REPLY_INFO, &data);
        self.reply(option::REPLY_ACK, &[]);
        Some(self.agree(name, info, export))
    }

    fn describe_briefly<E>(&mut self, name: &str, opened: Result<(ExportInfo, E), String>) -> Outcome<E> {
        let Ok((info, export)) = opened else { return Outcome::Closed };
        self.answer.put_u64(info.size_bytes);
        self.answer.put_u16(info.flags(self.style));
        self.answer.put_bytes(0, if self.no_zeroes { 0 } else { 124 });
        Outcome::Transmit(self.agree(name, info, export))
    }

    fn reply(&mut self, kind: u32, data: &[u8]) {
        option::encode_reply(self.code, kind, data, &mut self.answer);
    }

    fn refuse(&mut self, kind: u32, message: &str) {
        self.reply(kind, option::truncate(message).as_bytes());
    }
}
