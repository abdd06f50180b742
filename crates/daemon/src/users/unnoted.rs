//! Finds the users that a daemon of a version without notes has left.

use super::notebook::{Note, Route};
use super::process::Process;
use crate::access::{Transport, resolve};
use blockpool_block::{Attachments, DiskRecord, HostId};
use blockpool_cluster::etcd::{Etcd, EtcdError};
use std::path::Path;

/// A note for each of this host's tokens. It names the QEMU that has the export on its command line, if there is one.
pub async fn presume(etcd: &Etcd, host: HostId, socket: &Path) -> Result<Vec<Note>, EtcdError> {
    let (disks, witnesses, qemus) = (etcd.disks().await?, etcd.witnesses().await?, qemus_at(socket));
    let notes = |disk: &DiskRecord| Some(notes_of(disk, &witnesses.get(&disk.id)?.head.attachments, host, &qemus));
    Ok(disks.iter().filter_map(notes).flatten().collect())
}

/// Whether no client is known to have had its token.
pub fn is_presumed(note: &Note) -> bool {
    note.export.starts_with('@')
}

fn notes_of(disk: &DiskRecord, all: &Attachments, host: HostId, qemus: &[(Process, String)]) -> Vec<Note> {
    let mut notes = Vec::new();
    for attachment in all.iter().filter(|it| it.host == host) {
        let is_meant = |export: &str| {
            let suffix = export.strip_prefix(&*disk.name).and_then(|rest| rest.strip_prefix('@'));
            suffix.is_some_and(|suffix| resolve(suffix, all, host, Transport::Unix) == Ok(*attachment))
        };
        let found = qemus.iter().filter(|(_, export)| is_meant(export));
        let mut users = Vec::from_iter(found.map(|(process, export)| (Some(*process), export.clone())));
        if users.is_empty() || attachment.multi_conn {
            users.push((None, format!("@{}", attachment.token)));
        }
        notes.extend(users.into_iter().map(|(process, export)| Note {
            process,
            hidden: None,
            export,
            disk: Some(disk.id),
            token: Some(attachment.token),
            home: process.and(disk.home.clone()),
            size_bytes: 0,
            reading: None,
            route: Route::default(),
            sockets: Vec::new(),
        }));
    }
    notes
}

/// Each QEMU that was given this socket, with each word of its command line that may be an export with a token.
fn qemus_at(socket: &Path) -> Vec<(Process, String)> {
    let exports_of = |process: procfs::process::Process| {
        let qemu = Process::with_pid(process.pid).filter(|it| it.is_qemu())?;
        let line = Some(process.cmdline().ok()?.join(" ")).filter(|line| line.contains(&*socket.to_string_lossy()))?;
        let words = line.split(|it: char| !it.is_alphanumeric() && !"._-@".contains(it));
        Some(Vec::from_iter(words.filter(|word| word.contains('@')).map(|word| (qemu, word.to_owned()))))
    };
    procfs::process::all_processes().into_iter().flatten().flatten().filter_map(exports_of).flatten().collect()
}
