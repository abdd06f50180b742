//! The order of one round over the images: every index, and then all content.

use crate::index::Layout;
use blockpool_block::{Image, ImageId};
use std::collections::VecDeque;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Task {
    /// The page's unread blocks are to make way for others.
    Release {
        page: u64,
    },
    Piece {
        page: u64,
    },
    Blocks {
        page: u64,
    },
}

/// Goes through the pages of some images. They take turns, so that all get a share of a pool that is too small.
struct Pass(VecDeque<(Image, u64)>);

impl Pass {
    fn over(images: &[Image]) -> Pass {
        Pass(images.iter().map(|image| (image.clone(), 0)).collect())
    }

    fn next(&mut self, task: fn(u64) -> Task) -> Option<(Image, Task)> {
        let (image, page) = self.0.pop_front()?;
        if page + 1 < Layout::of(&image.volume).pages() {
            self.0.push_back((image.clone(), page + 1));
        }
        Some((image, task(page)))
    }
}

pub struct Round {
    /// Comes before all else.
    repeated: Option<(Image, Task)>,
    to_release: Pass,
    pieces: Pass,
    content: Pass,
}

impl Round {
    pub fn new(images: &[Image], to_release: &[Image]) -> Round {
        let [to_release, pieces, content] = [to_release, images, images].map(Pass::over);
        Round { repeated: None, to_release, pieces, content }
    }

    pub fn next(&mut self) -> Option<(Image, Task)> {
        (self.repeated.take())
            .or_else(|| self.to_release.next(|page| Task::Release { page }))
            .or_else(|| self.pieces.next(|page| Task::Piece { page }))
            .or_else(|| self.content.next(|page| Task::Blocks { page }))
    }

    pub fn repeat(&mut self, image: Image, task: Task) {
        self.repeated = Some((image, task));
    }

    /// The images that have not been released to their ends.
    pub fn unreleased(&self) -> impl Iterator<Item = &Image> {
        self.to_release.0.iter().map(|(image, _)| image)
    }

    pub fn skip_pieces(&mut self) {
        self.pieces.0.clear();
    }

    pub fn skip_image(&mut self, id: ImageId) {
        [&mut self.pieces, &mut self.content].into_iter().for_each(|pass| pass.0.retain(|(image, _)| image.id != id));
    }
}
