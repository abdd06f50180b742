//! Manual pages, made from the same text as the help.

use anyhow::{Context, Result};
use std::path::Path;

/// One page for the program, and one for each command.
pub fn write(command: clap::Command, dir: &Path) -> Result<()> {
    let written = std::fs::create_dir_all(dir).and_then(|()| clap_mangen::generate_to(command, dir));
    written.with_context(|| format!("can't write the manual to {}", dir.display()))
}
