//! Lets front ends answer reads without this thread (S17), and learns from the reads that they have answered.
//!
//! Only a read that may be answered at once publishes, and only what the disk has at that moment. So nothing that is
//! loaded is ever published late. The owner withdraws blocks as it commits, and all else ends its publication.

use super::stored::Gathering;
use super::{boots, read_ahead};
use crate::interface::client::ConnectionId;
use crate::interface::output::Output;
use crate::state::disk::Disk;
use crate::state::log::Log;
use crate::state::owner::Owner;
use blockpool_block::{BlockAddr, BlockRange};
use blockpool_hits::{HitReader, Publication, Subscription};
use blockpool_store::{Content, Extent, View};

/// Where the clock may stop, a lease proves nothing, so each read must ask the peers (R9).
pub(crate) fn subscribe(disk: &Disk, id: ConnectionId, reader: HitReader) -> bool {
    let mut state = disk.state();
    let connection = state.connections.get_mut(&id).filter(|_| !disk.config.clock_may_stop);
    connection.map(|connection| connection.subscription = Some(reader.into())).is_some()
}

/// The connection may be served now. Its read has `found` these blocks in memory, and has `needed` the others.
pub(crate) fn publish(disk: &Disk, owner: &mut Owner, subscriber: &Subscription, found: &Gathering, needed: &[Extent]) {
    let Some(view) = owner.view().cloned() else { return };
    let image = view.description().origin.as_ref().map(|image| image.id);
    let publication = owner.publication.get_or_insert_with(|| disk.publisher.begin(image));
    publication.set_lease(owner.stream.lease_end(disk));
    publication.subscribe(subscriber);
    if !found.is_empty() {
        publication.publish(found.range(), |addr| found.get(addr));
    }
    for Extent { range, .. } in needed.iter().filter(|extent| extent.content == Content::Unwritten) {
        if !publication.has_unwritten(range.clone()) {
            let publish = |range| publish_unwritten(publication, &owner.log, &view, range);
            // A read that the log has a part of is never all unwritten, so its surroundings would be tried each time.
            if found.is_empty() {
                publish(surroundings(&owner.log, &view, range.start));
            }
            publish(range.clone());
        }
    }
}

/// A guest reads most blocks of its image only once, so one read must speak for as many others as is cheap to find out.
fn surroundings(log: &Log, view: &View, addr: BlockAddr) -> BlockRange {
    let mut ranges = Publication::surroundings(addr);
    let nearest = ranges.next().expect("there is always one");
    let is_untouched = |range: &BlockRange| {
        let range = range.start..range.end.min(view.description().origin_blocks());
        log.gaps(range.clone()).next() == Some(range.clone())
            && !view.has_in_memory(&range)
            && view.locate_cached(range).is_some()
    };
    ranges.take_while(is_untouched).last().unwrap_or(nearest)
}

/// Does nothing if the map of that range is not in memory.
fn publish_unwritten(publication: &Publication, log: &Log, view: &View, range: BlockRange) {
    let extents = view.locate_cached(range.start..range.end.min(view.description().origin_blocks()));
    for Extent { range, .. } in extents.into_iter().flatten().filter(|extent| extent.content == Content::Unwritten) {
        if planted!(PublishedOverLog) {
            publication.publish_unwritten(range.clone());
        }
        log.gaps(range).for_each(|gap| publication.publish_unwritten(gap));
    }
}

/// Does for eviction, prefetch and the disk's pack what the read would have done here. A guest that keeps reading
/// thereby has its lease renewed, and an idle one costs nothing.
pub(crate) fn note(disk: &Disk, range: BlockRange) -> Option<()> {
    let state = &mut *disk.state();
    let owner = state.owner.as_mut()?;
    owner.publication.as_ref()?.set_lease(owner.stream.lease_end(disk));
    read_ahead::note_need(disk, owner, &range);
    let view = owner.view().filter(|view| range.end <= view.description().blocks())?;
    let mut gathering = Gathering::new(range.start, owner.log.read(range.clone()));
    let extents = Some(range).filter(|_| !gathering.is_whole()).and_then(|range| view.locate_cached(range))?;
    boots::note_read(disk, &mut state.boot, &extents);
    for Extent { range, content } in gathering.fill_from_memory(disk, state.stay, view, extents) {
        if let (Content::Unwritten, Some(image)) = (content, &view.description().origin) {
            disk.io.output(Output::ImageHit { disk: disk.id(), image: image.clone(), range });
        }
    }
    Some(())
}
