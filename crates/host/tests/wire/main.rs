//! Pins the bytes of the log's messages, which the previous release must be able to read (CONTRIBUTING.md).

mod samples;

use blockpool_host::Message;
use std::collections::BTreeSet;

const PINNED: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/wire/pinned.txt");

fn line_for((variant, sample): (String, blockpool_disk::Message)) -> String {
    let (mut bytes, mut again) = (Vec::new(), Vec::new());
    Message::Disk(sample).encode(&mut bytes);
    Message::decode(&bytes).unwrap().encode(&mut again);
    assert_eq!(bytes, again, "{variant} doesn't come back as it was sent");
    format!("{variant} {}\n", String::from_iter(bytes.iter().map(|byte| format!("{byte:02x}"))))
}

#[test]
fn the_logs_messages_keep_their_bytes() {
    let now = BTreeSet::from_iter(samples::of_every_variant().into_iter().map(line_for));
    if std::env::var_os("PIN_ANEW").is_some() {
        std::fs::write(PINNED, String::from_iter(now.clone())).unwrap();
    }
    let pinned = BTreeSet::from_iter(std::fs::read_to_string(PINNED).unwrap().split_inclusive('\n').map(String::from));
    let names =
        |lines: BTreeSet<String>| Vec::from_iter(lines.iter().filter_map(|it| Some(it.split_once(' ')?.0.to_owned())));
    let (changed, added) = (names(&pinned - &now), names(&now - &pinned));
    assert!(changed.is_empty(), "the previous release would misread {changed:#?}\nappend a variant instead");
    assert!(
        added.is_empty(),
        "these are new: {added:#?}\ngive them a level in `level_of`, and run this with PIN_ANEW=1"
    );
}
