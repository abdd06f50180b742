//! Cuts a sealed log, and a writer's maps, into pages.

use crate::interface::message::{LogAge, SealCursor, SealPage};
use crate::policy::backpressure::limits::{MESSAGE_BLOCKS, MESSAGE_ENTRIES};
use crate::safety::contents::entries::Entries;
use crate::safety::contents::maps::DiskMaps;

const PAGE_UNAPPLIED: usize = 2_048;
const PAGE_FINGERPRINTS: usize = 8_192;

/// The page that begins at the cursor. A small disk's log and maps fit in one page, so its handover takes one round trip.
pub(crate) fn page(entries: &Entries, age: LogAge, maps: Option<&DiskMaps>, cursor: SealCursor) -> SealPage {
    let next = Some(cursor).filter(|cursor| *cursor != SealCursor::END);
    let mut page = SealPage { watermark: entries.watermark(), age, next, ..SealPage::default() };
    if let Some(SealCursor::Entries(start)) = page.next {
        page.next = maps.map(|_| SealCursor::Bookmark(0));
        let mut blocks = 0;
        for (range, version, block) in entries.starting_at(start) {
            if blocks == MESSAGE_BLOCKS || page.entries.len() == MESSAGE_ENTRIES {
                page.next = Some(SealCursor::Entries(range.start));
                break;
            }
            blocks += usize::from(!block.is_zero());
            page.entries.push((range, version, (**block).clone()));
        }
    }
    let Some(maps) = maps else { return page };
    if let Some(SealCursor::Bookmark(start)) = page.next {
        let (bookmark, next) = maps.bookmark.as_ref().map(|bookmark| bookmark.page(start, PAGE_UNAPPLIED)).unzip();
        page.bookmark = bookmark;
        page.next = Some(next.flatten().map_or(SealCursor::Fingerprints(0), SealCursor::Bookmark));
    }
    if let Some(SealCursor::Fingerprints(start)) = page.next {
        let mut fingerprints = maps.own.starting_at(start);
        page.fingerprints = fingerprints.by_ref().take(PAGE_FINGERPRINTS).collect();
        page.next = fingerprints.next().map(|(addr, _)| SealCursor::Fingerprints(addr));
    }
    page
}
