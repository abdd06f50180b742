//! Daemons of version 0.1.0 that may still run.

use crate::Operator;
use anyhow::{Context, Result, ensure};
use std::fs;
use std::io::{self, ErrorKind};
use std::path::Path;

/// A daemon of 0.1.0 outlives its records, and no later version can fence it (R33). Each of its sessions is a folder with
/// the file `holder`, and it writes to the file `fenced` there when it stops.
pub async fn ensure_old_daemons_have_ended(operator: &Operator) -> Result<()> {
    let Some(sessions) = operator.folder.as_ref().map(|folder| folder.join(".sessions")) else { return Ok(()) };
    operator.array.probe().await?;
    for session in if_there(fs::read_dir(&sessions), &sessions)?.into_iter().flatten() {
        let folder = session?.path();
        let Some(holder) = if_there(fs::read_to_string(folder.join("holder")), &folder)? else { continue };
        ensure!(
            if_there(fs::read(folder.join("fenced")), &folder)?.is_some_and(|mark| !mark.is_empty()),
            "version 0.1.0 may still run on {}, and write to the volumes; stop it there, or if that host has been off \
             or rebooted since it last ran, remove {}",
            holder.lines().next().unwrap_or("some host"),
            folder.display()
        );
    }
    Ok(())
}

pub(super) fn if_there<T>(found: io::Result<T>, path: &Path) -> Result<Option<T>> {
    match found {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => Ok(None),
        found => found.map(Some).with_context(|| format!("can't read {}", path.display())),
    }
}
