//! JSON files, with errors that name the file.

use std::path::Path;

use anyhow::{Context, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub fn read<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let bytes = std::fs::read(path).with_context(|| format!("can't read {}", path.display()))?;
    serde_json::from_slice(&bytes).with_context(|| format!("{} is malformed", path.display()))
}

pub fn write(path: &Path, value: &impl Serialize) -> Result<()> {
    std::fs::write(path, serde_json::to_string(value)? + "\n")
        .with_context(|| format!("can't write {}", path.display()))
}

/// Writes it for people too, and so that a reader sees the old file or the new, never a part.
pub fn replace(path: &Path, value: &impl Serialize) -> Result<()> {
    let draft = path.with_extension("new");
    let written = std::fs::write(&draft, serde_json::to_string_pretty(value)? + "\n");
    written.and_then(|()| std::fs::rename(&draft, path)).with_context(|| format!("can't write {}", path.display()))
}
