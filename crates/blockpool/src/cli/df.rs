//! `blockpool df`.

use super::print::{self, bytes};
use anyhow::{Result, bail};
use blockpool_admin::{Df, Operator, Space};
use clap::Args;

#[derive(Args)]
pub struct DfArguments {
    /// Also list each desktop of a set
    #[arg(long)]
    all: bool,
    /// Print JSON, which has every disk
    #[arg(long)]
    json: bool,
}

pub async fn run(operator: &Operator, DfArguments { all, json }: DfArguments) -> Result<()> {
    let df = operator.if_current(operator.df()).await?;
    if json {
        print::json(&df)
    } else {
        print::text(&describe(&df, all))
    };
    let Some((name, why)) = df.unread.first_key_value() else { return Ok(()) };
    bail!("the figures leave out {} of the disks, such as {name}: {why}; see `blockpool status`", df.unread.len())
}

fn describe(df: &Df, has_all: bool) -> String {
    let row = |name: &str, kind: String, space: &Space| {
        let Space { live_bytes, compressed_bytes, snapshot_bytes, garbage_bytes, stored_bytes } = *space;
        let [a, b, c, d, e] = [live_bytes, compressed_bytes, snapshot_bytes, garbage_bytes, stored_bytes].map(bytes);
        [name.to_owned(), kind, a, b, c, d, e]
    };
    let images = df.images.iter().map(|image| {
        let space = Space {
            live_bytes: image.stored_bytes,
            compressed_bytes: image.stored_bytes,
            stored_bytes: image.stored_bytes,
            ..Space::default()
        };
        row(&image.name, "image".into(), &space)
    });
    let sets = df.sets.iter().map(|set| row(&set.name, format!("set of {}", set.desktops), &set.space));
    let disks = df.disks.iter().filter(|disk| has_all || disk.set.is_none());
    let rows = images.chain(sets).chain(disks.map(|disk| row(&disk.name, "disk".into(), &disk.space)));
    format!(
        "{}\n\nDisks take {} and images {}. The array has {} free of {}.\nSharing images saves {}, and compression {}.",
        print::table(["NAME", "KIND", "LIVE", "COMPRESSED", "SNAPSHOTS", "GARBAGE", "STORED"], rows),
        bytes(df.total.stored_bytes),
        bytes(df.images.iter().map(|image| image.stored_bytes).fold(0, u64::saturating_add)),
        bytes(df.array_free_bytes),
        bytes(df.array_bytes),
        bytes(df.saved_by_sharing_bytes),
        bytes(df.total.live_bytes.saturating_sub(df.total.compressed_bytes)),
    )
}
