//! Copies of the notes of clients over TCP or behind a relay, on this machine's own disk, since those clients may outlive its reboot.

use super::notebook::{Note, Route, unless_missing};
use blockpool_block::Map;
use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use tokio::sync::oneshot;

/// A thread of its own writes them, so that only those who ask to wait for a flush, or for a disk that hangs.
pub struct LastingNotes(mpsc::Sender<Change>);

/// A note's number, its new content, and whom to tell once that is durable.
type Change = (u64, Option<Note>, oneshot::Sender<()>);

impl LastingNotes {
    /// Also gives the copies that earlier daemons have left, with their numbers.
    pub fn open(socket: &Path) -> io::Result<(LastingNotes, Vec<(u64, Note)>)> {
        let folder = folder_for(socket);
        let notes = read(&folder).unwrap_or_else(|error| {
            tracing::warn!(%error, folder = %folder.display(), "can't read which clients this host had over TCP");
            Vec::new()
        });
        let (sender, changes) = mpsc::channel::<Change>();
        let work = move || {
            while let Ok(first) = changes.recv() {
                let mut newest = Map::<u64, (Option<Note>, Vec<_>)>::default();
                for (number, note, waiter) in [first].into_iter().chain(changes.try_iter()) {
                    let (newest, waiters) = newest.entry(number).or_default();
                    *newest = note;
                    waiters.push(waiter);
                }
                for (number, (note, waiters)) in newest {
                    match change(&folder, number, note) {
                        Ok(()) => waiters.into_iter().for_each(|waiter| _ = waiter.send(())),
                        Err(error) => {
                            tracing::warn!(%error, folder = %folder.display(), "can't note a client for the next boot")
                        }
                    }
                }
            }
        };
        std::thread::Builder::new().name("lasting-notes".into()).spawn(work)?;
        Ok((LastingNotes(sender), notes))
    }

    /// The receiver gets an error unless the copy is durable. None if this note needs no copy.
    pub fn put(&self, number: u64, note: &Note) -> Option<oneshot::Receiver<()>> {
        // A reader over TCP counts after the reboot as it did before it.
        let route = if note.reading.is_some() && note.route == Route::Tcp { Route::Tcp } else { Route::Lost };
        note.outlives_boot().then(|| self.send(number, Some(Note { route, ..note.clone() })))
    }

    pub fn remove(&self, number: u64, note: &Note) {
        if note.process.is_none() {
            self.send(number, None);
        }
    }

    fn send(&self, number: u64, note: Option<Note>) -> oneshot::Receiver<()> {
        let (done, is_done) = oneshot::channel();
        _ = self.0.send((number, note, done));
        is_done
    }
}

fn folder_for(socket: &Path) -> PathBuf {
    blockpool_config::lasting_path(&socket.with_added_extension("tcp-users"))
}

fn read(folder: &Path) -> io::Result<Vec<(u64, Note)>> {
    let mut notes = Vec::new();
    for entry in unless_missing(fs::read_dir(folder))?.into_iter().flatten() {
        let entry = entry?;
        let number = entry.file_name().to_str().and_then(|name| name.parse().ok());
        notes.extend(number.zip(serde_json::from_slice(&fs::read(entry.path())?).ok()));
    }
    Ok(notes)
}

fn change(folder: &Path, number: u64, note: Option<Note>) -> io::Result<()> {
    let (path, partial) = (folder.join(number.to_string()), folder.join("partial"));
    let Some(note) = note else {
        return unless_missing(fs::remove_file(path))?.map_or(Ok(()), |()| File::open(folder)?.sync_all());
    };
    let content = serde_json::to_vec(&note)?;
    if !fs::read(&path).is_ok_and(|noted| noted == content) {
        DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
        fs::write(&partial, content)?;
        // A copy that replaces a durable one must not be torn by a power cut.
        if path.exists() {
            File::open(&partial)?.sync_all()?;
        }
        // Before the flush, which a daemon that ends doesn't wait for.
        fs::rename(partial, &path)?;
    }
    [&path, folder, &folder.join("..")].into_iter().try_for_each(|it| File::open(it)?.sync_all())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_packaged_sockets_copies_are_not_in_run() {
        assert_eq!(
            folder_for(Path::new("/run/blockpool/nbd.sock")),
            Path::new("/var/lib/blockpool/nbd.sock.tcp-users")
        );
    }
}
