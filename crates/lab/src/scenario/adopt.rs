//! `blockpool-lab adopt`: how another build's lab gives an image an index in this build's formats.

use std::io::Read;
use std::path::PathBuf;

use anyhow::{Context, Result};
use blockpool_admin::{Companions, Content, Indexing, Operator};
use blockpool_block::{BLOCK_BYTES, Block};
use blockpool_config::Config;

/// Standard input has the index's pieces, each after its page's number as eight bytes, the lowest first.
#[derive(clap::Args)]
pub struct Adopt {
    /// The operator's configuration
    config: PathBuf,
    image: String,
}

impl Adopt {
    pub fn run(self) -> Result<()> {
        let mut input = Vec::new();
        std::io::stdin().read_to_end(&mut input)?;
        let parse = |entry: &[u8]| {
            let (page, piece) = entry.split_first_chunk()?;
            Some((u64::from_le_bytes(*page), Block::new(piece.try_into().ok()?)))
        };
        let pieces = input.chunks(8 + BLOCK_BYTES).map(parse).collect::<Option<_>>().context("a piece is cut short")?;
        tokio::runtime::Runtime::new()?.block_on(async {
            let operator = Operator::connect(&Config::load(&self.config)?).await?;
            operator.adopt_image(&self.image, Content::AsItIs, Indexing::Given(pieces), Companions::Respect).await
        })
    }
}
