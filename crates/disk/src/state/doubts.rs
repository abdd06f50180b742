//! The writes that had not committed when this host was sealed as the owner (S6).
//!
//! The next epoch may have any of them. But only this host takes their token's writes, so while the attachments stay the
//! same nothing has been written since, and making them again is what their client would do on a new connection.

use super::log::{Log, Piece};
use super::stream::Pending;
use crate::interface::client::ConnectionId;
use crate::interface::head::{Head, Tenure};
use blockpool_block::Time;
use blockpool_store::Epoch;

pub(crate) struct InDoubt {
    pub epoch: Epoch,
    attachments_since: u32,
    pub parts: Vec<(ConnectionId, Option<u64>)>,
    /// None once one of their connections has ended. Its write must not come back after a read has shown it gone.
    pieces: Option<Vec<Piece>>,
    /// This host's own takeover, which has them.
    pub carried_by: Option<Epoch>,
}

impl InDoubt {
    pub fn new(head: &Head, unanswered: Vec<Pending>) -> InDoubt {
        let (pieces, parts): (Vec<_>, Vec<_>) = unanswered.into_iter().map(|it| (it.piece, it.parts)).unzip();
        let Head { epoch, attachments_since, .. } = *head;
        InDoubt { epoch, attachments_since, parts: parts.concat(), pieces: Some(pieces), carried_by: None }
    }

    pub fn keep_only_if(&mut self, is_open: impl Fn(ConnectionId) -> bool) {
        self.pieces.take_if(|_| !self.parts.iter().all(|(connection, _)| is_open(*connection)));
    }

    pub fn may_be_repeated_under(&self, head: &Head) -> bool {
        self.pieces.is_some() && head.attachments_since == self.attachments_since && head.tenure != Tenure::Deleted
    }

    /// They have only each block's last version, since the disk may have that already. All are answered with the last piece.
    pub fn into_repeats(self, piece_writes: usize) -> Vec<Pending> {
        let mut log = Log::default();
        for (sequence, mut piece) in (1..).zip(self.pieces.into_iter().flatten()) {
            piece.starts_cut = false;
            log.append(Time::default(), sequence, piece);
        }
        let unfinished = Vec::from_iter(self.parts.iter().map(|(connection, _)| (*connection, None)));
        let pending = |piece: Piece| Pending { piece: piece.made_anew(), parts: unfinished.clone() };
        let mut repeats = Vec::from_iter(log.into_pieces(piece_writes, usize::MAX).into_iter().map(pending));
        repeats.last_mut().expect("a write has a block").parts = self.parts;
        repeats
    }
}
