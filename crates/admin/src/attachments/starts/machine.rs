//! What must happen to a disk before a guest gets it, and after a start has succeeded or failed.
//!
//! [`step`] goes only by what the disk itself records. So a process may die after any action, and the next event finds
//! all that it needs. A boot keeps what its reset discards, until the new guest has run or written.

use blockpool_block::{Attachments, Token};
use blockpool_disk::VmMarks;

/// The last writer of kept content that had none, as after a reopen.
const NOBODY: Token = Token(0);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct State {
    pub attachments: Attachments,
    pub marks: VmMarks,
    pub has_auto_reset: bool,
    /// A rollout has left another image for the next reset.
    pub awaits_image: bool,
    /// The last writer of the content that a boot has kept.
    pub kept: Option<Token>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event {
    /// A guest that knows nothing of the content is to get the disk, by a start or a plug.
    Boot,
    /// A guest needs the content as it was left: under its overlay, for a revert to a snapshot, or plugged in again.
    Return,
    /// Memory is to be resumed that was saved under this last writer.
    Restore(Token),
    /// A boot has failed, and its token is gone.
    BootHasFailed,
    GuestHasRun(Token),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// Ends the token of a VM that has gone. If it was reserved and has written, it becomes the last writer (A2).
    Detach(Token),
    Keep(Token),
    Reset,
    MarkUsed,
    /// Reverts to the kept content, and gives that its last writer back.
    Recall(Token),
    MarkSaved,
    DropKept(Token),
    /// Makes a reserved token the last writer.
    EndReservation(Token),
}

/// The next action, after which the state is read again. None if the disk is ready for the event.
pub fn step(state: &State, event: Event) -> Option<Action> {
    let State { attachments: Attachments { current, last_writer, .. }, marks, kept, .. } = *state;
    let current = current.map(|current| current.token);
    let reserved = current.filter(|_| current != last_writer);
    let is_saved_anew = marks.saved && last_writer.is_some() && last_writer != kept;
    match (event, reserved, kept) {
        (Event::GuestHasRun(token), ..) if current != Some(token) => None,
        (Event::GuestHasRun(_), _, Some(kept)) => Some(Action::DropKept(kept)),
        (Event::GuestHasRun(_), reserved, None) => reserved.map(Action::EndReservation),
        (Event::BootHasFailed, ..) if !state.attachments.is_empty() => None,
        // Until then the head doesn't say whether the save is used up.
        (_, Some(reserved), _) => Some(Action::Detach(reserved)),
        (_, _, Some(kept)) if is_saved_anew => Some(Action::DropKept(kept)),
        (Event::Boot, ..) => boot(state),
        (Event::Restore(memory), _, Some(kept)) if memory != kept => None,
        (.., kept) => kept.map(|kept| bring_back(state, kept)),
    }
}

fn boot(State { attachments, marks, has_auto_reset, awaits_image, kept }: &State) -> Option<Action> {
    let is_due = *has_auto_reset && (marks.used || *awaits_image);
    let must_keep = marks.is_kept() && kept.is_none();
    is_due.then(|| if must_keep { Action::Keep(attachments.last_writer.unwrap_or(NOBODY)) } else { Action::Reset })
}

fn bring_back(State { attachments, marks, .. }: &State, kept: Token) -> Action {
    let is_back = attachments.last_writer == Some(kept);
    match attachments.iter().next() {
        _ if is_back && marks.is_kept() => Action::DropKept(kept),
        _ if is_back => Action::MarkSaved,
        Some(left) => Action::Detach(left.token),
        // This comes first, so that a run which is cut short gives no guest the last user's data.
        None if !marks.used => Action::MarkUsed,
        None => Action::Recall(kept),
    }
}
