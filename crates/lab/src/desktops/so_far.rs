//! A generator saves its figures as it goes, for a run that never ends or is watched.

use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::Result;
use serde::{Deserialize, Serialize};

use super::{DesktopOutcome, Outcome};
use crate::json_file;

const EXTENSION: &str = "so-far";
const INTERVAL: Duration = Duration::from_secs(5);

#[derive(Default, Serialize, Deserialize)]
pub struct SoFar {
    /// Its desktops are those that are ready.
    pub outcome: Outcome,
    /// Those that have powered on and are not ready, as if they were now.
    pub booting: Vec<DesktopOutcome>,
}

impl SoFar {
    /// Of all generators whose outcomes go to this folder.
    pub fn load_all(folder: &Path) -> Result<SoFar> {
        let mut all = SoFar::default();
        for path in files(folder)? {
            let SoFar { outcome, booting } = json_file::read(&path)?;
            all.outcome.merge(outcome);
            all.booting.extend(booting);
        }
        Ok(all)
    }

    pub fn remove_all(folder: &Path) -> Result<()> {
        Ok(files(folder)?.into_iter().try_for_each(std::fs::remove_file)?)
    }
}

fn files(folder: &Path) -> Result<Vec<PathBuf>> {
    let mut paths = std::fs::read_dir(folder)?.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
    paths.retain(|path| path.extension().is_some_and(|extension| extension == EXTENSION));
    Ok(paths)
}

/// Writes on another thread, so that no desktop waits for the disk.
pub(super) struct Saver {
    queue: mpsc::Sender<SoFar>,
    thread: JoinHandle<Result<()>>,
    next: Instant,
}

impl Saver {
    pub fn beside(outcome: &Path) -> Saver {
        let ((queue, queued), path) = (mpsc::channel::<SoFar>(), outcome.with_extension(EXTENSION));
        let thread = std::thread::spawn(move || queued.iter().try_for_each(|it| json_file::replace(&path, &it)));
        Saver { queue, thread, next: Instant::now() }
    }

    pub fn is_due(&self) -> bool {
        Instant::now() >= self.next
    }

    pub fn save(&mut self, so_far: SoFar) {
        self.next = Instant::now() + INTERVAL;
        _ = self.queue.send(so_far);
    }

    pub fn finish(self) -> Result<()> {
        drop(self.queue);
        self.thread.join().expect("saving doesn't panic")
    }
}
