//! The empty files by which the array is told from its copies (R19).

use super::directory::Directory;
use blockpool_block::VisitId;
use std::collections::HashSet;
use std::{fs, io};

pub(super) const VISITS: &str = ".blockpool/visits";

pub(super) fn has_visit(directory: &Directory, visit: VisitId) -> io::Result<bool> {
    // Asking about the folder first makes a client of NFS forget that the file was missing.
    directory.attributes(VISITS)?;
    Ok(directory.attributes(&visit_file(visit))?.is_some())
}

/// Whether one of these was left in the directory after this was first asked of it.
pub(super) fn has_new_visit(directory: &Directory, visits: &[VisitId]) -> io::Result<bool> {
    let Some(earlier) = directory.earlier_visits.get() else {
        _ = directory.earlier_visits.set(list(directory)?);
        return Ok(false);
    };
    let mut later = visits.iter().filter(|visit| !earlier.contains(visit));
    later.try_fold(false, |is_found, visit| Ok(is_found || has_visit(directory, *visit)?))
}

fn list(directory: &Directory) -> io::Result<HashSet<VisitId>> {
    directory.attributes(VISITS)?;
    let names = fs::read_dir(directory.join(VISITS))?.map(|entry| Ok(entry?.file_name()));
    let names = names.collect::<io::Result<Vec<_>>>()?;
    Ok(names.iter().filter_map(|name| u64::from_str_radix(name.to_str()?, 16).ok()).map(VisitId).collect())
}

pub(super) fn visit_file(visit: VisitId) -> String {
    format!("{VISITS}/{:016x}", visit.0)
}
