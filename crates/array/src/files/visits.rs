//! The empty files by which the array is told from its copies (R19).

use super::directory::Directory;
use blockpool_block::VisitId;
use std::io;

pub(super) const VISITS: &str = ".blockpool/visits";

pub(super) fn has_visit(directory: &Directory, visit: VisitId) -> io::Result<bool> {
    // Asking about the folder first makes a client of NFS forget that the file was missing.
    directory.attributes(VISITS)?;
    Ok(directory.attributes(&visit_file(visit))?.is_some())
}

pub(super) fn visit_file(visit: VisitId) -> String {
    format!("{VISITS}/{:016x}", visit.0)
}
