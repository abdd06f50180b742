//! Damage to messages on their way, for the fuzzer. Starting from real messages reaches states that random bytes
//! never would, since those never name a live disk in its current epoch.

/// What a number in a message may be replaced with.
const EXTREMES: [u64; 12] =
    [0, 1, 2, 127, 4096, 1 << 20, (1 << 32) - 2, (1 << 32) - 1, 1 << 40, 1 << 52, u64::MAX - 1, u64::MAX];

/// Follows a script of four bytes a step: how many messages to let pass, where to strike the next, how, and with what.
pub struct Tamperer {
    script: std::vec::IntoIter<u8>,
    to_pass: Option<u8>,
}

impl Tamperer {
    pub fn new(script: &[u8]) -> Tamperer {
        let mut script = Vec::from(script).into_iter();
        Tamperer { to_pass: script.next(), script }
    }

    /// Gives a damaged copy of the message, if its turn has come.
    pub fn tamper(&mut self, encode: impl FnOnce() -> Vec<u8>) -> Option<Vec<u8>> {
        let to_pass = self.to_pass.as_mut()?;
        if *to_pass > 0 {
            *to_pass -= 1;
            return None;
        }
        let (place, how, value) = (usize::from(self.script.next()?), self.script.next()?, self.script.next()?);
        let mut wire = encode();
        // Blocks fill the middle of a long message, and the numbers are at its ends.
        let at = if place < 192 { place % wire.len().min(96) } else { wire.len() - 1 - (place - 192) % wire.len() };
        match how % 8 {
            0 => wire[at] = value,
            1 => wire[at] = wire[at].wrapping_add(1 + value % 3),
            2 => wire[at] = wire[at].wrapping_sub(1 + value % 3),
            3 => drop(wire.splice(at..at, self.script.by_ref().take(usize::from(value % 32)))),
            _ => replace_number(&mut wire, at, EXTREMES[usize::from(value) % EXTREMES.len()]),
        }
        self.to_pass = self.script.next();
        Some(wire)
    }
}

/// Numbers are on the wire seven bits a byte, with the top bit set in all but the last.
fn replace_number(wire: &mut Vec<u8>, at: usize, mut number: u64) {
    let end = wire[at..].iter().position(|byte| *byte < 0x80).map_or(wire.len(), |last| at + last + 1);
    let mut bytes = Vec::new();
    while number >= 0x80 {
        bytes.push(number as u8 | 0x80);
        number >>= 7;
    }
    bytes.push(number as u8);
    wire.splice(at..end, bytes);
}
