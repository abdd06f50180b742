//! An array that takes memory only as it is used, and that other threads read while it grows.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

const CHUNK_ITEMS: usize = 512;

pub struct LazyArray<T> {
    chunks: Box<[OnceLock<Box<[T]>>]>,
    len: usize,
    bytes: AtomicUsize,
}

impl<T: Default> LazyArray<T> {
    pub fn new(len: usize) -> LazyArray<T> {
        LazyArray { chunks: (0..len.div_ceil(CHUNK_ITEMS)).map(|_| OnceLock::new()).collect(), len, bytes: 0.into() }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn bytes(&self) -> usize {
        self.bytes.load(Relaxed)
    }

    /// None stands for an item that has never been changed.
    pub fn get(&self, index: usize) -> Option<&T> {
        self.chunks.get(index / CHUNK_ITEMS)?.get()?.get(index % CHUNK_ITEMS)
    }

    /// None beyond the end.
    pub fn get_or_make(&self, index: usize) -> Option<&T> {
        let chunk = self.chunks.get(index / CHUNK_ITEMS)?.get_or_init(|| {
            let items = CHUNK_ITEMS.min(self.len - index / CHUNK_ITEMS * CHUNK_ITEMS);
            self.bytes.fetch_add(items * size_of::<T>(), Relaxed);
            (0..items).map(|_| T::default()).collect()
        });
        chunk.get(index % CHUNK_ITEMS)
    }
}
