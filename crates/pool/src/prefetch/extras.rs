//! Extras: blocks that a home sends before they are asked for. They spare a host that has no boot order yet a round
//! trip for each read.
//!
//! No read ever relies on them, so they are asked for once and may be left out.

use super::credit::Credit;
use crate::image::{AwaitedExtras, Client, Images, Origin, user_of};
use crate::io::Io;
use crate::message::{AskExtras, Extras, Message};
use crate::page::{Mask, PageId, windows};
use blockpool_block::{Image, Incarnation};

/// Notes a read that is the first of some of its blocks on this host, of a page with its home elsewhere. Returns the
/// request for extras, if they are worth asking for.
pub fn note_read(
    images: &mut Images,
    credit: &mut Credit,
    image: &Image,
    page: PageId,
    read: Mask,
    is_clustered: bool,
) -> Option<AskExtras> {
    let pages = images.pages();
    let usage = pages.maps_mut().usage_mut(page, Origin::Borrowed);
    let (used, guessed) = (usage.used, usage.guessed);
    usage.used |= read;
    let (asked, known) = (pages.get(page).map_or(0, |open| open.asked()), pages.maps().known(page));
    let unseen = page.extent(image) & !known & !read & !asked;
    credit.earn(read & !used, !asked);
    let is_news = read & !windows(used) & (guessed | !known) != 0;
    // A single block says little about its neighbours.
    let is_worthwhile = is_news && read.count_ones() > 1 && credit.covers(unseen);
    is_worthwhile.then(|| AskExtras { image: image.clone(), page: page.number, read, used, unseen, is_clustered })
}

pub fn ask(io: &mut Io, images: &mut Images, home: Incarnation, reader: u64, ask: AskExtras) {
    let open = images.pages().open(&ask.image, PageId { image: ask.image.id, number: ask.page });
    if open.extras.is_none() {
        open.extras = Some(AwaitedExtras { home, reader, ticks: 0 });
        io.send(home, Message::AskExtras(ask));
    }
}

pub fn serve(io: &mut Io, images: &mut Images, to: Incarnation, page: PageId, ask: &AskExtras) {
    let pages = images.pages();
    // Read-ahead that has lain unused since an earlier desktop came by was a wrong guess.
    let loading = pages.get(page).map_or(0, |open| open.loading());
    let used = windows(pages.maps().usage(page).used);
    let mut waiter = pages.gather(page, ask.unseen & (used | loading), Client::Extras(to), user_of(to, io.now()));
    waiter.give_up(!loading);
    pages.serve(io, &ask.image, page, waiter);
}

/// Returns the reader who pays for them, if they were awaited.
pub fn accept(io: &mut Io, images: &mut Images, from: Incarnation, extras: &Extras) -> Option<u64> {
    let (pages, page) = (images.pages(), extras.page);
    let awaited = pages.get_mut(page)?.extras.take_if(|awaited| awaited.home == from)?;
    pages.maps_mut().usage_mut(page, Origin::Borrowed).guessed |= extras.guessed;
    pages.accept(io, page, extras.mask, &extras.blocks, 0);
    pages.settle(io, page);
    Some(awaited.reader)
}
