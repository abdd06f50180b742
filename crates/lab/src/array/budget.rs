//! How long requests take. Ops start one after another at the set rate, first come first served, and each ends the
//! latency after it started. Idle time is not saved up.

use super::Options;
use super::faults::Aspect;
use blockpool_nbd::Command;
use std::sync::{Mutex, mpsc};
use std::time::{Duration, Instant};
use tokio::sync::oneshot;

const OP_BYTES: u32 = 64 << 10;
/// At high rates alarms ring in batches, or waking for each would take most of a core.
const SHORTEST_SLEEP: Duration = Duration::from_micros(250);

/// What a request asks of the array.
#[derive(Clone, Copy, Debug)]
pub struct Work {
    pub command: Command,
    pub length: u32,
}

impl Work {
    /// Opening or fencing a session; on a mount, whatever is not about a file's content.
    pub const OTHER: Work = Work { command: Command::Unknown(u16::MAX), length: 0 };

    pub fn changes_content(self) -> bool {
        matches!(self.command, Command::Write | Command::Trim | Command::WriteZeroes)
    }

    pub(super) fn aspect(self) -> Aspect {
        let is_about_content = self.changes_content() || matches!(self.command, Command::Read | Command::Flush);
        if is_about_content { Aspect::Content } else { Aspect::Names }
    }

    pub fn bytes(self) -> u32 {
        if matches!(self.command, Command::Read | Command::Write) { self.length } else { 0 }
    }

    pub fn ops(self) -> u32 {
        self.bytes().div_ceil(OP_BYTES).max(1)
    }
}

struct Schedule {
    op_seconds: f64,
    byte_seconds: f64,
    write_cost: f64,
    latency: Duration,
    free_at: Instant,
    given: Duration,
}

impl Schedule {
    fn new(options: &Options, now: Instant) -> Schedule {
        Schedule {
            op_seconds: 1.0 / options.iops,
            byte_seconds: options.bandwidth.map_or(0.0, |bytes| 1.0 / bytes.0 as f64),
            write_cost: options.write_cost,
            latency: options.latency,
            free_at: now,
            given: Duration::ZERO,
        }
    }

    /// When the work ends, which is never before earlier work does.
    fn admit(&mut self, now: Instant, work: Work) -> Instant {
        let cost = if work.command == Command::Write { self.write_cost } else { 1.0 };
        let seconds = (f64::from(work.ops()) * cost * self.op_seconds).max(f64::from(work.bytes()) * self.byte_seconds);
        let service = Duration::from_secs_f64(seconds);
        self.free_at = self.free_at.max(now) + service;
        self.given += service;
        self.free_at + self.latency - Duration::from_secs_f64(self.op_seconds)
    }
}

pub struct Budget {
    schedule: Mutex<Schedule>,
    alarms: mpsc::Sender<(Instant, oneshot::Sender<()>)>,
}

impl Budget {
    /// Alarms come in the order in which they ring, and get a thread because tokio's timers are a millisecond coarse.
    pub fn new(options: &Options) -> Budget {
        let (alarms, queue) = mpsc::channel::<(Instant, oneshot::Sender<()>)>();
        std::thread::spawn(move || {
            for (at, ring) in queue {
                if let Some(wait) = at.checked_duration_since(Instant::now()) {
                    std::thread::sleep(wait.max(SHORTEST_SLEEP));
                }
                _ = ring.send(());
            }
        });
        Budget { schedule: Mutex::new(Schedule::new(options, Instant::now())), alarms }
    }

    /// Takes a place in the queue at once. The future is ready when the work has taken its time.
    pub fn spend(&self, work: Work) -> impl Future<Output = ()> + use<> {
        let (ring, rung) = oneshot::channel();
        let mut schedule = self.schedule.lock().expect("not poisoned");
        _ = self.alarms.send((schedule.admit(Instant::now(), work), ring));
        async { _ = rung.await }
    }

    /// How long the array has been busy, and how long a new request would queue.
    pub fn busy_and_queue(&self) -> (Duration, Duration) {
        let schedule = self.schedule.lock().expect("not poisoned");
        let queue = schedule.free_at.saturating_duration_since(Instant::now());
        (schedule.given.saturating_sub(queue), queue)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use clap::Parser;

    /// Admits requests given as (arrival in ms, command, KiB), and gives their ends in ms.
    fn ends(flags: &str, requests: &[(u64, Command, u32)]) -> Vec<u128> {
        let options =
            Options::parse_from(format!("array --dir . --iops 1000 --latency 5ms {flags}").split_whitespace());
        let start = Instant::now();
        let mut schedule = Schedule::new(&options, start);
        let mut end = |ms, command, kib: u32| {
            schedule.admit(start + Duration::from_millis(ms), Work { command, length: kib << 10 }) - start
        };
        requests.iter().map(|&(ms, command, kib)| (end(ms, command, kib).as_micros() + 500) / 1000).collect()
    }

    #[test]
    fn each_started_64_kib_is_one_op_and_idle_time_is_not_saved() {
        use Command::{Flush, Read, Trim, Write};
        let requests = [(0, Read, 4), (0, Write, 64), (0, Read, 65), (0, Trim, 9999), (100, Flush, 0), (100, Read, 1)];
        assert_eq!(ends("", &requests), [5, 6, 8, 9, 105, 106]);
        assert_eq!(ends("--write-cost 3", &requests), [5, 8, 10, 11, 105, 106]);
        assert_eq!(ends("--bandwidth 4000KiB", &requests[..3]), [5, 21, 37]);
    }
}
