//! Fenced sessions whose folders have been removed: a file for each host, with a line for each session.
//!
//! Something must remain of them. A missing folder alone proves nothing, since the mount may be missing, and a backup
//! of etcd may name a session of any age.

use blockpool_block::SessionId;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

const FOLDER: &str = "retired";

/// Durable once it returns.
pub(super) fn add(sessions: &Path, host: &str, session: SessionId) -> io::Result<()> {
    let folder = sessions.join(FOLDER);
    _ = fs::create_dir(&folder);
    let mut list = File::options().create(true).append(true).open(folder.join(host))?;
    // The line break comes first, so that a line torn by a crash spoils no later one.
    list.write_all(format!("\n{}", line(session)).as_bytes())?;
    list.sync_all()?;
    File::open(folder)?.sync_all()?;
    File::open(sessions)?.sync_all()
}

pub(super) fn contains(sessions: &Path, session: SessionId) -> bool {
    let (lists, wanted) = (fs::read_dir(sessions.join(FOLDER)).into_iter().flatten().flatten(), line(session));
    lists.filter_map(|list| fs::read_to_string(list.path()).ok()).any(|list| list.lines().any(|line| line == wanted))
}

fn line(session: SessionId) -> String {
    format!("{:016x}", session.0)
}
