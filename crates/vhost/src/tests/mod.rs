mod migration;
mod size;

use crate::messages::{encode, send_with_files};
use crate::testing::*;
use crate::{Device, Kind, PrivateMapping, Request};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use std::os::fd::AsFd;
use std::os::unix::fs::FileExt;
use vhost::vhost_user::message::VhostUserHeaderFlag;
use virtio_bindings::virtio_blk::*;

const LOG_ALL: u64 = 1 << 26;

fn take_all(device: &mut Device) -> Vec<Request> {
    std::iter::from_fn(|| device.take().unwrap()).collect()
}

fn is_readable(file: impl AsFd) -> bool {
    poll(&mut [PollFd::new(&file, PollFlags::IN)], Some(&Timespec::default())).unwrap() == 1
}

/// The sector of each is its place.
fn submit_reads(guest: &Guest, count: u16) {
    (0..count).for_each(|place| guest.submit(place, VIRTIO_BLK_T_IN, place.into(), 512));
}

fn places(requests: &[Request]) -> Vec<u16> {
    let mut places = Vec::from_iter(requests.iter().map(|request| (request.offset / 512) as u16));
    places.sort_unstable();
    places
}

#[test]
fn each_kind_of_request_is_understood() {
    let mut guest = Guest::default();
    let mut device = guest.connect(false);
    guest.put(Guest::data_of(1), &[7; 1024]);
    guest.put(Guest::data_of(3), [8, 16].map(u64::to_le_bytes).as_flattened());
    guest.put(Guest::data_of(4), [24, 8].map(u64::to_le_bytes).as_flattened());
    let kinds =
        [VIRTIO_BLK_T_IN, VIRTIO_BLK_T_OUT, VIRTIO_BLK_T_FLUSH, VIRTIO_BLK_T_DISCARD, VIRTIO_BLK_T_WRITE_ZEROES];
    (0..)
        .zip(kinds)
        .zip([512, 1024, 0, 16, 16])
        .for_each(|((place, kind), length)| guest.submit(place, kind, 2, length));
    let requests = take_all(&mut device);
    let zeroes = Kind::WriteZeroes { keeps_space: true };
    assert_eq!(
        Vec::from_iter(requests.iter().map(|it| (it.kind, it.offset, it.length))),
        [
            (Kind::Read, 1024, 512),
            (Kind::Write, 1024, 1024),
            (Kind::Flush, 0, 0),
            (Kind::Discard, 4096, 8192),
            (zeroes, 12288, 4096)
        ]
    );
    let mut written = [0; 1024];
    written.chunks_mut(300).for_each(|part| device.copy_from_guest(requests[1].tag, part).unwrap());
    device.copy_to_guest(requests[0].tag, &[9; 512]).unwrap();
    requests.iter().rev().for_each(|request| device.end(request.tag, request.kind != Kind::Flush).unwrap());
    assert_eq!((written, guest.get(Guest::data_of(0), 513)), ([7; 1024], [&[9; 512][..], &[0]].concat()));
    assert_eq!(guest.ended(), [4, 3, 2, 1, 0]);
    assert_eq!([0, 1, 2].map(|place| guest.get(Guest::status_of(place), 1)[0]), [0, 0, 1]);
}

#[test]
fn a_request_that_the_disk_must_not_see_is_answered_at_once() {
    let mut guest = Guest::default();
    let mut device = guest.connect(true);
    let cases = [
        (VIRTIO_BLK_T_OUT, 0, 512, VIRTIO_BLK_S_IOERR),
        (VIRTIO_BLK_T_IN, DISK_BYTES / 512, 512, VIRTIO_BLK_S_IOERR),
        (VIRTIO_BLK_T_IN, 1 << 55, 512, VIRTIO_BLK_S_IOERR),
        (VIRTIO_BLK_T_IN, 0, 100, VIRTIO_BLK_S_IOERR),
        (VIRTIO_BLK_T_IN, 0, MEMORY_BYTES as u32, VIRTIO_BLK_S_IOERR),
        (99, 0, 0, VIRTIO_BLK_S_UNSUPP),
        (VIRTIO_BLK_T_GET_ID, 0, 20, VIRTIO_BLK_S_OK),
    ];
    for (kind, sector, length, status) in cases {
        guest.submit(0, kind, sector, length);
        assert_eq!(
            (device.take().unwrap(), guest.get(Guest::status_of(0), 1)[0]),
            (None, status as u8),
            "{kind} {sector}"
        );
    }
    assert_eq!(guest.get(Guest::data_of(0), 7), b"serial\0");
}

