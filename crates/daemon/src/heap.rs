//! glibc's heap, arranged for blocks.
//!
//! Blocks share it with the tables, and have no arena of their own, so that what one gives up the other can use. It
//! has huge pages, because with small ones each new block is a page fault and most uses of one miss the TLB.

use blockpool_block::Time;
use std::ops::{Range, RangeInclusive};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Duration;

const HUGE_PAGE_BYTES: usize = 2 << 20;
/// So much lies touched ahead of the heap's use: this part of the heap, within these bounds. The most is 40 ms of the
/// fastest writes.
const AHEAD_SHARE: usize = 64;
const AHEAD_BYTES: RangeInclusive<usize> = 8 * HUGE_PAGE_BYTES..=64 * HUGE_PAGE_BYTES;
/// In a virtual machine one thread clears under 1 GB a second. So each so many pages that wait get a thread.
const PAGES_PER_THREAD: usize = 8;
const CHECK_INTERVAL: Duration = Duration::from_millis(2);

/// While the cache first fills, a thread takes the faults just ahead of the heap's use. The first touch of a huge page
/// would stop every desktop's I/O, for milliseconds if this is itself a virtual machine.
pub struct Heap {
    untouched: Range<usize>,
    ahead_bytes: usize,
    toucher: Sender<usize>,
    next_check: Time,
}

impl Heap {
    /// Call on the main thread, before any other starts.
    pub fn prepare(memory_bytes: usize) -> std::io::Result<Heap> {
        let (toucher, pages) = channel();
        let untouched = reserve(memory_bytes);
        std::thread::Builder::new().name("heap".into()).spawn(move || touch_all(pages))?;
        let ahead_bytes = (memory_bytes / AHEAD_SHARE).clamp(*AHEAD_BYTES.start(), *AHEAD_BYTES.end());
        Ok(Heap { untouched, ahead_bytes, toucher, next_check: Time::default() })
    }

    pub fn keep_ahead(&mut self, now: Time) {
        if self.untouched.is_empty() || now < self.next_check {
            return;
        }
        self.next_check = now + CHECK_INTERVAL;
        // So large an allocation comes from the end of what is in use.
        let probe = std::hint::black_box(Vec::<u8>::with_capacity(HUGE_PAGE_BYTES));
        let end_of_use = probe.as_ptr().addr();
        self.untouched.start = self.untouched.start.max(end_of_use.next_multiple_of(HUGE_PAGE_BYTES));
        while self.untouched.start < self.untouched.end.min(end_of_use + self.ahead_bytes) {
            let _ = self.toucher.send(self.untouched.start);
            self.untouched.start += HUGE_PAGE_BYTES;
        }
    }
}

fn touch_all(pages: Receiver<usize>) {
    while let Ok(first) = pages.recv() {
        let waiting = Vec::from_iter([first].into_iter().chain(pages.try_iter()));
        let next = AtomicUsize::new(0);
        let work = || std::iter::from_fn(|| waiting.get(next.fetch_add(1, Relaxed)).copied()).for_each(touch);
        std::thread::scope(|scope| {
            let start = |_| std::thread::Builder::new().name("heap".into()).spawn_scoped(scope, work).ok();
            let others = Vec::from_iter((1..waiting.len().div_ceil(PAGES_PER_THREAD)).filter_map(start));
            work();
            others.into_iter().for_each(|thread| thread.join().expect("touching doesn't panic"));
        });
    }
}

fn touch(page: usize) {
    // SAFETY: this changes no content, and on a kernel that lacks it does nothing.
    unsafe { libc::madvise(page as *mut libc::c_void, HUGE_PAGE_BYTES, libc::MADV_POPULATE_WRITE) };
}

/// Gives the addresses that the heap will grow through. They take no memory until they are touched.
#[cfg(target_env = "gnu")]
fn reserve(bytes: usize) -> Range<usize> {
    const DEFAULT_MMAP_MAX: libc::c_int = 65_536;
    // SAFETY: the advice covers only memory that this function has allocated, and changes no content.
    unsafe {
        // Without a limit each thread that does file I/O keeps an arena of freed buffers. With too low a limit the
        // background thread's allocations land between the blocks, and leave gaps that no block fits.
        libc::mallopt(libc::M_ARENA_MAX, 5);
        // One allocation grows the heap by the whole amount, and the heap then keeps it, with its advice.
        libc::mallopt(libc::M_TRIM_THRESHOLD, -1);
        libc::mallopt(libc::M_MMAP_MAX, 0);
        let start = std::hint::black_box(libc::malloc(bytes + HUGE_PAGE_BYTES));
        libc::mallopt(libc::M_MMAP_MAX, DEFAULT_MMAP_MAX);
        libc::mallopt(libc::M_MMAP_THRESHOLD, 1 << 20);
        let aligned = start.map_addr(|address| address.next_multiple_of(HUGE_PAGE_BYTES));
        let length = if start.is_null() { 0 } else { bytes - bytes % HUGE_PAGE_BYTES };
        if libc::madvise(aligned, length, libc::MADV_HUGEPAGE) != 0 {
            tracing::info!(error = %std::io::Error::last_os_error(), "the heap can't have huge pages");
        }
        libc::free(start);
        aligned.addr()..aligned.addr() + length
    }
}

#[cfg(not(target_env = "gnu"))]
fn reserve(_bytes: usize) -> Range<usize> {
    0..0
}
