//! glibc's heap, arranged for blocks.
//!
//! Blocks share it with the tables, and have no arena of their own, so that what one gives up the other can use.

/// Call on the main thread, before any other starts.
#[cfg(target_env = "gnu")]
pub fn prepare(memory_bytes: usize) {
    // SAFETY: only sets a limit. Without it each thread that does file I/O keeps an arena of freed buffers.
    unsafe { libc::mallopt(libc::M_ARENA_MAX, 2) };
    use_huge_pages(memory_bytes);
}

#[cfg(not(target_env = "gnu"))]
pub fn prepare(_memory_bytes: usize) {}

/// With small pages each new block is a page fault, and most uses of one miss the TLB. Pages are still only taken as
/// they are used.
#[cfg(target_env = "gnu")]
fn use_huge_pages(bytes: usize) {
    const HUGE_PAGE_BYTES: usize = 2 << 20;
    const DEFAULT_MMAP_MAX: libc::c_int = 65_536;
    // SAFETY: the advice covers only memory that this function has allocated, and changes no content.
    unsafe {
        // One allocation grows the heap by the whole amount, and the heap then keeps it, with its advice.
        libc::mallopt(libc::M_TRIM_THRESHOLD, -1);
        libc::mallopt(libc::M_MMAP_MAX, 0);
        let start = std::hint::black_box(libc::malloc(bytes + HUGE_PAGE_BYTES));
        libc::mallopt(libc::M_MMAP_MAX, DEFAULT_MMAP_MAX);
        let aligned = start.map_addr(|address| address.next_multiple_of(HUGE_PAGE_BYTES));
        if start.is_null() || libc::madvise(aligned, bytes - bytes % HUGE_PAGE_BYTES, libc::MADV_HUGEPAGE) != 0 {
            tracing::info!(error = %std::io::Error::last_os_error(), "the heap can't have huge pages");
        }
        libc::free(start);
    }
}