/// In every order of their ends, also across the indexes' wrap, and with a crash before each of the last end's stores.
#[test]
fn the_next_device_takes_exactly_the_requests_that_the_last_has_left_open() {
    for (order, ends, lost_stores) in
        (0..24).flat_map(|it| (1..=4).flat_map(move |ends| (0..3).map(move |lost| (it, ends, lost))))
    {
        let (mut guest, first) = (Guest::default(), u16::MAX - 1);
        [AVAILABLE, USED].iter().for_each(|ring| guest.put(ring + 2, &first.to_le_bytes()));
        let mut device = guest.connect(false);
        submit_reads(&guest, 4);
        let (mut open, mut digits, mut before) = (take_all(&mut device), order, Vec::new());
        for _ in 0..ends {
            let (request, rest) = (open[digits % open.len()], digits / open.len());
            open.retain(|it| *it != request);
            (digits, before) = (rest, guest.get(AVAILABLE, (USED + 4 - AVAILABLE) as usize));
            device.end(request.tag, true).unwrap();
        }
        drop(device);
        let lost_from = [USED + 4, USED, AVAILABLE][lost_stores];
        guest.put(lost_from, &before[(lost_from - AVAILABLE) as usize..]);

        let retaken = take_all(&mut guest.connect(false));
        let count = guest.get_index(USED + 2).wrapping_sub(first);
        let entry = |index: u16| guest.get_index(USED + 4 + 8 * u64::from(first.wrapping_add(index) % RING_SIZE)) / 3;
        let mut all = [places(&retaken), (0..count).map(entry).collect()].concat();
        all.sort_unstable();
        assert_eq!(all, [0, 1, 2, 3], "order {order}, {ends} ends, {lost_stores} stores lost");
        assert!(lost_stores > 0 || places(&retaken) == places(&open));
    }
}

#[test]
fn a_ring_stops_only_once_its_requests_have_ended_and_takes_no_more() {
    let mut guest = Guest::default();
    let mut device = guest.connect(false);
    submit_reads(&guest, 1);
    let open = take_all(&mut device);
    guest.send(FrontendReq::GET_VRING_BASE, &[0], None);
    device.attend().unwrap();
    guest.submit(1, VIRTIO_BLK_T_IN, 1, 512);
    assert_eq!((guest.reply(), device.take().unwrap()), (None, None));
    device.end(open[0].tag, true).unwrap();
    assert_eq!((guest.reply(), device.take().unwrap()), (Some((1u64 << 32).to_ne_bytes().into()), None));
    guest.send(FrontendReq::SET_VRING_KICK, &[0], Some(guest.kick.as_fd()));
    device.attend().unwrap();
    assert_eq!(places(&take_all(&mut device)), [1]);
}

#[test]
fn in_a_migration_each_page_that_is_written_is_logged_and_none_before_the_log_has_come() {
    let (mut guest, log) = (Guest::default(), shared_memory(4096));
    let mut device = guest.connect(false);
    assert_eq!(device.take().unwrap(), None);
    guest.send(FrontendReq::SET_FEATURES, &[LOG_ALL], None);
    device.attend().unwrap();
    guest.submit(0, VIRTIO_BLK_T_IN, 0, 8192);
    assert_eq!(device.take().unwrap(), None);
    guest.send(FrontendReq::SET_LOG_BASE, &[4096, 0], Some(log.as_fd()));
    device.attend().unwrap();
    let tag = device.take().unwrap().unwrap().tag;
    device.copy_to_guest(tag, &[1; 8192]).and_then(|()| device.end(tag, true)).unwrap();
    let mut bits = [0; 4];
    log.read_exact_at(&mut bits, 0).unwrap();
    assert_eq!(u32::from_le_bytes(bits), 1 << (USED / 4096) | 0b11 << (Guest::data_of(0) / 4096));
}

#[test]
fn a_write_from_memory_that_has_been_truncated_is_an_error_and_not_zeros() {
    let mut guest = Guest::default();
    let mut device = guest.connect(false);
    guest.submit(0, VIRTIO_BLK_T_OUT, 0, 4096);
    let tag = device.take().unwrap().unwrap().tag;
    guest.memory.set_len(Guest::data_of(0)).unwrap();
    let error = device.copy_from_guest(tag, &mut [0; 4096]).unwrap_err();
    assert!(error.to_string().contains("truncated"), "{error}");
    assert!(device.end(tag, true).is_err() && guest.ended().is_empty());
}

#[test]
fn memory_that_could_block_is_refused() {
    let mut guest = Guest::default();
    let mut device = guest.connect(false);
    guest.memory = std::fs::File::open("/proc/self/stat").unwrap();
    guest.change_region(FrontendReq::ADD_MEM_REG, 0, 4096);
    assert!(device.attend().unwrap_err().to_string().contains("memfd"));
}

