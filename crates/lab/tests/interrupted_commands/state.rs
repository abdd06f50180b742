//! What a name stands for, as an operator and a guest find it.

use crate::site::{PATIENCE, Site};
use anyhow::{Context, Result, bail, ensure};
use blockpool_block::HeadName;
use blockpool_disk::Head;
use serde_json::Value;
use std::collections::BTreeMap;
use std::fmt;
use std::path::Path;
use std::time::{Duration, Instant};

/// The size of every disk and image.
pub const SIZE_BYTES: usize = 64 << 10;
/// After this long without an answer to a read, the listing is asked again whether the disk waits.
const READ_WITHIN: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Nothing,
    /// A file on the array that blockpool doesn't list.
    Volume,
    Image {
        indexed: bool,
    },
    Disk {
        is_clone: bool,
        write_through: bool,
        durable_flush: bool,
    },
    /// A disk that can't be read.
    Waiting,
}

#[derive(Clone, PartialEq, Eq)]
pub struct State {
    pub kind: Kind,
    /// Empty for [`Kind::Nothing`] and [`Kind::Waiting`].
    pub content: Vec<u8>,
}

/// Different for every seed, and with no two blocks alike.
pub fn content(seed: &str) -> Vec<u8> {
    let mut bytes = vec![0; SIZE_BYTES];
    blake3::Hasher::new().update(seed.as_bytes()).finalize_xof().fill(&mut bytes);
    bytes
}

impl Kind {
    pub const IMAGE: Kind = Kind::Image { indexed: true };
    pub const DISK: Kind = Kind::Disk { is_clone: false, write_through: false, durable_flush: false };
    pub const CLONE: Kind = Kind::Disk { is_clone: true, write_through: false, durable_flush: false };
    pub const WRITE_THROUGH: Kind = Kind::Disk { is_clone: false, write_through: true, durable_flush: false };
    pub const DURABLE: Kind = Kind::Disk { is_clone: false, write_through: false, durable_flush: true };

    pub fn is_listed(self) -> bool {
        !matches!(self, Kind::Nothing | Kind::Volume)
    }

    pub fn holding(self, content: Vec<u8>) -> State {
        State { kind: self, content: if matches!(self, Kind::Nothing | Kind::Waiting) { Vec::new() } else { content } }
    }
}

impl fmt::Debug for State {
    /// Shows each block as its first two bytes.
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{:?}", self.kind)?;
        self.content
            .chunks(4096)
            .flat_map(|block| block.first_chunk())
            .try_for_each(|start| write!(formatter, " {:04x}", u16::from_be_bytes(*start)))
    }
}

pub fn head_in(folder: &Path) -> Result<Head> {
    let names = std::fs::read_dir(folder.join("head"))?.flatten().map(|entry| entry.file_name());
    let mut heads = names.filter_map(|name| HeadName::from(name.to_str()?).try_into().ok());
    heads.next().context("there is no head")
}

/// The operator's lists of disks and of images, at one time.
pub struct Listing {
    disks: BTreeMap<String, Value>,
    images: BTreeMap<String, Value>,
}

impl Listing {
    pub fn of(site: &Site) -> Result<Listing> {
        let rows = |command| {
            let rows: Vec<Value> = serde_json::from_str(&site.query(command)?)?;
            anyhow::Ok(rows.into_iter().map(|row| (row["name"].as_str().unwrap().to_owned(), row)).collect())
        };
        Ok(Listing { disks: rows("disk list --json")?, images: rows("image list --json")? })
    }

    pub fn names(&self) -> impl Iterator<Item = &String> {
        self.disks.keys().chain(self.images.keys())
    }

    pub fn kind(&self, site: &Site, name: &str) -> Kind {
        match (self.disks.get(name), self.images.get(name)) {
            (Some(disk), _) if disk["state"] == "waiting" => Kind::Waiting,
            (Some(disk), _) => Kind::Disk {
                is_clone: !disk["image"].is_null(),
                write_through: disk["write_through"] == true,
                durable_flush: disk["durable_flush"] == true,
            },
            (None, Some(image)) => Kind::Image { indexed: image["indexed"] == true },
            (None, None) if site.volume(name).exists() => Kind::Volume,
            (None, None) => Kind::Nothing,
        }
    }

    /// Whether the listed epoch, or a later one, has begun a reset, a revert or a reopen.
    fn is_replaced_since(&self, site: &Site, name: &str) -> Result<bool> {
        let folder = site.volume(self.disks[name]["folder"].as_str().context("no folder is listed")?);
        let head = head_in(&folder)?;
        let listed = self.disks[name]["epoch"].as_u64().context("no epoch is listed")?;
        Ok(head.content_since > 1 && u64::from(head.content_since) >= listed)
    }

    /// Reads every byte. A host's cache could hide a loss, so an image or a clean disk is also read on the array.
    pub fn state(&mut self, site: &Site, name: &str) -> Result<State> {
        let (began, mut has_met_replacement) = (Instant::now(), false);
        loop {
            let kind = self.kind(site, name);
            let on_array = || match kind {
                Kind::Disk { .. } if self.disks[name]["needs_upkeep"] == true => site.exported(name),
                Kind::Disk { .. } => site.stored(name),
                _ => std::fs::read(site.volume(name)).with_context(|| format!("{name} has no volume")),
            };
            match kind {
                Kind::Nothing | Kind::Waiting => return Ok(kind.holding(Vec::new())),
                Kind::Volume => return Ok(kind.holding(on_array()?)),
                Kind::Image { indexed: false } => {
                    ensure!(site.read(name, PATIENCE).is_err(), "{name} has no index, and is not refused");
                    return Ok(kind.holding(on_array()?));
                }
                _ => {}
            }
            let read = site.read(name, READ_WITHIN);
            // A disk ends on the array. If its remover was stopped then, etcd learns of that only from this read (S7).
            if read.is_err() && matches!(kind, Kind::Disk { .. }) {
                let later = Listing::of(site)?;
                // A host may finish a stopped reopen or reset just now, which fails the readers from before (D16).
                if !later.kind(site, name).is_listed()
                    || self.is_replaced_since(site, name)? && !std::mem::replace(&mut has_met_replacement, true)
                {
                    *self = later;
                    continue;
                }
            }
            if let Some(content) = read? {
                let state = kind.holding(content);
                if self.disks.get(name).is_none_or(|disk| disk["state"] == "clean") {
                    let volume = Kind::Volume.holding(on_array()?);
                    // A disk that has grown has only zeros beyond what was read.
                    let mut whole = state.content.clone();
                    whole.resize(
                        self.disks
                            .get(name)
                            .and_then(|disk| disk["size_bytes"].as_u64())
                            .map_or(SIZE_BYTES, |size| SIZE_BYTES.max(size as usize)),
                        0,
                    );
                    ensure!(volume.content == whole, "{name} is {state:?}, but the array has {volume:?}");
                }
                return Ok(state);
            }
            ensure!(began.elapsed() < PATIENCE, "{name} is listed as {kind:?}, and a read of it is never answered");
            *self = Listing::of(site)?;
        }
    }

    /// A disk is given time to stop waiting, but no other difference is waited out.
    pub fn ensure(&mut self, site: &Site, name: &str, expected: &State) -> Result<()> {
        let began = Instant::now();
        loop {
            match self.state(site, name)? {
                found if found == *expected => return Ok(()),
                found if found.kind == Kind::Waiting && began.elapsed() < PATIENCE => {
                    std::thread::sleep(Duration::from_millis(100));
                    *self = Listing::of(site)?;
                }
                found => bail!("{name} should be {expected:?}, and is {found:?}"),
            }
        }
    }
}
