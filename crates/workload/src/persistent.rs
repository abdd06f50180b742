//! The days of a persistent desktop. A part of each boot reads what earlier logins have written.

use std::collections::BTreeSet;
use std::time::Duration;

use blockpool_block::{Random, mix};
use serde::{Deserialize, Serialize};

use crate::content::{BLOCK_BYTES, IMAGE_BYTES, REGION_BYTES};
use crate::script::{Script, Step};
use crate::trace::{Kind, OP_BYTES, Request, touched, vary};

/// So much of the recorded login is the boot.
const BOOT: Duration = Duration::from_secs(30);
/// An update replaces the files of so many regions in a hundred,
const UPDATED_PERCENT: u64 = 40;
/// and so many of those in a hundred are the same on all desktops.
const ALIKE_PERCENT: u64 = 95;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Day {
    FirstLogin,
    SecondLogin,
    /// It then writes new versions of the system's files, at addresses of its own.
    SecondLoginAndUpdate,
    Boot,
    BootAfterUpdate,
}

impl Day {
    /// Each day varies the recording in its own way.
    pub(crate) fn script(self, login: &[Request], sample: u32, seed: u64) -> Script {
        let mut requests = vary(login, &mut Random::new(mix(seed ^ self as u64)));
        if matches!(self, Day::Boot | Day::BootAfterUpdate) {
            requests.retain(|request| request.start < BOOT / sample);
        }
        let update = Update::of(login, seed);
        if self == Day::BootAfterUpdate {
            requests.iter_mut().filter(|it| update.has_moved(it)).for_each(|it| it.offset = update.place(it.offset));
        }
        let script = Script::replay(&requests);
        if self == Day::SecondLoginAndUpdate { script.then(4, update.writes()) } else { script }
    }
}

struct Update {
    /// The windows of 64 KiB that it replaces. The login reads these, and writes none of them.
    windows: BTreeSet<u64>,
    seed: u64,
}

impl Update {
    fn of(login: &[Request], seed: u64) -> Update {
        let mut windows = &touched(login, Kind::Read, OP_BYTES) - &touched(login, Kind::Write, OP_BYTES);
        windows.retain(|window| mix(window * OP_BYTES / REGION_BYTES) % 100 < UPDATED_PERCENT);
        Update { windows, seed }
    }

    fn has_moved(&self, Request { kind, offset, length, .. }: &Request) -> bool {
        let mut windows = offset / OP_BYTES..(offset + u64::from(*length)).div_ceil(OP_BYTES);
        *kind == Kind::Read && windows.all(|window| self.windows.contains(&window))
    }

    /// In the disk's second half, which the recording doesn't reach.
    fn place(&self, offset: u64) -> u64 {
        const HALF: u64 = IMAGE_BYTES / 2;
        HALF + (offset + self.seed % (HALF / REGION_BYTES) * REGION_BYTES) % HALF
    }

    fn writes(&self) -> impl Iterator<Item = Step> {
        self.windows.iter().map(|window| window * OP_BYTES).map(|offset| {
            let is_alike = mix(self.seed ^ (offset / REGION_BYTES)) % 100 < ALIKE_PERCENT;
            let common = is_alike.then_some((offset / BLOCK_BYTES as u64) as u32);
            Step { common, ..Step::new(Kind::Write, self.place(offset), OP_BYTES as u32) }
        })
    }
}