#[test]
fn a_front_end_may_add_and_remove_regions_for_ever() {
    let mut guest = Guest::default();
    let mut device = guest.connect(false);
    for _ in 0..300 {
        guest.change_region(FrontendReq::ADD_MEM_REG, 0x8000, 0x8000);
        guest.change_region(FrontendReq::REM_MEM_REG, 0x8000, 0x8000);
        device.attend().unwrap();
    }
    submit_reads(&guest, 1);
    assert_eq!(places(&take_all(&mut device)), [0]);
}

#[test]
fn a_request_in_memory_that_is_not_shared_fails_and_none_is_taken_until_that_is_known() {
    let (dimm, (release, released)) = (shared_memory(MEMORY_BYTES), std::sync::mpsc::channel());
    let (inode, released) = (rustix::fs::fstat(&dimm).unwrap().st_ino, std::sync::Mutex::new(released));
    let find = move || {
        released.lock().unwrap().recv().unwrap();
        vec![PrivateMapping { addresses: 0..MEMORY_BYTES, inode }]
    };
    let mut guest = Guest { find_private_mappings: Some(std::sync::Arc::new(find)), ..Guest::default() };
    let mut device = guest.connect(false);
    let table = [2, 0, Guest::data_of(1), USER_ADDRESS, 0, Guest::data_of(1), MEMORY_BYTES, 0, 0];
    let table =
        encode(FrontendReq::SET_MEM_TABLE, VhostUserHeaderFlag::empty(), table.map(u64::to_ne_bytes).as_flattened());
    send_with_files(guest.socket.as_ref().unwrap(), &table, &[guest.memory.as_fd(), dimm.as_fd()]).unwrap();
    (0..2).for_each(|place| guest.submit(place, VIRTIO_BLK_T_OUT, place.into(), 512));
    device.attend().unwrap();
    // The DIMM has come during the first check, and needs another.
    for _ in 0..2 {
        assert_eq!(device.take().unwrap(), None);
        release.send(()).unwrap();
        poll(&mut [PollFd::new(&device, PollFlags::IN)], None).unwrap();
        device.attend().unwrap();
    }
    assert_eq!(places(&take_all(&mut device)), [0]);
    assert_eq!((guest.ended(), guest.get(Guest::status_of(1), 1)[0]), (vec![1], VIRTIO_BLK_S_IOERR as u8));
}

#[test]
fn a_ring_is_emptied_before_it_stops() {
    let mut guest = Guest::default();
    let mut device = guest.connect(false);
    submit_reads(&guest, 3);
    guest.send(FrontendReq::GET_VRING_BASE, &[0], None);
    device.attend().unwrap();
    guest.submit(3, VIRTIO_BLK_T_IN, 3, 512);
    for _ in 0..3 {
        device.rest(true, false).unwrap();
        assert!(guest.reply().is_none() && is_readable(&device));
        let tag = device.take().unwrap().unwrap().tag;
        device.end(tag, true).unwrap();
    }
    assert_eq!((guest.reply(), guest.ended()), (Some((3u64 << 32).to_ne_bytes().into()), vec![0, 1, 2]));
}

#[test]
fn a_ring_stops_although_its_guest_takes_its_requests_back() {
    for index in [0u16, 999] {
        let mut guest = Guest::default();
        let mut device = guest.connect(false);
        submit_reads(&guest, 3);
        guest.send(FrontendReq::GET_VRING_BASE, &[0], None);
        device.attend().unwrap();
        guest.put(AVAILABLE + 2, &index.to_le_bytes());
        device.rest(true, false).unwrap();
        is_readable(&device).then(|| assert_eq!(device.take().unwrap(), None));
        assert_eq!(guest.reply(), Some(vec![0; 8]));
    }
}

#[test]
fn a_request_that_is_there_twice_stops_its_ring_and_leaves_the_device_idle() {
    let mut guest = Guest::default();
    let mut device = guest.connect(false);
    (0..2).for_each(|_| submit_reads(&guest, 2));
    assert_eq!(places(&take_all(&mut device)), [0, 1]);
    device.rest(true, false).unwrap();
    assert!(!is_readable(&device));
}

#[test]
fn it_is_readable_only_while_a_request_is_there_and_wanted() {
    let mut guest = Guest::default();
    let mut device = guest.connect(false);
    let mut rests_readable = |wants_requests| {
        device.attend().and_then(|()| device.rest(wants_requests, false)).unwrap();
        is_readable(&device)
    };
    assert!(!rests_readable(true));
    submit_reads(&guest, 1);
    assert!(!rests_readable(false) && rests_readable(true));
    take_all(&mut device);
    device.rest(true, false).unwrap();
    assert!(!is_readable(&device));
    rustix::io::write(&guest.kick, &1u64.to_ne_bytes()).unwrap();
    assert!(is_readable(&device));
}
