//! Runs every fuzz target on seeded mutations, and watches what it allocates.

use blockpool_block::Random;
use blockpool_fuzz::samples;
use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

thread_local! {
    /// Bytes held by this thread now, and the most since that was reset.
    static HELD: Cell<(isize, isize)> = const { Cell::new((0, 0)) };
}

struct Watched;

#[global_allocator]
static ALLOCATOR: Watched = Watched;

fn count(bytes: isize) {
    HELD.with(|held| held.update(|(now, most)| (now + bytes, most.max(now + bytes))));
}

// SAFETY: every call is passed on to the system's allocator unchanged.
unsafe impl GlobalAlloc for Watched {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count(layout.size().cast_signed());
        // SAFETY: the caller's promises are the same.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        count(-layout.size().cast_signed());
        // SAFETY: the caller's promises are the same.
        unsafe { System.dealloc(pointer, layout) }
    }
}

fn mutate(input: &mut Vec<u8>, random: &mut Random) {
    let at = random.below(input.len() as u64) as usize;
    let end = input.len().min(at + 1 + random.below(10) as usize);
    match random.below(6) {
        0 => input[at..end].fill(0xff),
        1 => input[at..end].fill(0),
        2 => drop(input.drain(at..end)),
        3 => drop(input.splice(at..at, input[at..end].to_vec())),
        _ => input[at..end].iter_mut().take(1).for_each(|byte| *byte ^= 1 << random.below(8)),
    }
}

fn fuzz(target: fn(&[u8]), samples: &[Vec<u8>], runs: usize, limit_bytes: isize) {
    let mut random = Random::new(1);
    for sample in samples.iter().cycle().take(runs) {
        let mut input = sample.clone();
        (0..random.below(5)).for_each(|_| mutate(&mut input, &mut random));
        HELD.set((0, 0));
        let survived = std::panic::catch_unwind(|| target(&input)).is_ok();
        let most_bytes = HELD.get().1;
        assert!(survived, "this input caused a panic: {input:?}");
        assert!(most_bytes <= limit_bytes, "this input took {most_bytes} bytes: {input:?}");
    }
}

fn noise(count: u64, length: usize, bound: u64) -> Vec<Vec<u8>> {
    (0..count).map(Random::new).map(|mut random| (0..length).map(|_| random.below(bound) as u8).collect()).collect()
}

#[test]
fn nbd_server() {
    fuzz(blockpool_fuzz::nbd_server, &samples::nbd_server(), 100_000, 1 << 20);
}

#[test]
fn nbd_client() {
    fuzz(blockpool_fuzz::nbd_client, &samples::nbd_client(), 100_000, 1 << 20);
}

#[test]
fn vhost_rings() {
    fuzz(blockpool_fuzz::vhost_rings, &samples::vhost_rings(), 20_000, 1 << 20);
}

#[test]
fn vhost_messages() {
    fuzz(blockpool_fuzz::vhost_messages, &samples::vhost_messages(), 20_000, 1 << 20);
}

#[test]
fn head() {
    fuzz(blockpool_fuzz::head, &samples::head(), 100_000, 1 << 20);
}

#[test]
fn segment() {
    fuzz(blockpool_fuzz::segment, &samples::segment(), 10_000, 16 << 20);
}

#[test]
fn map_page() {
    fuzz(blockpool_fuzz::map_page, &samples::map_page(), 10_000, 16 << 20);
}

#[test]
fn boot_trace() {
    fuzz(blockpool_fuzz::boot_trace, &samples::boot_trace(), 50_000, 4 << 20);
}

#[test]
fn manifest() {
    fuzz(blockpool_fuzz::manifest, &samples::manifest(), 50_000, 1 << 20);
}

#[test]
fn index() {
    fuzz(blockpool_fuzz::index, &samples::index(), 10_000, 8 << 20);
}

/// Small numbers choose real kinds of message, and short lists.
#[test]
fn host_decoder() {
    fuzz(blockpool_fuzz::host_decoder, &[noise(5000, 200, 3), noise(5000, 200, 16)].concat(), 300_000, 4 << 20);
}

#[test]
fn host_messages() {
    let mut scripts = noise(200, 2002, 256);
    scripts.iter_mut().for_each(|script| script[2..].iter_mut().step_by(4).for_each(|to_pass| *to_pass %= 8));
    fuzz(blockpool_fuzz::host_messages, &scripts, scripts.len(), 256 << 20);
}

#[test]
#[should_panic(expected = "this input took")]
fn a_greedy_target_is_caught() {
    fuzz(|input| drop(std::hint::black_box(vec![0u8; input.len() << 20])), &[vec![0; 100]], 1, 1 << 20);
}
