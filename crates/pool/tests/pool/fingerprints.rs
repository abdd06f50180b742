//! Along a trace a host asks for fingerprints first, and for few blocks at a time.

use super::*;
use blockpool_pool::{Listed, Message, Need};
use std::cell::Cell;
use std::rc::Rc;

const STEPS: usize = 2000;

/// Host 3 has booted image 1, whose trace is saved. Returns that boot, and the same content's addresses in image 0.
fn traced() -> (Cluster, Vec<BlockAddr>, Vec<BlockAddr>) {
    let mut cluster = Cluster { booted: image(1), ..Cluster::new(4, 1 << 19) };
    let boot = scattered(1 << 15, STEPS);
    cluster.boot(3, 1, &boot);
    cluster.bed.run_for(20 * SECOND);
    cluster.bed.restart();
    let shifted = boot.iter().map(|addr| addr + SHIFT).collect();
    (cluster, boot, shifted)
}

impl Cluster {
    /// Counts the blocks that come to host 0 along traces.
    fn count_prefetched(&mut self, mut tamper: impl FnMut(&mut Message) + 'static) -> Rc<Cell<usize>> {
        let count = Rc::new(Cell::new(0));
        let counted = count.clone();
        self.bed.tamper = Box::new(move |_, to, message| {
            tamper(message);
            if let (0, Message::Answer(answer)) = (to, message) {
                counted.set(counted.get() + if answer.need == Need::Soon { answer.blocks.len() } else { 0 });
            }
            true
        });
        count
    }

    fn boot_of(&mut self, id: u64, reader: u64, addresses: &[BlockAddr]) -> usize {
        self.booted = image(id);
        self.boot(0, reader, addresses)
    }
}

#[test]
fn a_host_fetches_nothing_ahead_that_it_has_under_another_image() {
    let (mut cluster, boot, shifted) = traced();
    cluster.boot_of(0, 2, &shifted);
    let prefetched = cluster.count_prefetched(|_| {});
    let waits = cluster.boot_of(1, 3, &boot);
    assert_eq!(prefetched.get(), 0);
    assert!(waits < STEPS / 30, "{waits}");
}

#[test]
fn a_malformed_list_never_enters_the_map() {
    let (mut cluster, boot, shifted) = traced();
    cluster.boot_of(0, 2, &shifted);
    cluster.count_prefetched(|message| {
        if let Message::Fingerprints(listed) = message {
            listed.fingerprints.remove(0);
        }
    });
    cluster.boot_of(1, 3, &boot);
    assert!(cluster.sum(|stats| stats.answers_rejected) > 0);
}

#[test]
fn a_list_from_a_host_that_was_not_asked_is_ignored() {
    let (mut cluster, boot, _) = traced();
    cluster.bed.tamper = Box::new(|_, _, message| !matches!(message, Message::AskFingerprints { .. }));
    cluster.boot_of(1, 2, &boot[..100]);
    let stranger = blockpool_block::Incarnation { run: 0, ..cluster.bed.hosts[1].id };
    for number in 0..256 {
        let (page, fingerprints) = (blockpool_pool::PageId { image: ImageId(1), number }, vec![Fingerprint::ZERO; 128]);
        let listed = Listed { page, asked: u128::MAX, mask: u128::MAX, fingerprints };
        cluster.bed.call(0, |pool, now| pool.handle_message(now, stranger, Message::Fingerprints(listed)));
    }
    assert_eq!(cluster.sum(|stats| stats.answers_rejected), 0);
    cluster.boot_of(1, 2, &boot[100..]);
}

#[test]
fn a_home_lists_nothing_from_a_forged_piece() {
    let (mut cluster, boot, _) = traced();
    let layout = Layout::of(&image(1).volume);
    let index = cluster.bed.array.indexes.get_mut(&layout.volume().id).unwrap();
    for number in 0..256 {
        index.insert(layout.addr(index::Node { level: 0, number }), index::listing([block(OWN).fingerprint()]));
    }
    cluster.keep(0, 0..1);
    let prefetched = cluster.count_prefetched(|_| {});
    cluster.boot_of(1, 2, &boot);
    assert!(prefetched.get() > 0);
    assert_eq!(cluster.sum(|stats| stats.blocks_zero), 0);
}

#[test]
fn little_more_than_two_mib_are_on_their_way_to_a_host() {
    let (mut cluster, boot, _) = traced();
    cluster.boot(3, 2, &boot);
    cluster.bed.hosts[0].lag = Duration::from_millis(10);
    let (mut flying, most) = (0, Rc::new(Cell::new(0)));
    let noted = most.clone();
    cluster.bed.tamper = Box::new(move |from, to, message| {
        match message {
            Message::Ask(ask) if from == 0 && ask.need == Need::Soon => flying += ask.mask.count_ones(),
            Message::Answer(answer) if to == 0 && answer.need == Need::Soon => flying -= answer.mask.count_ones(),
            _ => {}
        }
        noted.set(noted.get().max(flying));
        true
    });
    cluster.boot_of(1, 3, &boot);
    assert!((512..512 + 128).contains(&most.get()), "{}", most.get());
}
