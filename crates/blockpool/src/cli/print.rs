//! Tables, figures and errors, as people read them.

use blockpool_admin::{AttachmentRow, AttachmentState, DiskRow, ImageRow, Layout, throttle_words};
use bytesize::ByteSize;
use clap::error::ErrorKind;
use comfy_table::{Table, presets};
use serde::Serialize;
use std::io::Write;
use std::process::ExitCode;
use std::time::Duration;

/// Of a live display.
pub const REFRESH: Duration = Duration::from_secs(2);
pub const CLEAR_SCREEN: &str = "\x1b[H\x1b[2J";

/// Unlike `println`, this doesn't mind a reader that has seen enough. Says whether there still is one.
pub fn text(text: &str) -> bool {
    writeln!(std::io::stdout(), "{}", text.trim_end()).is_ok()
}

pub fn json(value: &impl Serialize) -> bool {
    text(&serde_json::to_string(value).expect("every row has a JSON form"))
}

pub fn one_line(text: &str) -> String {
    text.split_whitespace().collect::<Vec<_>>().join(" ")
}

/// Help is printed whole, and a mistake gets one line like any other failure.
pub fn usage_error(error: &clap::Error) -> ExitCode {
    if !error.use_stderr() || error.kind() == ErrorKind::DisplayHelpOnMissingArgumentOrSubcommand {
        error.exit();
    }
    let whole = error.to_string();
    let said = whole.split("\n\n").take_while(|part| !part.starts_with("Usage:") && !part.starts_with("For more"));
    let said: Vec<String> = said.map(|part| one_line(part.trim_start_matches("error:"))).collect();
    eprintln!("blockpool: {}; see --help", said.join("; "));
    // Not clap's 2, which monitoring would take for a critical status.
    ExitCode::from(UNKNOWN)
}

pub fn table<const N: usize>(header: [&str; N], rows: impl Iterator<Item = [String; N]>) -> String {
    let mut table = Table::new();
    table.load_preset(presets::NOTHING).set_header(header).add_rows(rows);
    table.column_iter_mut().for_each(|column| _ = column.set_padding((0, 2)));
    table.trim_fmt()
}

pub fn bytes(bytes: u64) -> String {
    ByteSize(bytes).to_string()
}

pub fn percent(percent: Option<f64>) -> String {
    percent.map_or("-".into(), |percent| format!("{percent:.1}%"))
}

pub fn seconds(seconds: f64) -> String {
    humantime::format_duration(Duration::from_secs(seconds.ceil() as u64)).to_string()
}

pub fn images(rows: &[ImageRow], as_json: bool) {
    let cells = |row: &ImageRow| {
        [
            row.name.clone(),
            bytes(row.size_bytes),
            if row.indexed { "yes" } else { "no" }.to_owned(),
            row.boot_bytes.map_or("-".into(), bytes),
            row.boot_in_pool_percent.map_or("-".into(), |percent| format!("{percent}%")),
            row.boot_on_hosts_percent.map_or("-".into(), |percent| format!("{percent}%")),
            row.clones.to_string(),
            row.clients.to_string(),
            row.pinned_name.clone(),
        ]
    };
    if as_json {
        json(&rows)
    } else {
        text(&table(
            ["IMAGE", "SIZE", "INDEXED", "BOOT", "IN POOL", "ON HOSTS", "CLONES", "CLIENTS", "PINNED NAME"],
            rows.iter().map(cells),
        ))
    };
}

pub fn disks(rows: &[DiskRow], as_json: bool) {
    _ = if as_json { json(&rows) } else { text(&disk_table(rows)) };
}

pub fn disk_table(rows: &[DiskRow]) -> String {
    let header = [
        "DISK", "SIZE", "IMAGE", "STATE", "OWNER", "PEERS", "EPOCH", "CLIENTS", "DIRTY", "OLDEST", "ATTACHED", "NOTES",
    ];
    table(header, rows.iter().map(disk_cells))
}

fn attachment_cell(AttachmentRow { token, host, state, .. }: &AttachmentRow) -> String {
    match state {
        AttachmentState::Current => format!("{host}:{token}"),
        AttachmentState::Incoming => format!("{host}:{token}(incoming)"),
    }
}

fn disk_cells(row: &DiskRow) -> [String; 12] {
    let or_dash = |cell: Option<String>| cell.filter(|cell| !cell.is_empty()).unwrap_or_else(|| "-".into());
    let notes = [
        (row.layout == Layout::Layered).then(|| "layered".to_owned()),
        row.needs_upkeep.then(|| "upkeep pending".to_owned()),
        row.write_through.then(|| "write-through".to_owned()),
        row.durable_flush.then(|| "durable flush".to_owned()),
        row.auto_reset.then(|| "auto-reset".to_owned()),
        row.next_image.as_ref().map(|image| format!("next reset goes to {image}")),
        row.trouble.clone().filter(|_| row.waits_for.is_empty() && row.unfenced.is_empty()),
        row.short_of_copies.then(|| "short of copies".to_owned()),
        (!row.unconfirmed.is_empty()).then(|| format!("not confirmed by {}", row.unconfirmed.join(", "))),
        row.throttled.map(|reason| format!("throttled: {}", throttle_words(reason))),
        (!row.waits_for.is_empty()).then(|| format!("waits for {}", row.waits_for.join(", "))),
        (!row.unfenced.is_empty()).then(|| format!("can't drain until {} is fenced", row.unfenced.join(", "))),
    ];
    [
        row.name.clone(),
        bytes(row.size_bytes),
        or_dash(row.image.clone()),
        row.state.word().into(),
        or_dash(row.owner.clone()),
        or_dash(Some(row.peers.join(","))),
        row.epoch.to_string(),
        row.clients.to_string(),
        row.unlogged_bytes.map_or("unknown".into(), bytes),
        or_dash((row.dirty_bytes > 0).then(|| seconds(row.oldest_dirty_seconds))),
        or_dash(Some(Vec::from_iter(row.attachments.iter().map(attachment_cell)).join(","))),
        notes.into_iter().flatten().collect::<Vec<_>>().join("; "),
    ]
}

/// Exit codes follow the convention of Nagios and its heirs.
pub const UNKNOWN: u8 = 3;
