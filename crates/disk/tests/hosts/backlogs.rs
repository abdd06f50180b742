//! While writes outrun the array, heavy writers are slowed gradually, and light ones not at all (P91).

use crate::guests::{Client, write_of};
use crate::rig::Rig;
use blockpool_block::{DiskId, Time};
use std::time::Duration;

const HEAVY_BLOCKS: u64 = 16;

/// A guest with one write open. A light one writes a block every half second.
struct Writer {
    disk: DiskId,
    host: usize,
    client: Client,
    blocks: u64,
    next: u64,
    sent: usize,
    sent_at: Time,
}

impl Writer {
    fn start(rig: &mut Rig, host: usize, blocks: u64) -> Writer {
        let disk = rig.create();
        Writer { disk, host, client: rig.attach(host, disk), blocks, next: disk.0 << 17, sent: 0, sent_at: rig.now }
    }

    fn restart_on(&mut self, rig: &mut Rig, host: usize) {
        (self.host, self.client, self.sent) = (host, rig.start(host, self.disk), 0);
        self.sent_at = rig.now.earlier_by(Duration::from_secs(1)).unwrap();
    }

    /// Gives how long its write has waited.
    fn go_on(&mut self, rig: &mut Rig) -> Duration {
        let waited = rig.now.since(self.sent_at);
        if rig.answered(self.client) < self.sent {
            return waited;
        }
        if self.blocks == HEAVY_BLOCKS || waited.as_millis() >= 500 {
            rig.submit(self.client, write_of(self.next, self.blocks));
            (self.next, self.sent, self.sent_at) = (self.next + self.blocks, self.sent + 1, rig.now);
        }
        Duration::ZERO
    }
}

fn start(rig: &mut Rig, hosts: &[usize], heavy: usize, light: usize) -> Vec<Writer> {
    let sizes = [vec![HEAVY_BLOCKS; heavy], vec![1; light]].concat();
    let guests = hosts.iter().flat_map(|host| sizes.iter().map(move |blocks| (*host, *blocks)));
    guests.map(|(host, blocks)| Writer::start(rig, host, blocks)).collect()
}

/// Of the heavy writers and of the light ones, in milliseconds.
fn longest_waits(rig: &mut Rig, writers: &mut [Writer], seconds: u64) -> [u128; 2] {
    let mut longest = [0; 2];
    for _ in 0..seconds * 50 {
        for writer in &mut *writers {
            let longest = &mut longest[usize::from(writer.blocks == 1)];
            *longest = writer.go_on(rig).as_millis().max(*longest);
        }
        rig.run_millis(20);
    }
    longest
}

#[test]
fn guests_that_have_brought_a_backlog_never_stall() {
    let mut rig = Rig::new(3, 256 << 20, 25);
    let mut writers = start(&mut rig, &[0], 4, 4);
    longest_waits(&mut rig, &mut writers, 30);
    writers.iter_mut().for_each(|writer| writer.restart_on(&mut rig, 1));
    longest_waits(&mut rig, &mut writers, 5);
    let [heavy, light] = longest_waits(&mut rig, &mut writers, 80);
    assert!(heavy < 3000 && light < 100, "{heavy} and {light} ms");
}

#[test]
fn a_full_peer_slows_only_the_heavy_writers() {
    let mut rig = Rig::with_memory(&[512 << 20, 128 << 20]);
    rig.op_time = Duration::from_secs(1) / 25;
    let mut writers = start(&mut rig, &[0], 12, 2);
    let [_, light] = longest_waits(&mut rig, &mut writers, 90);
    assert!(rig.stats(1).mirrored_bytes > 25 << 20);
    assert!(light < 100, "{light} ms");
}

#[test]
fn two_hosts_that_take_over_more_than_they_can_hold_serve_it_soon_and_their_light_guests_go_on() {
    let mut rig = Rig::new(4, 128 << 20, 50);
    for (host, member) in rig.members.iter_mut().enumerate() {
        member.domain = format!("rack {}", host % 2);
    }
    rig.tell_members();
    rig.run(1);
    let mut writers = start(&mut rig, &[0, 1, 2, 3], 3, 2);
    longest_waits(&mut rig, &mut writers, 40);
    let backlog = (0..4).map(|host| rig.stats(host).dirty_bytes as usize).sum::<usize>();
    [1, 3].into_iter().for_each(|host| rig.kill(host));
    let sent_before = rig.sent_bytes;
    let (mut lost, mut spared): (Vec<_>, Vec<_>) = writers.into_iter().partition(|writer| writer.host % 2 == 1);
    lost.iter_mut().for_each(|writer| writer.restart_on(&mut rig, writer.host - 1));
    lost.iter_mut().for_each(|writer| _ = writer.go_on(&mut rig));
    // They need another peer, on an array that is busy.
    longest_waits(&mut rig, &mut spared, 6);
    let [_, light] = longest_waits(&mut rig, &mut spared, 9);
    let (served, sent) = (lost.iter().filter(|it| rig.answered(it.client) > 0).count(), rig.sent_bytes - sent_before);
    let figures = format!("{light} ms, {served} served, {sent} bytes sent for {backlog}");
    assert!(light < 100 && served == lost.len() && sent < 2 * backlog, "{figures}");
}
