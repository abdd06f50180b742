//! Cuts a sealed log, and a writer's maps, into pages.

use crate::entries::Entries;
use crate::limits::{MESSAGE_BLOCKS, MESSAGE_ENTRIES};
use crate::map::Maps;
use crate::message::{Cursor, Page};

const PAGE_RUNS: usize = 32_768;
const PAGE_FINGERPRINTS: usize = 8_192;

/// A small disk's log and maps fit in one page, so that its handover takes one round trip.
pub(super) fn page(entries: &Entries, maps: Option<&Maps>, cursor: Cursor) -> Page {
    let next = Some(cursor).filter(|cursor| *cursor != Cursor::END);
    let mut page = Page { watermark: entries.watermark(), next, ..Page::default() };
    if let Some(Cursor::Entries(start)) = page.next {
        page.next = maps.map(|_| Cursor::Diverged(0));
        let mut blocks = 0;
        for (addr, version, block) in entries.starting_at(start) {
            if blocks == MESSAGE_BLOCKS || page.entries.len() == MESSAGE_ENTRIES {
                page.next = Some(Cursor::Entries(addr));
                break;
            }
            blocks += usize::from(!block.is_zero());
            page.entries.push((addr, version, block.clone()));
        }
    }
    let Some(maps) = maps else { return page };
    if let Some(Cursor::Diverged(start)) = page.next {
        let mut runs = maps.diverged.runs_from(start);
        page.diverged = runs.by_ref().take(PAGE_RUNS).collect();
        page.next = Some(runs.next().map_or(Cursor::Fingerprints(0), |run| Cursor::Diverged(*run.start())));
    }
    if let Some(Cursor::Fingerprints(start)) = page.next {
        let mut fingerprints = maps.own.starting_at(start);
        page.fingerprints = fingerprints.by_ref().take(PAGE_FINGERPRINTS).collect();
        page.next = fingerprints.next().map(|(addr, _)| Cursor::Fingerprints(addr));
    }
    page
}
