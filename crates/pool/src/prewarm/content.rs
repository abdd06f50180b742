//! Fills an idle pool with the images' indexes and content, for desktops that have no trace. It loads only what an index lists (R13).
//!
//! Each host loads the pages whose home it is, one at a time, in the order of a `round` and at a `pace` that leaves the
//! array without a queue. It stands aside while any image's blocks are awaited here. It takes only room that no
//! primary or resident has, so nothing leaves the pool for it. journal/prewarming.md has the measurements.

use super::pace::Pace;
use super::quiet::{AFTER_MISS, Quiet};
use super::round::{Round, Task};
use crate::image::{Images, Listing};
use crate::message::{ImageList, Need};
use crate::page::{Mask, PageId, by_window};
use crate::services::Services;
use blockpool_block::{BLOCK_BYTES, Image, Store, Time};
use std::time::Duration;

/// A round ends when a host has room for fewer primaries than fill this share of its memory. They then have about
/// half of it, and the other half is left to the logs and to the copies that its guests read.
const LEAST_ROOM: f64 = 0.375;
/// Once its guests have fetched this many times its memory from other hosts, a host gives the room of what is still
/// unread back to their copies. The first boots have ended by then, and the later ones need the same blocks again.
const RELEASE_AFTER_MEMORIES: u64 = 2;
/// The next round loads what has failed or been evicted, or has room by then.
const BETWEEN_ROUNDS: Duration = Duration::from_secs(600);
/// An image that hangs for this long is left out of the round, so that the others go on.
const PATIENCE: Duration = Duration::from_secs(30);
/// A turn looks at the blocks of this many pages, or passes over that many, so that it holds no request up.
const TURN_OWN_PAGES: usize = 16;
const TURN_PAGES: usize = 512;
const BETWEEN_TURNS: Duration = Duration::from_millis(1);

enum State {
    /// There is no image.
    Idle,
    BetweenRounds {
        until: Time,
    },
    Resting {
        until: Time,
    },
    Waiting(Wait),
}

struct Wait {
    image: Image,
    since: Time,
    /// Of its reads of the array. The others may only have queued behind the first.
    least_delay: Option<Duration>,
    what: Awaited,
}

#[derive(Clone, Copy)]
enum Awaited {
    /// The task is repeated once the piece is here.
    Piece(PageId, Task),
    Blocks {
        page: PageId,
        mask: Mask,
    },
}

pub struct Content {
    store: Store,
    images: Vec<Image>,
    round: Round,
    state: State,
    pace: Pace,
    quiet: Quiet,
    /// If anything has been loaded since the last release: the count of fetched blocks at which the next is due.
    release_at: Option<u64>,
}

impl Content {
    pub fn new(store: Store) -> Content {
        let (images, pace, quiet, release_at) = Default::default();
        Content { store, images, round: Round::new(&[], &[]), state: State::Idle, pace, quiet, release_at }
    }

    /// How many images this host has done all that it can for. It is 0 during a round.
    pub fn finished_images(&self) -> usize {
        if matches!(self.state, State::BetweenRounds { .. }) { self.images.len() } else { 0 }
    }

    /// When [`Content::advance`] has work, if no input comes before.
    pub fn due(&self) -> Option<Time> {
        match &self.state {
            State::Idle => None,
            State::Resting { until } if self.round.unreleased().next().is_some() => Some(*until),
            State::BetweenRounds { until } | State::Resting { until } => Some(self.quiet.from().max(*until)),
            State::Waiting(wait) => Some(wait.since + PATIENCE),
        }
    }

    pub fn handle_images(&mut self, now: Time, list: &ImageList) {
        let mut images =
            Vec::from_iter(list.iter().map(|(image, _)| image.clone()).filter(|image| image.index.is_some()));
        images.sort_by_key(|image| image.id);
        if images != self.images {
            self.begin_round(now, images);
        }
    }

    /// A guest here needs the array, or another host.
    pub fn stand_aside(&mut self, now: Time) {
        self.pace.note_guest(now);
        self.quiet.put_off(now, AFTER_MISS);
    }

    /// This host may have become the home of other pages.
    pub fn handle_new_placement(&mut self, now: Time) {
        if !self.images.is_empty() {
            self.begin_round(now, self.images.clone());
        }
    }

    fn begin_round(&mut self, now: Time, images: Vec<Image>) {
        let is_gone = |old: &&Image| images.iter().all(|image| image.id != old.id);
        let gone = self.images.iter().chain(self.round.unreleased()).filter(is_gone).take(ImageList::MOST);
        self.round = Round::new(&images, &Vec::from_iter(gone.cloned()));
        // A new image must not be released for what guests have fetched before it came.
        self.release_at.take_if(|_| images != self.images);
        self.images = images;
        if matches!(self.state, State::Idle | State::BetweenRounds { .. } | State::Waiting(_)) {
            self.state = State::Resting { until: now };
        }
    }

