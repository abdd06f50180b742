//! Well-formed inputs, for mutation to start from.

use blockpool_array::manifests::{DiskManifest, Manifest, Origin};
use blockpool_block::{DiskId, Fingerprint, Image, ImageId, Volume, VolumeId};
use blockpool_nbd::{Command, ReplyStyle, Request};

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

/// Roaring bitmaps in the portable format: two containers that are arrays, two that have runs, and one that has bits.
pub fn block_map() -> Vec<Vec<u8>> {
    let arrays = vec![12_346, 0, 2, 0, 0, 2, 9, 0, 24, 0, 30, 0, 0, 5, 700, 65_535];
    let bits = [&[12_346, 0, 1, 0, 3, 32_767, 16, 0][..], &[0x5555; 4096]].concat();
    let bytes = |words: Vec<u16>| words.into_iter().flat_map(u16::to_le_bytes).collect::<Vec<u8>>();
    let runs =
        [bytes(vec![12_347, 1]), vec![0b11], bytes(vec![0, 19, 7, 65_535, 2, 0, 9, 50, 9, 1, 0, 65_535])].concat();
    vec![bytes(arrays), runs, bytes(bits)]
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

/// Headers with no entry and with two runs of zeros.
pub fn saved_log() -> Vec<Vec<u8>> {
    let run = |start, end| {
        [&[start, end, 1, 9][..], &postcard::to_stdvec(&blockpool_block::Fingerprint::ZERO).unwrap()].concat()
    };
    vec![[vec![1, 0, 0, 1], vec![0; 40]].concat(), [vec![1, 0, 0, 1, 2], run(0, 4), run(6, 7)].concat()]
}

/// The first lines of an image's manifest and of a clone's.
pub fn manifest() -> Vec<Vec<u8>> {
    let volume = |name: &str| Volume::new(name, VolumeId(1), 1 << 30);
    let image = Image { id: ImageId(2), volume: volume("base.1"), index: Some(Fingerprint([7; 32])) };
    let disk = DiskManifest {
        id: DiskId(3),
        volume: volume("vm.1"),
        redo_log: volume("_redo.vm.1.0000000000000001.0000000000000001"),
        origin: Some(Origin { image: image.id, volume: image.volume.clone(), linked: true }),
        origin_index: image.index,
        write_through: false,
        has_unfinished_switch: false,
        durable_flush: true,
    };
    let first_line = |manifest: Manifest| manifest.encode().into_iter().take_while(|byte| *byte != b'\n').collect();
    [Manifest::Image(image), Manifest::Disk(disk)].map(first_line).into()
}
