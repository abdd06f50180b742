//! The boots that are being measured. A *boot* is the first minutes of an attachment, from its first connection on.

use blockpool_block::{DiskId, Map, Time, Token};
use blockpool_figures::{BOOT_LASTS, Boot, Cause, Meter, Reads, Stage, Usage, Waits};
use std::collections::VecDeque;
use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;

/// Of attaches whose clients have yet to come, and of boots that have yet to be stored. The oldest make way.
const MOST_WAITING: usize = 4096;

#[derive(Default)]
pub struct Boots {
    /// From the first try to the answer to the last.
    attaches: VecDeque<(Token, Range<Time>)>,
    running: Map<DiskId, Running>,
    /// Their figures are final.
    ended: VecDeque<Numbered>,
    count: u64,
}

struct Numbered {
    number: u64,
    began: Time,
    boot: Boot,
    has_changed: bool,
}

struct Running {
    token: Token,
    meter: Weak<Meter>,
    /// The meter's, when it began.
    reading: Usage,
    measured: Numbered,
    /// What it is once its guest's connections have ended.
    final_stage: Stage,
}

impl Running {
    /// Once the guest has gone, its figures stand still, whoever reads the disk then.
    fn measure(&mut self) {
        let Numbered { boot, has_changed, .. } = &mut self.measured;
        let Some(meter) = self.meter.upgrade().filter(|_| boot.stage == Stage::UnderWay) else { return };
        let usage = meter.since(&self.reading);
        let stage = if meter.has_writer() { boot.stage } else { self.final_stage };
        let (requests, sources) = (usage.traffic.requests(), usage.sources());
        *has_changed |= (stage, requests, &usage.waits) != (boot.stage, boot.requests, &boot.waits);
        (boot.stage, boot.requests, boot.sources, boot.waits) = (stage, requests, sources, usage.waits);
    }

    fn end(mut self) -> Numbered {
        self.measure();
        self.measured.has_changed |= std::mem::replace(&mut self.measured.boot.stage, Stage::Over) != Stage::Over;
        self.measured
    }
}

impl Boots {
    pub fn note_attach(&mut self, token: Token, took: Range<Time>) {
        match self.attaches.iter_mut().rfind(|(of, _)| *of == token) {
            Some((_, earlier)) => earlier.end = took.end,
            None => push_bounded(&mut self.attaches, (token, took)),
        }
    }

    /// Call it before the connection gets its tap.
    pub fn connect(&mut self, now: Time, token: Token, disk: DiskId, name: &str, meter: &Arc<Meter>) {
        if let Some(running) = self.running.get_mut(&disk).filter(|running| running.token == token) {
            running.measured.boot.stage = Stage::UnderWay;
            return;
        }
        self.running.remove(&disk).into_iter().for_each(|former| push_bounded(&mut self.ended, former.end()));
        let place = self.attaches.iter().rposition(|(of, _)| *of == token);
        let Some((_, attach)) = place.and_then(|place| self.attaches.remove(place)) else { return };
        let (name, waits, sources) = (name.into(), Waits::default(), Reads::default());
        let boot = Boot { disk, name, began: 0, stage: Stage::UnderWay, waits, requests: 0, sources };
        let measured = Numbered { number: self.count, began: now, boot, has_changed: true };
        let (reading, final_stage) = (meter.read(), Stage::Over);
        self.running.insert(disk, Running { token, meter: Arc::downgrade(meter), reading, measured, final_stage });
        self.count += 1;
        meter.add_wait(Cause::Opening, attach.end.since(attach.start));
    }

    /// From now on it is the daemon that ends connections.
    pub fn note_leaving(&mut self) {
        for running in self.running.values_mut() {
            running.measure();
            running.final_stage = Stage::CutShort;
        }
    }

    /// Call it often.
    pub fn review(&mut self, now: Time) {
        for (_, running) in self.running.extract_if(|_, running| now >= running.measured.began + BOOT_LASTS) {
            push_bounded(&mut self.ended, running.end());
        }
        let is_left = |it: &&mut Running| {
            it.measured.boot.stage == Stage::UnderWay && it.meter.upgrade().is_some_and(|meter| !meter.has_writer())
        };
        self.running.values_mut().filter(is_left).for_each(Running::measure);
    }

    /// Each with its number and its age.
    pub fn take_changed(&mut self, now: Time) -> Vec<(u64, Duration, Boot)> {
        self.running.values_mut().for_each(Running::measure);
        let mut ended = std::mem::take(&mut self.ended);
        let all = ended.iter_mut().chain(self.running.values_mut().map(|running| &mut running.measured));
        let take = |it: &mut Numbered| {
            std::mem::take(&mut it.has_changed).then(|| (it.number, now.since(it.began), it.boot.clone()))
        };
        all.filter_map(take).collect()
    }
}

fn push_bounded<T>(queue: &mut VecDeque<T>, item: T) {
    if queue.len() == MOST_WAITING {
        queue.pop_front();
    }
    queue.push_back(item);
}
