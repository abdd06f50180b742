//! A copy of a generator's ledgers, sent to another machine as they change, so that they outlive this one.

use std::io::Write as _;
use std::net::{SocketAddr, TcpStream};
use std::time::{Duration, Instant};

use anyhow::bail;
use blockpool_block::Map;
use serde::{Deserialize, Serialize};

use super::Ledger;
use super::ledger::Write;

const CONNECT_WITHIN: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum Stage {
    /// Noted before the write goes to its host, so that no disk can hold a write that the copy lacks.
    Sent,
    Acknowledged,
}

/// The generator's end. It doesn't wait for answers, which would be counted as the desktops' wait.
pub struct LedgerCopy(TcpStream);

impl LedgerCopy {
    /// The other machine was started at about the same time, and may not listen yet.
    pub fn connect(address: SocketAddr) -> anyhow::Result<LedgerCopy> {
        let began = Instant::now();
        loop {
            match TcpStream::connect(address) {
                Ok(stream) => return Ok(stream.set_nodelay(true).map(|()| LedgerCopy(stream))?),
                Err(error) if began.elapsed() > CONNECT_WITHIN => bail!("can't send ledgers to {address}: {error}"),
                Err(_) => std::thread::sleep(Duration::from_millis(100)),
            }
        }
    }

    pub(super) fn note(&self, desktop: u32, stage: Stage, write: &Write) {
        let note = postcard::to_stdvec(&(desktop, stage, write)).expect("writing to memory can't fail");
        (&self.0).write_all(&note).expect("the machine that keeps the copy outlives the desktops");
    }
}

/// The ledgers that one generator's bytes stand for, by desktop. The bytes may end anywhere.
pub fn replay_ledger_copy(mut bytes: &[u8], blank: impl Fn(u32) -> Ledger) -> anyhow::Result<Map<u32, Ledger>> {
    let mut ledgers = Map::default();
    loop {
        let ((desktop, stage, write), rest): ((u32, Stage, Write), _) = match postcard::take_from_bytes(bytes) {
            Err(postcard::Error::DeserializeUnexpectedEnd) => return Ok(ledgers),
            note => note?,
        };
        let ledger: &mut Ledger = ledgers.entry(desktop).or_insert_with(|| blank(desktop));
        match stage {
            Stage::Sent => ledger.doubt(&write),
            Stage::Acknowledged => ledger.acknowledge(&write),
        }
        bytes = rest;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::content::{BLOCK_BYTES, Image, Pattern};

    #[test]
    fn a_write_is_allowed_once_its_sending_is_noted_and_required_once_its_answer_is() {
        let (image, write) = (Image::new(1, 0), Write { offset: 0, length: 4096, patterns: vec![Pattern(9)] });
        let notes = [Stage::Sent, Stage::Acknowledged].map(|stage| postcard::to_stdvec(&(7, stage, &write)).unwrap());
        let bytes = notes.concat();
        for cut in 0..=bytes.len() {
            let ledgers = replay_ledger_copy(&bytes[..cut], |_| Ledger::new(image)).unwrap();
            let ledger = ledgers.into_values().next().unwrap_or(Ledger::new(image));
            let allows = |pattern: Pattern| {
                let mut block = [0; BLOCK_BYTES];
                pattern.fill(0, &mut block);
                ledger.first_wrong(0, &block, &[]).is_none()
            };
            assert_eq!((allows(image.pattern(0)), allows(Pattern(9))), (cut < bytes.len(), cut >= notes[0].len()));
        }
    }
}
