//! The fuzz targets. Whatever bytes they get, none may panic, hang or allocate without bound.
//!
//! `fuzz/` runs them under libFuzzer, and this crate's test runs them on seeded mutations with a stable compiler.

mod nbd;
pub mod samples;

pub use nbd::{nbd_client, nbd_server};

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
