//! What each VM was last given under each disk's name. libvirt tells of a save only after QEMU has ended, and with it
//! its notes.

use super::notebook::Note;
use super::process::Process;
use blockpool_cluster::links::Reader;
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

/// From the end of the VM's process. libvirt calls its hook within seconds of that.
const KEPT_FOR: Duration = Duration::from_secs(600);

#[derive(Default)]
pub struct VmReadings(Mutex<Vec<Entry>>);

struct Entry {
    reader: Reader,
    process: Process,
    seen_ended_at: Option<Instant>,
}

impl VmReadings {
    pub fn enter(&self, note: &Note) {
        let Some((reader, process)) = note.reader().filter(|it| it.vm.is_some()).zip(note.process) else { return };
        let mut entries = self.entries();
        entries.retain_mut(|it| {
            it.seen_ended_at = it.seen_ended_at.or_else(|| it.process.has_ended().then(Instant::now));
            (&it.reader.vm, &it.reader.export) != (&reader.vm, &reader.export)
                && it.seen_ended_at.is_none_or(|at| at.elapsed() < KEPT_FOR)
        });
        entries.push(Entry { reader, process, seen_ended_at: None });
    }

    pub fn of(&self, vm: &str) -> Vec<Reader> {
        self.entries().iter().map(|it| &it.reader).filter(|it| it.vm.as_deref() == Some(vm)).cloned().collect()
    }

    fn entries(&self) -> MutexGuard<'_, Vec<Entry>> {
        self.0.lock().expect("nothing panics under this lock")
    }
}
