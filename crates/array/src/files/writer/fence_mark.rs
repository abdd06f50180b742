//! A writer's look at its own fence mark before each write (R12).
//!
//! A host that was hibernated, or saved as a VM, may have been reported off meanwhile, and no clock of its own need show
//! the pause. So only a reading that began after the request came will do.

use crate::fencing::{Counter, Marks};
use crate::files::sessions::MarkFiles;
use futures::executor::block_on;
use std::io;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};

pub struct FenceMark {
    readings_begun: AtomicU64,
    /// Locked during a reading, so that all who come meanwhile share the next.
    last: Mutex<Reading>,
}

struct Reading {
    marks: MarkFiles,
    fenced: Result<u32, String>,
}

impl FenceMark {
    pub fn new(marks: MarkFiles) -> FenceMark {
        FenceMark { readings_begun: AtomicU64::new(0), last: Mutex::new(Reading { marks, fenced: Ok(0) }) }
    }

    /// How many sessions were marked as fenced at some moment since the call.
    pub fn read(&self) -> Result<u32, String> {
        let begun_before = self.readings_begun.load(Ordering::SeqCst);
        let mut last = self.last.lock().expect("not poisoned");
        if self.readings_begun.load(Ordering::SeqCst) == begun_before {
            self.readings_begun.fetch_add(1, Ordering::SeqCst);
            last.fenced = read_on_any_mount(&mut last.marks).map_err(|why| format!("can't read the fence mark: {why}"));
        }
        last.fenced.clone()
    }
}

fn read_on_any_mount(marks: &mut MarkFiles) -> io::Result<u32> {
    block_on(marks.get(Counter::Fenced)).or_else(|error| {
        *marks = marks.on_new_mount().ok_or(error)?;
        block_on(marks.get(Counter::Fenced))
    })
}
