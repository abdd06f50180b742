//! The map: a stack of sorted, immutable layers, in which the newest that has an address decides.
//!
//! A layer is a tree of pages, each checked by a digest in its parent. A leaf's parent lists the addresses that the
//! leaf has, so looking up an unwritten block reads no leaf, and a written one only the leaf that decides.

mod build;
mod cache;
mod leaf;
mod lookup;
mod page;

pub(crate) use build::LayerBuilder;
pub use cache::PageCache;
pub(crate) use lookup::{Map, Scan, Source, damaged_copies};
pub(crate) use page::Layer;
