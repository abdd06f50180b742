//! Hosts that boot one cold image together: their leader scouts, and nothing that befalls it harms the others.

use super::*;
use blockpool_pool::Message;
use std::cell::RefCell;
use std::rc::Rc;

const HOSTS: usize = 16;

/// In an order that no guess follows.
fn page_start(turn: u64) -> BlockAddr {
    turn * 37 % 256 * ENTRIES
}

/// Host 0 leads. Also gives the hosts that have said that they scout, once for each page.
fn convoy() -> (Cluster, Rc<RefCell<Vec<usize>>>) {
    let (mut cluster, scouts) = (Cluster::new(HOSTS, 1 << 14), Rc::new(RefCell::new(Vec::new())));
    let noted = scouts.clone();
    cluster.bed.tamper = Box::new(move |from, _, message| {
        noted.borrow_mut().extend(matches!(message, Message::Scouting { .. }).then_some(from));
        true
    });
    (0..20).for_each(|turn| _ = cluster.pass(turn, |_| {}));
    assert!(scouts.borrow().len() >= 10 && scouts.borrow().iter().all(|host| *host == 0), "{scouts:?}");
    scouts.take();
    (cluster, scouts)
}

impl Cluster {
    /// Host 0 reads from a page, `meanwhile` happens, and the others follow. Returns how long all that answer took.
    fn pass(&mut self, turn: u64, meanwhile: impl FnOnce(&mut Cluster)) -> Duration {
        let (addr, began) = (page_start(turn) + 40, self.bed.now);
        self.start_read(0, &image(1), addr..addr + 1);
        meanwhile(self);
        self.bed.run_for(SECOND / 1000);
        (1..HOSTS).for_each(|host| self.start_read(host, &image(1), addr..addr + 1));
        for _ in usize::from(self.bed.hosts[0].silent)..HOSTS {
            assert_eq!(self.next_found().1, [content(1, addr)]);
        }
        self.bed.now.since(began)
    }
}

#[test]
fn a_scouted_page_is_read_once_and_stays_at_its_home() {
    let (mut cluster, scouts) = convoy();
    let read = cluster.array_blocks(|cluster| (20..120).for_each(|turn| _ = cluster.pass(turn, |_| {})));
    assert!(scouts.borrow().len() > 80 && read <= 100 * ENTRIES, "{read}");
    cluster.bed.run_for(SECOND);
    assert!(cluster.bed.hosts[0].pool.stats().kept_bytes < cluster.sum(|stats| stats.kept_bytes) / 8);
}

#[test]
fn a_host_that_nobody_follows_stops_scouting() {
    let (mut cluster, scouts) = convoy();
    (20..120).map(page_start).for_each(|addr| _ = cluster.read(0, 1, addr..addr + 1));
    assert!(scouts.borrow().len() < 24);
}

#[test]
fn a_scout_that_stops_or_loses_the_array_costs_one_short_wait() {
    let troubles: [fn(&mut Cluster); 2] =
        [|it| it.bed.hosts[0].silent = true, |it| it.bed.hosts[0].without_array_until = it.bed.now + 3600 * SECOND];
    for trouble in troubles {
        let (mut cluster, scouts) = convoy();
        let mut waits = Vec::from_iter((20..24).map(|turn| cluster.pass(turn, trouble)));
        waits.retain(|wait| *wait > SECOND / 50);
        assert!(!scouts.borrow().is_empty() && waits.len() == 1 && waits[0] < SECOND, "{waits:?}");
    }
}

#[test]
fn a_scout_whose_reads_fail_gets_its_blocks_from_the_home() {
    let (mut cluster, scouts) = convoy();
    let sound = std::mem::replace(&mut cluster.bed.array.content, Box::new(|_, _| None));
    cluster.pass(20, |cluster| {
        cluster.bed.run_for(SECOND / 120);
        cluster.bed.array.content = sound;
    });
    assert_eq!(scouts.take(), [0]);
}

#[test]
fn a_scout_passes_on_no_changed_block() {
    let (mut cluster, scouts) = convoy();
    let changed = page_start(20) + 100;
    cluster.bed.array.content =
        Box::new(move |_, addr| if addr == changed { Some(block(OWN)) } else { content(1, addr) });
    cluster.pass(20, |_| {});
    assert_eq!(scouts.take(), [0]);
    for host in 0..HOSTS {
        cluster.start_read(host, &image(1), changed..changed + 2);
        assert_eq!(cluster.next_found().1, [None, content(1, changed + 1)]);
    }
}
