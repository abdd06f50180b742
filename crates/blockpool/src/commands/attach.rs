//! `disk attach`, `detach` and `handover`: the commands that say who may write to a disk (A1 to A6).

use super::Operator;
use anyhow::{Result, bail};
use blockpool_block::Token;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default)]
pub struct AttachOptions {
    /// The host through which the disk will be written.
    pub host: String,
    /// Also offers the export `DISK@NAME` at that host's Unix socket.
    pub name: Option<String>,
    pub mode: AttachMode,
    pub multi_conn: bool,
    /// Goes ahead although an earlier attachment has a client.
    pub force: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum AttachMode {
    #[default]
    Start,
    /// For a VM whose memory was saved under this token. Refused if the disk has had another writer since.
    Resume { after: Token },
    /// For a migration's destination. `from` is the host that must have the current attachment.
    Incoming { from: Option<String> },
}

/// What `disk attach --json` prints.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attached {
    /// At the host's Unix socket. It names `DISK@NAME` if the attachment has a name.
    pub uri: String,
    #[serde(with = "token_as_text")]
    pub token: Token,
    /// `DISK@TOKEN`.
    pub export: String,
    pub host: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Handover {
    /// Names the source's token.
    From(Token),
    /// Names the destination's.
    To(Token),
}

impl Operator {
    pub async fn attach(&self, _disk: &str, _options: AttachOptions) -> Result<Attached> {
        bail!("the hosts don't know attachments yet")
    }

    pub async fn detach(&self, _disk: &str, _token: Token) -> Result<()> {
        bail!("the hosts don't know attachments yet")
    }

    pub async fn handover(&self, _disk: &str, _handover: Handover) -> Result<()> {
        bail!("the hosts don't know attachments yet")
    }
}

pub(super) mod token_as_text {
    use blockpool_block::Token;
    use serde::{Deserialize, Deserializer, Serializer, de};

    pub fn serialize<S: Serializer>(token: &Token, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(token)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Token, D::Error> {
        String::deserialize(deserializer)?.parse().map_err(de::Error::custom)
    }
}
