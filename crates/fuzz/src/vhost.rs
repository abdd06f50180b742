//! A guest's rings, and its front end's messages.

use blockpool_vhost::testing::{DESCRIPTORS, DISK_BYTES, Guest, HEADERS};
use blockpool_vhost::{Device, Kind};
use std::io;
use std::os::fd::AsFd;

/// The ring, and the headers of five requests.
pub const RING_BYTES: usize = (HEADERS - DESCRIPTORS) as usize + 5 * 32;

/// The input is the guest's memory from its descriptors on. Any more replaces that while its requests are open. No
/// content of a guest's may cost its front end the connection.
pub fn vhost_rings(input: &[u8]) {
    let mut guest = Guest::default();
    let (mut device, mut images) = (guest.connect(false), input.chunks(RING_BYTES).take(4));
    let mut change = || images.next().inspect(|image| guest.put(DESCRIPTORS, image)).is_some();
    while change() {
        serve(&mut device, &mut change).expect("a guest breaks only its own ring");
    }
}

/// The input is what a front end sends to a device that has requests. Its first byte chooses the descriptor that
/// comes with it.
pub fn vhost_messages(input: &[u8]) {
    let Some((choice, bytes)) = input.split_first() else { return };
    let mut guest = Guest::default();
    let mut device = guest.connect(false);
    guest.submit(0, 0, 0, 512);
    let file = [None, Some(guest.memory.as_fd()), Some(guest.kick.as_fd())][usize::from(choice % 3)];
    _ = serve(&mut device, || guest.send_bytes(bytes, file).is_ok()).and_then(|()| serve(&mut device, || false));
}

/// Ends the requests in reverse order.
fn serve(device: &mut Device, mut meanwhile: impl FnMut() -> bool) -> io::Result<()> {
    let requests = std::iter::from_fn(|| device.take().transpose()).collect::<io::Result<Vec<_>>>()?;
    meanwhile();
    device.attend()?;
    for request in requests.into_iter().rev() {
        assert!(request.offset + u64::from(request.length) <= DISK_BYTES, "{request:?} is outside the disk");
        for part in (0..request.length).step_by(4096).map(|at| (request.length - at).min(4096) as usize) {
            match request.kind {
                Kind::Read => device.copy_to_guest(request.tag, &[0xff; 4096][..part])?,
                Kind::Write => device.copy_from_guest(request.tag, &mut [0; 4096][..part])?,
                _ => break,
            }
        }
        device.end(request.tag, true)?;
    }
    device.rest(true, false)
}
