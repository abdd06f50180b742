//! Counts what this process asks of the mount, as a client of NFS sends it. One operation on a folder takes several
//! requests, and an idle host polls. Look-ups that the client's cache can answer are left out.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// Since the process began, with those of its writers.
#[derive(Clone, Copy, Debug)]
pub struct Requests {
    pub reads: u64,
    pub writes: u64,
    pub others: u64,
    /// Of all three kinds, with each started 64 KiB as one.
    pub ops: u64,
}

static READS: AtomicU64 = AtomicU64::new(0);
static WRITES: AtomicU64 = AtomicU64::new(0);
static OTHERS: AtomicU64 = AtomicU64::new(0);
static OPS: AtomicU64 = AtomicU64::new(0);

const OP_BYTES: usize = 64 << 10;
/// To open a file, and to close it.
pub(super) const OPEN: u64 = 2;
/// To open a folder, and to read it.
pub(super) const LISTING: u64 = 2;

pub fn so_far() -> Requests {
    let [reads, writes, others, ops] = [&READS, &WRITES, &OTHERS, &OPS].map(|count| count.load(Relaxed));
    Requests { reads, writes, others, ops }
}

pub(super) fn count_read(bytes: usize) {
    READS.fetch_add(1, Relaxed);
    OPS.fetch_add(ops_of(bytes), Relaxed);
}

pub(super) fn count_write(bytes: usize) {
    WRITES.fetch_add(1, Relaxed);
    OPS.fetch_add(ops_of(bytes), Relaxed);
}

fn ops_of(bytes: usize) -> u64 {
    bytes.div_ceil(OP_BYTES).max(1) as u64
}

/// Those that carry no data.
pub(super) fn count(requests: u64) {
    OTHERS.fetch_add(requests, Relaxed);
    OPS.fetch_add(requests, Relaxed);
}
