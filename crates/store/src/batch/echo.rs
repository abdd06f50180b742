//! Further copies of small batches' headers, in the batches that follow (D3).
//!
//! A small batch's own two copies lie side by side, and without a header no later batch can be used. Echoes lie before
//! a batch's second header, in what would be padding.

use crate::header::Preamble;
use crate::position::Position;
use bytes::Bytes;

/// A header is repeated until two of its copies are further apart than this, which is a usual RAID chunk.
pub(crate) const APART_BYTES: u64 = 64 << 10;

/// A header, and then its preamble.
#[derive(Clone)]
pub(crate) struct Echo {
    position: Position,
    pub bytes: Bytes,
}

impl Echo {
    /// None if the batch is long enough to need none.
    pub fn of(preamble: &Preamble, header: &[u8]) -> Option<Echo> {
        let position = preamble.position;
        (position.length() <= APART_BYTES)
            .then(|| Echo { position, bytes: [header, &preamble.to_bytes()].concat().into() })
    }

    /// Turns the echoes that the batch at `position` holds into those for the next one.
    pub fn pass_on(echoes: &mut Vec<Echo>, position: Position, own: Option<Echo>) {
        let mut behind = position.length() + echoes.iter().map(|echo| echo.position.length()).sum::<u64>();
        echoes.extend(own);
        echoes.retain(|echo| {
            let is_near = behind <= APART_BYTES;
            behind -= echo.position.length();
            is_near
        });
    }

    /// Looks for this position's header in the last bytes of a later batch.
    pub fn find(mut bytes: &[u8], position: Position) -> Option<(Preamble, &[u8])> {
        loop {
            let preamble = Preamble::at_end(bytes)?;
            let rest = &bytes[..bytes.len() - Preamble::BYTES];
            let (before, header) = rest.split_at(rest.len().checked_sub(preamble.header_bytes as usize)?);
            if preamble.position == position {
                return Some((preamble, header));
            }
            bytes = before;
        }
    }
}
