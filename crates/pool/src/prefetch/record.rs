//! Reports a new reader's reads to the image's keeper, until that says that it has no use for them.

use crate::boot_trace::Step;

/// The most that is reported in one tick. A reader that is faster than this is no booting desktop.
const MOST_UNSENT_STEPS: usize = 8192;

#[derive(Default)]
pub struct Recorder {
    is_stopped: bool,
    sent: u32,
    unsent: Vec<Step>,
}

impl Recorder {
    pub fn note(&mut self, read: Step) {
        if !self.is_stopped && self.unsent.len() < MOST_UNSENT_STEPS {
            self.unsent.push(read);
        }
    }

    pub fn has_report(&self) -> bool {
        !self.unsent.is_empty()
    }

    /// How many steps came before these, and the steps.
    pub fn take_report(&mut self) -> (u32, Vec<Step>) {
        let earlier = self.sent;
        self.sent = self.sent.saturating_add(self.unsent.len() as u32);
        (earlier, std::mem::take(&mut self.unsent))
    }

    pub fn stop(&mut self) {
        *self = Recorder { is_stopped: true, ..Recorder::default() };
    }
}
