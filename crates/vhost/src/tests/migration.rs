//! Devices that end amid a migration, under a front end that treats its log as QEMU does.

use super::{LOG_ALL, submit_reads, take_all};
use crate::standby::Standby;
use crate::testing::*;
use crate::{Device, OpenLogs};
use std::fs::File;
use std::os::fd::AsFd;
use std::os::unix::fs::FileExt;

const PAGE_BYTES: usize = 4096;
const LOG_BYTES: usize = MEMORY_BYTES as usize / PAGE_BYTES / 8;

struct Migration {
    guest: Guest,
    log: File,
    destination: Vec<u8>,
}

impl Migration {
    /// Of a guest that has three open reads. Its first pass has copied every page.
    fn begin() -> (Migration, Device, Vec<crate::Request>) {
        Migration::of(Guest::default())
    }

    fn of(mut guest: Guest) -> (Migration, Device, Vec<crate::Request>) {
        let mut device = guest.connect(false);
        submit_reads(&guest, 3);
        let (open, destination) = (take_all(&mut device), guest.get(0, MEMORY_BYTES as usize));
        let migration = Migration { guest, log: shared_memory(LOG_BYTES as u64), destination };
        migration.send_log(&mut device);
        (migration, device, open)
    }

    fn send_log(&self, device: &mut Device) {
        self.guest.send(FrontendReq::SET_FEATURES, &[LOG_ALL], None);
        self.guest.send(FrontendReq::SET_LOG_BASE, &[LOG_BYTES as u64, 0], Some(self.log.as_fd()));
        device.attend().unwrap();
        assert!(self.guest.reply().is_some());
    }

    fn take_over(&self) -> Option<Standby> {
        Standby::take_over(self.guest.lifelines.lock().unwrap().pop().unwrap()).unwrap()
    }

    fn is_connected(&self) -> bool {
        rustix::net::recv(self.guest.socket.as_ref().unwrap(), &mut [0], rustix::net::RecvFlags::PEEK) != Ok((0, 0))
    }

    /// Copies the marked pages. The marks of a back end that has hung up are lost.
    fn pass(&mut self) {
        let mut bits = [0; LOG_BYTES];
        self.log.read_exact_at(&mut bits, 0).and_then(|()| self.log.write_all_at(&[0; LOG_BYTES], 0)).unwrap();
        let is_connected = self.is_connected();
        for (page, copy) in self.destination.chunks_mut(PAGE_BYTES).enumerate() {
            if is_connected && bits[page / 8] & 1 << (page % 8) != 0 {
                copy.copy_from_slice(&self.guest.get((page * PAGE_BYTES) as u64, PAGE_BYTES));
            }
        }
    }

    fn is_whole(&self) -> bool {
        self.destination == self.guest.get(0, MEMORY_BYTES as usize)
    }
}

fn attend(standby: Option<Standby>) -> Option<Standby> {
    standby.and_then(|it| it.attend().unwrap())
}

/// The migration goes on for another pass, or stops the ring: before the device's end, or after it.
#[test]
fn the_destination_gets_every_page_wherever_a_pass_and_the_devices_end_fall() {
    let cases = (1..=6).flat_map(|steps| (0..=steps).flat_map(move |pass| (0..3).map(move |end| (steps, pass, end))));
    for case @ (steps, pass_before, ending) in cases {
        let (mut migration, mut device, open) = Migration::begin();
        let stop_ring = |migration: &Migration| migration.guest.send(FrontendReq::GET_VRING_BASE, &[0], None);
        if ending == 1 {
            stop_ring(&migration);
            device.attend().unwrap();
        }
        for step in 0..steps {
            (step == pass_before).then(|| migration.pass());
            let tag = open[[2, 0, 1][step / 2]].tag;
            if step % 2 == 0 { device.copy_to_guest(tag, &[7; 512]) } else { device.end(tag, true) }.unwrap();
        }
        // QEMU reads its log at once when a ring has stopped.
        let early_reply = migration.guest.reply().inspect(|_| migration.pass());
        drop(device);
        let mut standby = attend(migration.take_over());
        if ending == 2 {
            stop_ring(&migration);
            standby = attend(standby);
        }
        if ending > 0 {
            let reply = early_reply.or_else(|| migration.guest.reply());
            assert_eq!(reply, Some(((steps as u64 / 2) << 32).to_ne_bytes().into()), "{case:?}");
        }
        migration.pass();
        assert!(migration.is_whole(), "{case:?}");
        assert!(attend(standby).is_none() && !migration.is_connected(), "{case:?}");
    }
}

