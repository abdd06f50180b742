//! The NBD protocol. The wire format ([`Request`], [`ReplyStyle`], [`option`]) has no I/O; [`Handshake`] is a server's
//! side of negotiation, and [`Negotiation`] and [`Client`] are the client.

mod client;
mod context;
mod export;
mod handshake;
mod negotiation;
pub mod option;
mod reply;
mod request;
mod uri;

pub use client::{Client, ClientError, Pending};
pub use context::{Context, DirtyBitmap, Queries};
pub use export::{ExportInfo, Refusal};
pub use handshake::{Exports, Handshake, Negotiated, Outcome, Tls};
pub use negotiation::{Negotiation, NegotiationError};
pub use reply::{Errno, Extent, ExtentState, ReplyStyle, SimpleReply};
pub use request::{Command, Request};
pub use uri::{Address, Stream, Uri, UriError, keep_alive};

/// The longest read or write.
pub const MAX_PAYLOAD_BYTES: u32 = 32 << 20;

/// The other side has broken the protocol, and the connection can't go on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("NBD protocol error: {0}")]
pub struct ProtocolError(pub &'static str);

impl From<ProtocolError> for std::io::Error {
    fn from(error: ProtocolError) -> std::io::Error {
        std::io::Error::new(std::io::ErrorKind::InvalidData, error)
    }
}
