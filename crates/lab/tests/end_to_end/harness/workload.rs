//! A client that writes and reads in the background, and checks every answer.

use super::{assert_same, nbd::Client, wait_until};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread::JoinHandle;
use std::time::Duration;

/// The same for the same seed, and with no two blocks alike.
pub fn random_bytes(seed: u64, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof().fill(&mut bytes);
    bytes
}

#[derive(Default)]
struct Progress {
    rounds: AtomicU64,
    stop: AtomicBool,
}

pub struct Workload {
    progress: Arc<Progress>,
    thread: Option<JoinHandle<Vec<u8>>>,
}

impl Workload {
    /// `content` is what the disk holds now.
    pub fn start(client: Client, content: Vec<u8>, seed: u64) -> Workload {
        Workload::with_pauses(client, content, seed, Duration::ZERO)
    }

    /// Rests after each write and read, to leave a slow machine time for other things.
    pub fn with_pauses(mut client: Client, mut content: Vec<u8>, seed: u64, pause: Duration) -> Workload {
        let progress = Arc::new(Progress::default());
        let shared = progress.clone();
        let thread = std::thread::spawn(move || {
            while !shared.stop.load(Relaxed) {
                round(&mut client, &mut content, seed << 32 | shared.rounds.load(Relaxed));
                shared.rounds.fetch_add(1, Relaxed);
                std::thread::sleep(pause);
            }
            content
        });
        Workload { progress, thread: Some(thread) }
    }

    /// Returns once 200 more writes and reads have been answered rightly.
    #[track_caller]
    pub fn goes_on(&self) {
        self.goes_on_for(200);
    }

    #[track_caller]
    pub fn goes_on_for(&self, rounds: u64) {
        let goal = self.progress.rounds.load(Relaxed) + rounds;
        wait_until("the workload goes on", || {
            assert!(!self.thread.as_ref().unwrap().is_finished(), "the workload failed");
            self.progress.rounds.load(Relaxed) >= goal
        });
    }

    /// Gives what the disk must now hold.
    pub fn stop(mut self) -> Vec<u8> {
        self.progress.stop.store(true, Relaxed);
        self.thread.take().unwrap().join().expect("the workload failed")
    }
}

impl Drop for Workload {
    fn drop(&mut self) {
        self.progress.stop.store(true, Relaxed);
    }
}

/// One write and one read, each of up to 32 KiB at any sector.
fn round(client: &mut Client, content: &mut [u8], seed: u64) {
    let dice = random_bytes(!seed, 16);
    let [write, read] = [&dice[..8], &dice[8..]].map(|dice| {
        let dice = u64::from_le_bytes(dice.try_into().unwrap()) as usize;
        let start = (dice >> 6) % (content.len() / 512) * 512;
        start..content.len().min(start + (1 + dice % 64) * 512)
    });
    let data = random_bytes(seed, write.len());
    client.write(write.start, &data);
    content[write].copy_from_slice(&data);
    assert_same(&format!("a read of {read:?}"), &client.read(read.start, read.len()), &content[read]);
}
