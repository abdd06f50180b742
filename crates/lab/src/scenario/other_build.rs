//! What a run asks of another build's lab.

use std::collections::BTreeMap;
use std::io::{Seek, Write};
use std::path::Path;
use std::process::Command;

use anyhow::{Result, ensure};
use blockpool_block::Block;

/// The labs of 0.3.0 and earlier take no index from another lab, and can't generate alike images.
pub fn is_early_lab(programs: &Path) -> bool {
    let help = Command::new(programs.join("blockpool-lab")).args(["adopt", "--help"]).output();
    help.is_ok_and(|help| !help.status.success())
}

/// Has another build's lab adopt the image, with these pieces for its index.
pub fn adopt_by(programs: &Path, config: &Path, image: &str, pieces: &BTreeMap<u64, Block>) -> Result<()> {
    let mut input = tempfile::tempfile()?;
    pieces.iter().try_for_each(|(page, piece)| input.write_all(&[&page.to_le_bytes(), &piece[..]].concat()))?;
    input.rewind()?;
    let output =
        Command::new(programs.join("blockpool-lab")).arg("adopt").arg(config).arg(image).stdin(input).output()?;
    ensure!(output.status.success(), "can't adopt {image}: {}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(())
}
