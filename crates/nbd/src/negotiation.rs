//! A client's side of negotiation.

use crate::{ExportInfo, ProtocolError, option};
use bytes::{Buf, BufMut};
use std::io;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

#[derive(Debug, thiserror::Error)]
pub enum NegotiationError {
    /// The server understood, and said no.
    #[error("{0}")]
    Refused(String),
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Protocol(#[from] ProtocolError),
}

/// A connection on which no export has been chosen yet.
#[derive(Debug)]
pub struct Negotiation<S> {
    stream: S,
    /// The answer to the greeting goes out with the first option.
    unsent: Vec<u8>,
    /// What to ask about an export besides its size.
    requests: &'static [u16],
}

impl<S: AsyncRead + AsyncWrite + Unpin> Negotiation<S> {
    pub async fn start(mut stream: S) -> Result<Negotiation<S>, NegotiationError> {
        let mut greeting = [0; 18];
        stream.read_exact(&mut greeting).await?;
        let mut greeting = &greeting[..];
        if greeting.get_u64() != option::GREETING_MAGIC
            || greeting.get_u64() != option::OPTION_MAGIC
            || greeting.get_u16() & option::FIXED_NEWSTYLE == 0
        {
            return Err(ProtocolError("the server doesn't speak fixed newstyle NBD").into());
        }
        Ok(Negotiation { stream, unsent: u32::from(option::FIXED_NEWSTYLE).to_be_bytes().into(), requests: &[] })
    }

    /// That is a promise to keep to it, so use it only for a server whose blocks are known to fit.
    pub fn asking_for_block_size(self) -> Negotiation<S> {
        Negotiation { requests: &[option::INFO_BLOCK_SIZE], ..self }
    }

    pub async fn list(&mut self) -> Result<Vec<String>, NegotiationError> {
        self.send(option::LIST, &[]).await?;
        let mut names = Vec::new();
        loop {
            match self.receive(option::LIST).await? {
                (option::REPLY_ACK, _) => return Ok(names),
                (_, data) => names.push(option::decode_name(&data)?.0.to_owned()),
            }
        }
    }

    /// Sends an option for [`Exports::extension`](crate::Exports::extension), and gives its answer.
    pub async fn extension(&mut self, code: u32, data: &[u8]) -> Result<Vec<u8>, NegotiationError> {
        self.send(code, data).await?;
        Ok(self.receive(code).await?.1)
    }

    pub async fn info(&mut self, export: &str) -> Result<ExportInfo, NegotiationError> {
        self.ask_for_export(option::INFO, export).await
    }

    /// Gives back the stream, ready for requests with simple replies.
    pub async fn go(mut self, export: &str) -> Result<(S, ExportInfo), NegotiationError> {
        let info = self.ask_for_export(option::GO, export).await?;
        Ok((self.stream, info))
    }

    async fn ask_for_export(&mut self, code: u32, export: &str) -> Result<ExportInfo, NegotiationError> {
        let mut data = option::encode_name(export);
        data.put_u16(self.requests.len() as u16);
        self.requests.iter().for_each(|request| data.put_u16(*request));
        self.send(code, &data).await?;
        let mut info = None;
        loop {
            let (kind, data) = self.receive(code).await?;
            if kind == option::REPLY_ACK {
                return Ok(info.ok_or(ProtocolError("the server didn't give the export's size"))?);
            }
            let mut data = &data[..];
            if kind == option::REPLY_INFO && data.len() == 12 && data.get_u16() == option::INFO_EXPORT {
                info = Some(ExportInfo::from_flags(data.get_u64(), data.get_u16()));
            }
        }
    }

    async fn send(&mut self, code: u32, data: &[u8]) -> io::Result<()> {
        let mut out = std::mem::take(&mut self.unsent);
        option::encode_option(code, data, &mut out);
        self.stream.write_all(&out).await?;
        self.stream.flush().await
    }

    async fn receive(&mut self, code: u32) -> Result<(u32, Vec<u8>), NegotiationError> {
        let mut header = [0; 20];
        self.stream.read_exact(&mut header).await?;
        let (kind, length) = option::decode_reply_header(&header, code)?;
        let mut data = vec![0; length];
        self.stream.read_exact(&mut data).await?;
        match (kind & option::REPLY_ERROR != 0, data.is_empty()) {
            (false, _) => Ok((kind, data)),
            (true, false) => Err(NegotiationError::Refused(String::from_utf8_lossy(&data).into_owned())),
            (true, true) => Err(NegotiationError::Refused(format!("the server refused with code {kind:#x}"))),
        }
    }
}
