//! Hearsay: a boot order that is learned from another host, so that a host's first desktop of an image follows one too.
//!
//! A reader that keeps making reads which are new to its host tells the latest to some other host, drawn at random.
//! If they lie close together in that host's order, it answers with the steps that came next. So an order spreads
//! from the first desktop to every host, no host is in charge of it, and random reads get no answer.

use crate::{Message, Pool};
use blockpool_block::{BlockAddr, ImageId};
use serde::{Deserialize, Serialize};

/// How many reads say where a reader is.
const LANDMARKS: usize = 4;
const MAX_STEPS: usize = 4096;
/// Fewer steps than this mean that the other host is hardly ahead, and asking again can wait.
const WORTHWHILE_STEPS: usize = 64;
/// The new reads between two questions grow by this part of all since the last worthwhile answer.
const BACKOFF_SHARE: usize = 8;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AskOrder {
    pub image: ImageId,
    pub reader: u64,
    pub landmarks: [BlockAddr; LANDMARKS],
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Hearsay {
    pub image: ImageId,
    pub reader: u64,
    /// Each read's first block and length.
    pub steps: Vec<(BlockAddr, u32)>,
}

/// One reader's reads that its host had never seen.
#[derive(Default)]
pub struct Novelties {
    latest: [BlockAddr; LANDMARKS],
    count: usize,
    count_when_asked: usize,
}

impl Pool {
    pub(crate) fn note_novelty(&mut self, image: ImageId, reader: u64, start: BlockAddr) {
        let novelties = &mut self.readers.entry((image, reader)).or_default().novelties;
        novelties.latest[novelties.count % LANDMARKS] = start;
        novelties.count += 1;
        if novelties.count - novelties.count_when_asked < LANDMARKS.max(novelties.count / BACKOFF_SHARE) {
            return;
        }
        novelties.count_when_asked = novelties.count;
        let ask = AskOrder { image, reader, landmarks: novelties.latest };
        let hosts = self.peers.homes.hosts();
        let host = hosts[self.random.below(hosts.len() as u64) as usize];
        if host != self.config.me {
            self.send(host, Message::AskOrder(ask));
        }
    }

    pub(crate) fn steps_after(&self, AskOrder { image, reader, landmarks }: &AskOrder) -> Option<Hearsay> {
        let steps: Vec<_> = self.orders.after(*image, landmarks)?.take(MAX_STEPS).collect();
        (!steps.is_empty()).then_some(Hearsay { image: *image, reader: *reader, steps })
    }

    pub(crate) fn handle_hearsay(&mut self, Hearsay { image, reader, steps }: Hearsay) {
        let Some(reader) = self.readers.get_mut(&(image, reader)) else { return };
        if self.orders.adopt(image, steps.into_iter().take(MAX_STEPS)) >= WORTHWHILE_STEPS {
            reader.novelties = Novelties::default();
        }
    }
}
