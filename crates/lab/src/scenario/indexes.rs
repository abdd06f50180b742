//! The indexes of a run's images, made from their generated content and not by reading the array.

use std::collections::BTreeSet;

use blockpool::commands::Indexing;
use blockpool_pool::index::{self, PAGE_BYTES};
use serde::{Deserialize, Serialize};

use super::{Setup, start};
use crate::content::{IMAGE_BYTES, Image, REGION_BYTES};

/// How much of each image its index describes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Coverage {
    /// The pages that a boot may touch. For any other, a host reads its piece and finds it missing
    #[default]
    Boot,
    /// All, which means hashing 40 GiB for each image
    Whole,
    /// The images have no index
    None,
}

pub fn indexing(setup: &Setup, image: Image) -> Indexing {
    let pages: Vec<u64> = match setup.index {
        Coverage::None => return Indexing::Skip,
        Coverage::Whole => (0..IMAGE_BYTES / PAGE_BYTES).collect(),
        Coverage::Boot => {
            let starts = start::boot_regions(setup).into_iter().map(|region| image.place(region * REGION_BYTES));
            let pages = starts.flat_map(|start| start / PAGE_BYTES..(start + REGION_BYTES).div_ceil(PAGE_BYTES));
            pages.collect::<BTreeSet<_>>().into_iter().collect()
        }
    };
    let hash = |pages: &[u64]| -> Vec<_> {
        let mut bytes = vec![0; PAGE_BYTES as usize];
        let piece = |page: &u64| {
            image.fill(page * PAGE_BYTES, &mut bytes);
            (*page, index::piece_of(&bytes))
        };
        pages.iter().map(piece).collect()
    };
    let share = pages.len().div_ceil(std::thread::available_parallelism().map_or(1, usize::from)).max(1);
    Indexing::Given(std::thread::scope(|scope| {
        let threads: Vec<_> = pages.chunks(share).map(|pages| scope.spawn(|| hash(pages))).collect();
        threads.into_iter().flat_map(|thread| thread.join().expect("hashing doesn't panic")).collect()
    }))
}
