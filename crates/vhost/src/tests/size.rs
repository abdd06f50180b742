//! Disks that grow, or whose size is not known yet.

use super::{is_readable, places, submit_reads, take_all};
use crate::Device;
use crate::testing::*;
use std::io::Read;
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use virtio_bindings::virtio_blk::VIRTIO_BLK_T_IN;

fn open_back_channel(guest: &Guest, device: &mut Device) -> UnixStream {
    let (ours, theirs) = UnixStream::pair().unwrap();
    ours.set_nonblocking(true).unwrap();
    guest.send(FrontendReq::SET_BACKEND_REQ_FD, &[], Some(theirs.as_fd()));
    device.attend().unwrap();
    ours
}

fn has_announcement(mut channel: &UnixStream) -> bool {
    channel.read(&mut [0; 64]).is_ok()
}

fn ask_for_size(guest: &Guest, device: &mut Device) {
    guest.send(FrontendReq::GET_CONFIG, &[8 << 32, 0], None);
    device.attend().unwrap();
}

fn told_size(guest: &Guest) -> Option<u64> {
    guest.reply().map(|body| 512 * u64::from_le_bytes(body[12..].try_into().unwrap()))
}

#[test]
fn a_growth_is_announced_until_the_front_end_has_read_it_while_the_guest_runs() {
    let mut guest = Guest::default();
    let mut device = guest.connect(false);
    let channel = open_back_channel(&guest, &mut device);
    let stop = |device: &mut Device| {
        guest.send(FrontendReq::GET_VRING_BASE, &[0], None);
        device.attend().map(|()| guest.reply()).unwrap().unwrap();
    };
    let start = |device: &mut Device| {
        guest.send(FrontendReq::SET_VRING_KICK, &[0], Some(guest.kick.as_fd()));
        device.attend().unwrap();
    };
    stop(&mut device);
    device.messenger().raise_size(2 * DISK_BYTES);
    ask_for_size(&guest, &mut device);
    assert_eq!((told_size(&guest), has_announcement(&channel)), (Some(2 * DISK_BYTES), false));
    start(&mut device);
    assert!(has_announcement(&channel));
    ask_for_size(&guest, &mut device);
    assert_eq!(told_size(&guest), Some(2 * DISK_BYTES));
    stop(&mut device);
    start(&mut device);
    assert!(!has_announcement(&channel));

    device.messenger().raise_size(3 * DISK_BYTES);
    assert!(is_readable(&device));
    device.attend().unwrap();
    assert!(has_announcement(&channel));
    guest.submit(0, VIRTIO_BLK_T_IN, 2 * DISK_BYTES / 512, 512);
    assert_eq!(device.take().unwrap().map(|it| it.offset), Some(2 * DISK_BYTES));
}

#[test]
fn only_requests_and_a_question_for_it_wait_until_the_size_is_known() {
    let mut guest = Guest { size_bytes: None, ..Guest::default() };
    let mut device = guest.connect(true);
    submit_reads(&guest, 1);
    guest.send(FrontendReq::GET_FEATURES, &[], None);
    device.attend().unwrap();
    assert!(guest.reply().is_some());
    ask_for_size(&guest, &mut device);
    assert_eq!((told_size(&guest), device.take().unwrap(), guest.ended()), (None, None, vec![]));
    device.messenger().raise_size(DISK_BYTES);
    device.attend().unwrap();
    assert_eq!((told_size(&guest), places(&take_all(&mut device))), (Some(DISK_BYTES), vec![0]));
}
