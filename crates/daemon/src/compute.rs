//! The threads that compress batches. They are few and last, since each keeps a compressor's tables.

use std::io;
use std::num::NonZero;
use std::sync::{Arc, Mutex, mpsc};

/// Together they compress more than an array takes from one host. The other cores are the guests'.
const MOST_THREADS: usize = 4;
const CORES_PER_THREAD: usize = 4;

type Job = Box<dyn FnOnce() + Send>;

/// Each job holds blocks that a log or a job of upkeep has counted, so the queue needs no bound of its own.
pub struct Compute(mpsc::Sender<Job>);

impl Compute {
    pub fn start() -> io::Result<Compute> {
        let (sender, jobs) = mpsc::channel::<Job>();
        let jobs = Arc::new(Mutex::new(jobs));
        let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
        for _ in 0..cores.div_ceil(CORES_PER_THREAD).min(MOST_THREADS) {
            let jobs = jobs.clone();
            let next = move || jobs.lock().expect("nothing panics under this lock").recv().ok();
            let work = || std::iter::from_fn(next).for_each(|job| job());
            std::thread::Builder::new().name("compute".into()).spawn(work)?;
        }
        Ok(Compute(sender))
    }

    pub fn run(&self, job: impl FnOnce() + Send + 'static) {
        self.0.send(Box::new(job)).expect("the threads last as long as this sender");
    }
}