    /// Call after each input. The room that the boots have lent is for what guests read, and not for this.
    pub fn advance(&mut self, services: &mut Services, images: &mut Images, lent_blocks: usize) {
        let now = services.io.now();
        let own_page = match self.state {
            State::Idle => return,
            State::Waiting(Wait { what: Awaited::Blocks { page, .. }, .. }) => Some(page),
            _ => None,
        };
        if images.is_busy_beside(own_page) {
            self.stand_aside(now);
        }
        if let Some(rest) = self.end_wait(services, images) {
            self.state = State::Resting { until: now + rest };
        }
        let fetched = services.io.stats.blocks_from_remote + services.io.stats.blocks_prefetched_from_hosts;
        if own_page.is_some() {
            let memory_blocks = (self.store.capacity_bytes() / BLOCK_BYTES) as u64;
            self.release_at.get_or_insert(fetched + RELEASE_AFTER_MEMORIES * memory_blocks);
        }
        if self.release_at.take_if(|count| *count <= fetched).is_some() {
            (self.round, self.state) = (Round::new(&[], &self.images), State::Resting { until: now });
        }
        if self.due().is_some_and(|due| due <= now) {
            if matches!(self.state, State::BetweenRounds { .. }) {
                self.begin_round(now, self.images.clone());
            }
            self.state = self.take_turn(services, images, lent_blocks);
        }
    }

    /// If a wait has just ended: how long to rest.
    fn end_wait(&mut self, services: &mut Services, images: &Images) -> Option<Duration> {
        let State::Waiting(Wait { image, since, least_delay, what }) = &mut self.state else { return None };
        *least_delay = images.array_reads().queue_delay_since(*since).into_iter().chain(*least_delay).min();
        let is_pending = match *what {
            Awaited::Piece(page, _) => images.awaits_piece(page),
            Awaited::Blocks { page, .. } => images.is_loading(page),
        };
        if is_pending && services.io.now() < *since + PATIENCE {
            return None;
        }
        let (ops, has_failed) = match *what {
            Awaited::Piece(page, _) if images.listing(image, page) == Listing::Unread => (1, true),
            Awaited::Piece(_, task) => {
                self.round.repeat(image.clone(), task);
                (1, false)
            }
            Awaited::Blocks { page, mask } => {
                let loaded = mask & !images.lacking(page, mask);
                services.io.stats.blocks_prewarmed += u64::from(loaded.count_ones());
                (by_window(mask).count() as u32, loaded == 0)
            }
        };
        if has_failed {
            self.round.skip_image(image.id);
        }
        let hosts = services.members.homes().len();
        Some(least_delay.map_or(Duration::ZERO, |delay| self.pace.rest_after(services.io.now(), ops, delay, hosts)))
    }

    /// Goes through tasks until one has to be waited for.
    fn take_turn(&mut self, services: &mut Services, images: &mut Images, lent_blocks: usize) -> State {
        let (now, mut own_pages) = (services.io.now(), 0);
        for _ in 0..TURN_PAGES {
            let next = self.round.next();
            let Some((image, task)) =
                next.filter(|(_, task)| matches!(task, Task::Release { .. }) || self.has_room(lent_blocks))
            else {
                self.round = Round::new(&[], &[]);
                return if self.images.is_empty() {
                    State::Idle
                } else {
                    State::BetweenRounds { until: now + BETWEEN_ROUNDS }
                };
            };
            let (Task::Release { page: number } | Task::Piece { page: number } | Task::Blocks { page: number }) = task;
            // A host that is passed by for a while keeps its pages here.
            let page = PageId { image: image.id, number };
            if services.members.directory().owner(page.key()) != services.io.me() {
                continue;
            }
            if let Some(what) = self.begin(services, images, &image, page, task) {
                let has_ended = !images.awaits_piece(page) && !images.is_loading(page);
                if !has_ended {
                    return State::Waiting(Wait { image, since: now, least_delay: None, what });
                }
            }
            own_pages += usize::from(images.maps().has_piece(page));
            if own_pages == TURN_OWN_PAGES {
                break;
            }
        }
        State::Resting { until: now + BETWEEN_TURNS }
    }

    fn begin(
        &mut self,
        services: &mut Services,
        images: &mut Images,
        image: &Image,
        page: PageId,
        task: Task,
    ) -> Option<Awaited> {
        match (task, images.listing(image, page)) {
            (Task::Release { .. }, _) => images.release(page),
            (Task::Piece { .. }, _) if images.maps().is_half_full() => self.round.skip_pieces(),
            (_, Listing::Unread) => {
                images.load_piece(services, image, page);
                return Some(Awaited::Piece(page, task));
            }
            (Task::Blocks { .. }, Listing::Here) => {
                let mask = images.lacking(page, page.extent(image));
                images.preload(services, image, page, mask, Need::Soon);
                return Some(Awaited::Blocks { page, mask });
            }
            _ => {}
        }
        None
    }

    fn has_room(&self, lent_blocks: usize) -> bool {
        let room_bytes = self.store.room_blocks().saturating_sub(lent_blocks) * BLOCK_BYTES;
        room_bytes as f64 > self.store.capacity_bytes() as f64 * LEAST_ROOM
    }
}
