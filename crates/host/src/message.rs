//! What hosts say to each other, and its form on the wire.

use crate::Release;
use serde::{Deserialize, Serialize};

/// Links agree on this when they are made. A change stops every daemon of a site at once, so raise [`Release::OWN`] instead.
pub const PROTOCOL_VERSION: u32 = 20;

/// No encoded message is longer.
pub const MAX_MESSAGE_BYTES: usize = 2 << 20;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    Pool(blockpool_pool::Message),
    Disk(blockpool_disk::Message),
}

#[derive(Debug, thiserror::Error)]
#[error("malformed message: {0}")]
pub struct DecodeError(#[from] postcard::Error);

impl Message {
    /// A host drops its link at a message that it can't read, so no other is sent to it.
    pub fn is_known_to(&self, receiver: Release) -> bool {
        match self {
            Message::Pool(_) => receiver.pool == Release::OWN.pool,
            Message::Disk(message) => receiver.level >= level_of(message),
        }
    }

    /// Appends to `out`.
    pub fn encode(&self, out: &mut Vec<u8>) {
        postcard::to_io(self, out).expect("writing to memory can't fail");
    }

    pub fn decode(bytes: &[u8]) -> Result<Message, DecodeError> {
        Ok(postcard::from_bytes(bytes)?)
    }
}

/// The first level that can read this message of the log, with all that is nested in it.
fn level_of(message: &blockpool_disk::Message) -> u32 {
    use blockpool_block::AttachmentChange::{Note, Undo};
    use blockpool_block::FolderOp::{CreateFrom, Find};
    use blockpool_block::Refusal;
    use blockpool_disk::CommandError;
    use blockpool_disk::message::{Answer, Errand, Message as Log, Question};
    match message {
        // No host asks another for these yet.
        Log::Ask { question: Question::Errand(Errand::Folder(CreateFrom { .. } | Find { .. })), .. } => {
            Release::FIRST_LEVEL + 1
        }
        Log::Ask { question: Question::ChangeAttachments { change: Undo { .. } | Note(..), .. }, .. } => {
            Release::FIRST_LEVEL + 1
        }
        Log::Answer { answer: Answer::Changed(result), .. }
            if matches!(**result, Err(CommandError::Refused(Refusal::HasWritten | Refusal::SourceHasRun))) =>
        {
            Release::FIRST_LEVEL + 1
        }
        Log::Urgency(_) => Release::FIRST_LEVEL + 1,
        Log::Append(..)
        | Log::Mark { .. }
        | Log::Held(..)
        | Log::Heartbeat(..)
        | Log::HeartbeatReply(..)
        | Log::Ask { .. }
        | Log::Answer { .. }
        | Log::Taking(..)
        | Log::Rescue(..)
        | Log::Head { .. }
        | Log::Probe
        | Log::ProbeReply { .. } => Release::FIRST_LEVEL,
    }
}