#[test]
fn a_standby_lets_go_after_two_passes_although_another_back_end_keeps_marking() {
    let (mut migration, mut device, open) = Migration::begin();
    device.copy_to_guest(open[0].tag, &[7; 512]).and_then(|()| device.end(open[0].tag, true)).unwrap();
    let mark_last_page = |log: &File| log.write_all_at(&[0x80], LOG_BYTES as u64 - 1).unwrap();
    mark_last_page(&migration.log);
    drop(device);
    let mut standby = migration.take_over();
    for _ in 0..2 {
        standby = attend(attend(standby));
        assert!(migration.is_connected());
        migration.pass();
        mark_last_page(&migration.log);
    }
    assert!(attend(standby).is_none() && migration.is_whole());
}

#[test]
fn a_standby_lets_go_when_the_migration_is_given_up() {
    for has_device in [true, false] {
        let (migration, mut device, open) = Migration::begin();
        device.end(open[0].tag, true).unwrap();
        migration.guest.send(FrontendReq::SET_FEATURES, &[0], None);
        has_device.then(|| device.attend().unwrap());
        drop(device);
        let standby = migration.take_over();
        assert_eq!(standby.is_none(), has_device);
        assert!(attend(attend(standby)).is_none() && !migration.is_connected());
    }
}

#[test]
fn the_next_device_has_all_pages_sent_again_since_a_standby_may_have_been_killed() {
    let (mut migration, mut device, open) = Migration::begin();
    device.copy_to_guest(open[1].tag, &[7; 512]).and_then(|()| device.end(open[1].tag, true)).unwrap();
    migration.guest.lifelines.lock().unwrap().clear();
    drop(device);
    migration.pass();
    assert!(!migration.is_whole());
    let mut device = migration.guest.connect(false);
    migration.send_log(&mut device);
    migration.pass();
    assert!(migration.is_whole());
}

#[test]
fn the_requests_of_a_guest_that_may_have_left_wait_until_it_runs_or_is_cleared_or_stopped() {
    for ending in 0..3 {
        let (mut migration, device, _) = Migration::begin();
        drop(device);
        migration.guest.size_bytes = None;
        let mut device = migration.guest.connect(false);
        device.messenger().set_may_have_left(true);
        device.messenger().raise_size(1 << 20);
        migration.send_log(&mut device);
        assert!(take_all(&mut device).is_empty());
        match ending {
            0 => migration.guest.send(FrontendReq::SET_FEATURES, &[0], None),
            1 => device.messenger().set_may_have_left(false),
            _ => migration.guest.send(FrontendReq::GET_VRING_BASE, &[0], None),
        }
        device.attend().unwrap();
        assert_eq!(take_all(&mut device).len(), 3, "{ending}");
    }
}

#[test]
fn a_new_devices_log_is_no_loss_until_a_request_has_ended() {
    let folder = tempfile::tempdir().unwrap();
    let logs = OpenLogs(folder.path().join("token"));
    let (mut migration, ..) = Migration::begin();
    migration.guest.open_logs = Some(logs.clone());
    for ended in 0..2 {
        let mut device = migration.guest.connect(false);
        migration.send_log(&mut device);
        take_all(&mut device)[..ended].iter().for_each(|request| device.end(request.tag, true).unwrap());
        drop(device);
        drop(migration.take_over());
        assert_eq!((logs.lost().len(), logs.has_living()), (ended, false));
    }

    let mut device = migration.guest.connect(false);
    migration.send_log(&mut device);
    migration.guest.send(FrontendReq::SET_FEATURES, &[0], None);
    device.attend().unwrap();
    assert_eq!(folder.path().read_dir().unwrap().count(), 0);
}

#[test]
fn a_log_counts_as_lost_from_the_end_of_both_processes_until_a_later_one_has_been_read() {
    let folder = tempfile::tempdir().unwrap();
    let logs = OpenLogs(folder.path().join("token"));
    let (mut migration, device, _) = Migration::of(Guest { open_logs: Some(logs.clone()), ..Guest::default() });
    drop(device);
    let standby = migration.take_over();
    assert!(logs.lost().is_empty());
    drop(standby);
    assert!(!logs.has_living());
    assert_eq!((logs.lost().len(), OpenLogs(folder.path().join("other")).lost().len()), (1, 0));

    let mut device = migration.guest.connect(false);
    migration.send_log(&mut device);
    drop(device);
    let standby = attend(migration.take_over());
    assert!(logs.lost().len() == 1 && logs.has_living());
    migration.pass();
    assert!(attend(standby).is_none());
    assert_eq!(folder.path().read_dir().unwrap().count(), 0);
}
