//! What a vhost-user device needs besides its requests: answers until its export is found, and news of a growth.

use super::catalog::Catalog;
use super::mailbox::Mailbox;
use super::users::Process;
use blockpool_block::{DiskId, Standing, Token, VolumeName};
use blockpool_disk::{Command, CommandError, Outcome};
use blockpool_vhost::{Device, FindPrivateMappings, Messenger};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use std::io;
use std::os::fd::AsFd;
use std::sync::{Arc, Once};
use std::time::Duration;
use tokio::io::{Interest, unix::AsyncFd};
use tokio::sync::Notify;
use tokio::time::timeout;

/// For a growth whose command has not reached this host. An owner answers from its memory.
const LOOK_AT_SIZE_EVERY: Duration = Duration::from_secs(10);

/// Answers the front end until that fails. QEMU holds its whole VM still while it waits for an answer.
pub async fn keep_answering(device: &mut Device) -> io::Result<std::convert::Infallible> {
    let poller = device.as_fd().try_clone_to_owned()?;
    // SAFETY: an `OwnedFd` stays open, and the same, for as long as it lives.
    let poller = unsafe { AsyncFd::register_with_interest(poller, Interest::READABLE) }?;
    loop {
        let mut ready = poller.readable().await?;
        device.attend()?;
        if poll(&mut [PollFd::new(device, PollFlags::IN)], Some(&Timespec::default())) == Ok(0) {
            ready.clear_ready();
        }
        tokio::task::yield_now().await;
    }
}

pub fn finder_of_private_mappings(front_end: Process) -> FindPrivateMappings {
    static WARNED: Once = Once::new();
    Arc::new(move || {
        front_end.private_mappings().unwrap_or_else(|error| {
            if matches!(error, procfs::ProcError::PermissionDenied(_)) {
                WARNED.call_once(
                    || tracing::warn!(%error, "without CAP_SYS_PTRACE, guests' memory is taken to be shared"),
                );
            }
            Vec::new()
        })
    })
}

/// A device that has a token.
pub struct Writer {
    pub disk: DiskId,
    pub name: VolumeName,
    pub token: Token,
    pub size_bytes: u64,
    pub device: Messenger,
    pub may_have_grown: Arc<Notify>,
}

impl Writer {
    /// For as long as the device and its token last.
    pub async fn follow_size(mut self, mailbox: Mailbox, catalog: Catalog) {
        loop {
            _ = timeout(LOOK_AT_SIZE_EVERY, self.may_have_grown.notified()).await;
            if !self.device.has_device() {
                return;
            }
            let size_bytes = match timeout(LOOK_AT_SIZE_EVERY, mailbox.command(self.disk, Command::LookUp)).await {
                Ok(Some(Ok(Outcome::Found(head, _)))) if head.attachments.standing(self.token) == Standing::Revoked => {
                    return;
                }
                Ok(Some(Ok(Outcome::Found(_, description)))) => description.size_bytes,
                Ok(None | Some(Err(CommandError::Deleted))) => return,
                _ => continue,
            };
            // The next daemon may go by the record, and must not offer less than the guest knows.
            if size_bytes > self.size_bytes && catalog.try_to_mend_size(self.disk, &self.name).await.unwrap_or(false) {
                self.size_bytes = size_bytes;
                self.device.raise_size(size_bytes);
            }
        }
    }
}
