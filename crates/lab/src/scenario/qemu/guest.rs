//! A desktop on a virtio driver, with a thread of its own.

use std::rc::Rc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

use crate::content::Image;
use crate::desktops::{Assignment, Desktop, Device, Ledger, Outcome, Script, trace};

const ANSWER_LIMIT: Duration = Duration::from_secs(60);

/// One that has a new clone of the image.
pub fn desktop(assignment: &Assignment, image: Image, requests: &[trace::Request]) -> Desktop {
    Desktop::new(assignment, Rc::new(Script::replay(requests)), Ledger::new(image), None)
}

/// Powers the desktop on at `start`, and returns when it is ready.
pub fn boot(device: &mut Device, desktop: &mut Desktop, start: Instant) -> Result<Outcome> {
    let mut outcome = Outcome::default();
    std::thread::sleep(start.saturating_duration_since(Instant::now()));
    loop {
        desktop.handle_replies(device, start.elapsed(), &mut outcome)?;
        let now = start.elapsed();
        let next = desktop.issue(device, now, &mut outcome);
        if desktop.is_ready(now) {
            outcome.desktops.push(desktop.outcome.clone());
            return Ok(outcome);
        }
        device.wait(next.map_or(ANSWER_LIMIT, |due| due.saturating_sub(start.elapsed())))?;
        ensure!(next.is_some() || device.has_answers(), "the disk gave no answer in {ANSWER_LIMIT:?}");
    }
}
