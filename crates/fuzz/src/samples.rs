//! Well-formed inputs, for mutation to start from.

pub use crate::folder::sample_map_pages as map_page;
use crate::folder::{STORED_BLOCK, STORED_FRAME, checkpoint, layer};
use blockpool_array::manifests::Manifest;
use blockpool_block::{DiskId, DiskRecord, Fingerprint, Image, ImageId, Volume, VolumeId};
use blockpool_nbd::{Command, ReplyStyle, Request};
use blockpool_vhost::testing::{DESCRIPTORS, Guest};

fn option(code: u32, data: &[u8]) -> Vec<u8> {
    [b"IHAVEOPT", &code.to_be_bytes()[..], &(data.len() as u32).to_be_bytes(), data].concat()
}

fn option_reply(code: u32, kind: u32, data: &[u8]) -> Vec<u8> {
    let words = [0x0003_e889, 0x0455_65a9, code, kind, data.len() as u32];
    [words.map(u32::to_be_bytes).as_flattened(), data].concat()
}

pub fn nbd_server() -> Vec<Vec<u8>> {
    let mut requests = Vec::new();
    for command in [Command::Read, Command::Write, Command::Flush, Command::Trim, Command::WriteZeroes] {
        let request = Request::new(command, 1 << 40, 5);
        request.encode(&mut requests);
        requests.extend(&b"bytes"[..request.payload_bytes()]);
    }
    let (list, start_tls, structured) = (option(3, b""), option(5, b""), option(8, b""));
    let (info, go) = (option(6, b"\0\0\0\x05image\0\x01\0\x03"), option(7, b"\0\0\0\x04disk\0\0"));
    let handshakes = [[list, info, option(1, b"image")].concat(), [start_tls, structured, go].concat()];
    handshakes.map(|options| [&[0, 0, 0, 3], &options[..], &requests].concat()).into()
}

/// Five kinds of request, once or three times over, and with the first in an indirect table.
pub fn vhost_rings() -> Vec<Vec<u8>> {
    let guest = Guest::default();
    let round = || {
        (0..).zip([(0, 4096), (1, 512), (4, 0), (8, 20), (13, 16)]).for_each(|(place, (kind, length))| {
            guest.submit(place, kind, 3, length);
        });
        guest.get(DESCRIPTORS, crate::vhost::RING_BYTES)
    };
    let rounds = [round(), round(), round()];
    let mut indirect = rounds[0].clone();
    indirect[240..256].copy_from_slice([DESCRIPTORS, 4 << 32 | 48].map(u64::to_le_bytes).as_flattened());
    indirect[260] = 15;
    vec![rounds[0].clone(), rounds.concat(), indirect]
}

/// Each kind of message, with each kind of descriptor and two bodies.
pub fn vhost_messages() -> Vec<Vec<u8>> {
    let bodies: [[u64; 5]; 2] = [[0, 0, 4096, 0, 0], [4096, 0, 0, 0, 0]];
    let message = |choice: u8, kind: u32, body: [u64; 5]| {
        [&[choice], [kind, 9, 40].map(u32::to_ne_bytes).as_flattened(), body.map(u64::to_ne_bytes).as_flattened()]
            .concat()
    };
    (0..3).flat_map(|choice| (1..=40).flat_map(move |kind| bodies.map(|body| message(choice, kind, body)))).collect()
}

pub fn nbd_client() -> Vec<Vec<u8>> {
    let list = [option_reply(3, 2, b"\0\0\0\x04disk"), option_reply(3, 1, b"")].concat();
    let go = [option_reply(7, 3, b"\0\0\0\0\0\0\0\x01\0\0\0\x01"), option_reply(7, 1, b"")].concat();
    let mut session = [b"NBDMAGICIHAVEOPT\0\x03", &list[..], &go].concat();
    for (cookie, length) in [(2, 40), (1, 0), (0, 8)] {
        ReplyStyle::Simple.done(cookie, &mut session);
        session.extend(vec![7; length]);
    }
    vec![session, b"nbd://[::1]:10809/a%20b".into(), b"nbd+unix:///disk?socket=/run/nbd".into()]
}

/// The fields of a closed head, of a deleted one, and of one with two holders and an attachment.
pub fn head() -> Vec<Vec<u8>> {
    let with = |set: &[(usize, u8)]| (0..146).map(|at| set.iter().find(|it| it.0 == at).map_or(0, |it| it.1)).collect();
    vec![with(&[]), with(&[(8, 255)]), with(&[(8, 2), (12, 1), (20, 2), (81, 1), (89, 9)])]
}

/// The bodies of a batch, a checkpoint and a rescue, and a compressed block.
pub fn segment() -> Vec<Vec<u8>> {
    let batch = [&[0, 2, 3, 0, 4, 1, 1][..], &Fingerprint::of(&STORED_BLOCK).0, &[0]].concat();
    vec![batch, checkpoint(&map_page()[0]), [&[2, 1], &layer(&map_page()[0])[..], &[0]].concat(), STORED_FRAME.into()]
}

/// Bodies: one boot and four, each with a reader, three steps, and whether it is complete.
pub fn boot_trace() -> Vec<Vec<u8>> {
    let boot = [7, 3, 0x83, 0x01, 0xff, 0xff, 0x7f, 5, 1];
    [1, 4].map(|count| [vec![count], boot.repeat(count.into())].concat()).into()
}

/// Images whose indexes have two, three and four levels, with a true digest and a forged one, and each kind of edit.
pub fn index() -> Vec<Vec<u8>> {
    let sizes_and_modes = [0, 1, 70].into_iter().flat_map(|size| [[size, 100, 0], [size, 100, 1]]);
    sizes_and_modes
        .flat_map(|start| (0..5).map(move |kind| [&start[..], &[kind, kind, 1, 7, 3, 2, 0, 9]].concat()))
        .collect()
}

/// The first lines of an image's manifest and of a clone's.
pub fn manifest() -> Vec<Vec<u8>> {
    let volume = |name: &str| Volume::new(name, VolumeId(1), 1 << 30);
    let image = Image { id: ImageId(2), volume: volume("base.1"), index: Some(Fingerprint([7; 32])) };
    let (origin, home) = (Some(image.clone()), Some(volume("vm.1")));
    let disk = DiskRecord::new(DiskId(1), "vm.1".into(), 1 << 30, origin, home);
    let first_line = |manifest: Manifest| manifest.encode().into_iter().take_while(|byte| *byte != b'\n').collect();
    [Manifest::Image(image), Manifest::Disk(disk)].map(first_line).into()
}
