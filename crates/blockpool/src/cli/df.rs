//! `blockpool df`.

use super::print::{self, bytes};
use anyhow::{Result, bail};
use blockpool_admin::{BootMemory, Df, HostMemory, Memory, Operator, Space};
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
        "{}\n\nDisks take {} and images {}. The array has {} free of {}.\nSharing images saves {}, and compression {}.\n\n{}",
        print::table(["NAME", "KIND", "LIVE", "COMPRESSED", "SNAPSHOTS", "GARBAGE", "STORED"], rows),
        bytes(df.total.stored_bytes),
        bytes(df.images.iter().map(|image| image.stored_bytes).fold(0, u64::saturating_add)),
        bytes(df.array_free_bytes),
        bytes(df.array_bytes),
        bytes(df.saved_by_sharing_bytes),
        bytes(df.total.live_bytes.saturating_sub(df.total.compressed_bytes)),
        describe_memory(&df.memory),
    )
}

fn describe_memory(memory: &Memory) -> String {
    let is_short = |host: &&HostMemory| host.holds_all_boots == Some(false);
    let Some(host) = memory.hosts.iter().min_by_key(|host| (!is_short(host), host.room_bytes.unwrap_or(u64::MAX)))
    else {
        return "No host answers, so nothing is known of their memory.".into();
    };
    let (name, kept, room) = (&host.name, bytes(host.boot_bytes), bytes(host.room_bytes.unwrap_or(0)));
    let mut lines = vec![match memory.holds_all_boots {
        Some(true) if host.boot_bytes == 0 => format!("No boot is known yet. Each host has room for {room} of them."),
        Some(true) => format!("Every host's memory holds all boots. On {name} they take {kept}, of room for {room}."),
        Some(false) => format!(
            "The boots don't all fit in the memory of {} of {} hosts. {name} has room for {room}. Raise host.memory, or \
             delete images.",
            memory.hosts.iter().filter(is_short).count(),
            memory.hosts.len()
        ),
        None => {
            "No host is short of memory for the boots so far, but some have yet to load them or to be upgraded.".into()
        }
    }];
    lines.extend(memory.boots.iter().filter(|boot| boot.on_hosts_percent < 100).map(|boot| {
        let BootMemory { image, in_pool_percent: in_pool, on_hosts_percent: on_hosts, .. } = boot;
        format!(
            "Of the boot of {image}, {}, the pool has {in_pool}% and each host at least {on_hosts}%.",
            bytes(boot.bytes)
        )
    }));
    let (cached, saved) = (bytes(memory.cached_bytes), bytes(memory.saved_by_deduplication_bytes));
    lines.push(format!("The hosts cache {cached}. Without deduplication that would take at least {saved} more."));
    lines.join("\n")
}
