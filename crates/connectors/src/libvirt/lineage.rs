//! How a revert tells that nobody has written to a disk which its VM only reads, or has under an overlay (R36).
//!
//! Each attach gives a disk its token as a new version. So a token that is not written with takes its low bits from the
//! version that it finds. Those bits thus stay until the disk gets a writer or other content.

use super::domain::Layer;
use blockpool_block::Token;

const INHERITED_BITS: u64 = 0xffff_ffff;

/// For a disk that has this version now.
pub fn draw_token(layer: Layer, version: Option<Token>) -> Token {
    let random: u64 = rand::random();
    match version.filter(|_| !layer.is_written()) {
        Some(version) => Token(random & !INHERITED_BITS | version.0 & INHERITED_BITS),
        None => Token(random),
    }
}

/// Whether a disk of this version has only been read since it had that token.
pub fn is_only_read_since(token: Token, version: Option<Token>) -> bool {
    version.is_some_and(|version| (version.0 ^ token.0) & INHERITED_BITS == 0)
}
