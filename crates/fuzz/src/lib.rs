//! The fuzz targets. Whatever bytes they get, none may panic, hang or allocate without bound.
//!
//! `fuzz/` runs them under libFuzzer, and this crate's test runs them on seeded mutations with a stable compiler.

mod folder;
mod index;
mod nbd;
pub mod samples;
mod vhost;

pub use folder::{head, map_page, segment};
pub use index::index;
pub use nbd::{nbd_client, nbd_server};
pub use vhost::{vhost_messages, vhost_rings};

use blockpool_array::manifests::Manifest;
use blockpool_pool::boot_trace;

/// The input is tried as a slot of a trace volume, and as a body under true checksums. What decodes is merged.
pub fn boot_trace(input: &[u8]) {
    let image = blockpool_block::VolumeId(1);
    let body_hash = blake3::hash(input);
    let fields: [&[u8]; 5] = [
        b"bp-trace\x01\0\0\0",
        &image.0.to_le_bytes(),
        &[0; 8],
        &(input.len() as u32).to_le_bytes(),
        body_hash.as_bytes(),
    ];
    let checksummed = [blake3::hash(&fields.concat()).as_bytes(), &fields.concat()[..], input].concat();
    assert!(boot_trace::Header::parse(image, &checksummed).is_ok(), "the format has changed, and this target has not");
    for boots in [input, &checksummed].into_iter().filter_map(|slot| boot_trace::decode(image, slot).ok()) {
        assert!(boot_trace::merge(&boots).iter().all(|step| !step.range().is_empty()));
        assert_eq!(boot_trace::decode(image, &boot_trace::encode(image, 1, &boots)), Ok(boots));
    }
}

/// The input is tried as a manifest, and as its first line under a true checksum.
pub fn manifest(input: &[u8]) {
    let volume = blockpool_block::VolumeId(1);
    let checksummed = [input, format!("\n{}\n", blake3::hash(input)).as_bytes()].concat();
    for manifest in [input, &checksummed].into_iter().filter_map(|bytes| Manifest::decode(volume, bytes).ok()) {
        assert!(!manifest.name().contains('/'), "a name leads out of the folder");
        assert_eq!(Manifest::decode(volume, &manifest.encode()), Ok(manifest));
    }
}

/// The input is one message from another host. What decodes must encode again, to the same message.
pub fn host_decoder(input: &[u8]) {
    if let Ok(message) = blockpool_host::Message::decode(input) {
        let mut wire = Vec::new();
        message.encode(&mut wire);
        let again = blockpool_host::Message::decode(&wire).expect("a host's own encoding decodes");
        assert_eq!(format!("{message:?}"), format!("{again:?}"));
    }
}

/// The input is a seed for the simulator, then a script that damages the messages between its working hosts.
pub fn host_messages(input: &[u8]) {
    if let Some((seed, script)) = input.split_first_chunk() {
        blockpool_sim::run_tampered(u16::from_le_bytes(*seed).into(), script);
    }
}
