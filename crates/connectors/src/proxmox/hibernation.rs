//! Whether a hibernated VM's memory still fits its volume. Proxmox keeps nothing of ours with that memory, so the head must tell.

use super::volume::{ATTACHMENT_NAME, Volume};
use anyhow::{Context, Result};
use blockpool_block::{Attachment, Token};
use blockpool_disk::Head;

/// The upper half of a memory's name. Any other token has it by a chance of one in four billion.
const TAG: u64 = u32::from_be_bytes(*b"pvem") as u64;

/// What becomes the last writer when the token of a hibernated VM ends. It may go into a pinned name, so each differs.
pub fn memory_of(token: Token) -> Token {
    Token(TAG << 32 | token.0 & u64::from(u32::MAX))
}

/// The last writer, if that is still the hibernated VM.
pub fn resumable_after(volume: &Volume, head: &Head) -> Result<Token> {
    // Proxmox need not deactivate the volumes of a VM that it hibernates.
    let is_attached = |last: Token| {
        head.attachments
            .current
            .is_some_and(|Attachment { token, name, .. }| token == last && name == ATTACHMENT_NAME.parse().ok())
    };
    // 0.4.0 has neither named the memory nor marked the disk as used.
    let may_be_older_save = head.marks.saved && !head.marks.used && head.attachments.is_empty() && !head.has_written;
    let is_own = |last: &Token| last.0 >> 32 == TAG || is_attached(*last) || may_be_older_save;
    head.attachments.last_writer.filter(is_own).with_context(|| {
        format!(
            "volume {volume} has been reopened, reset or written since its VM was hibernated, so the saved memory no longer \
             fits it; discard that with `qm unlock VMID` and `qm set VMID --delete vmstate`, and start the VM afresh"
        )
    })
}
