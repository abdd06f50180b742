//! What a test can break.

use crate::rig::Rig;
use blockpool_block::{ArrayError, ArrayOp, BLOCK_BYTES, DiskId, FileName, FolderError, FolderOp, Time};
use blockpool_store::testing::MemoryArray;
use std::collections::BTreeMap;
use std::time::Duration;

/// When a message that one host sends another now arrives, unless an earlier one holds it up.
pub type Network = Box<dyn FnMut(usize, usize, Time) -> Time>;
type Rule = Box<dyn Fn(&Access) -> bool>;

#[derive(Default)]
pub struct Faults {
    /// These hosts reach nothing, and nothing reaches them.
    pub cut_off: Vec<usize>,
    pub network: Option<Network>,
    /// This host sends 100 Mbit/s, and its link is busy until then.
    pub slow_link: Option<(usize, Time)>,
    /// A message of more than a packet to this host jams its link, until that is made anew after 2 s.
    pub small_mtu: Option<usize>,
    jammed_until: BTreeMap<usize, Time>,
    /// etcd carries out this many more calls, and the last of them gets no answer.
    pub etcd_calls_left: Option<usize>,
    /// A call that gets no answer takes this much longer.
    pub etcd_timeout: Duration,
    pub is_etcd_full: bool,
    pub without_etcd: Vec<usize>,
    pub unfenceable: Vec<usize>,
    /// Reads of these blocks of these files fail.
    pub bad_sectors: Vec<(FileName, u64)>,
    /// What it matches fails, or with no error hangs.
    rule: Option<(Rule, Option<ArrayError>)>,
    pub hung: Vec<(usize, u64, Call)>,
    last_arrivals: BTreeMap<(usize, usize), Time>,
}

pub enum Call {
    Folder(FolderOp),
    Home(ArrayOp),
}

/// What a rule is told of a call.
#[derive(Clone, Copy)]
pub struct Access {
    pub host: usize,
    pub disk: Option<DiskId>,
    pub is_home: bool,
    pub is_write: bool,
    /// A write to a folder ends with one. If only that fails, the bytes are there and not durable.
    pub is_flush: bool,
    pub changes_folder: bool,
    pub is_reserve: bool,
    pub is_rename: bool,
}

pub struct Failure(pub ArrayError);

impl Failure {
    pub fn of_folder(self) -> FolderError {
        if let ArrayError::Refused(_) = self.0 { FolderError::Full } else { FolderError::Failed(self.0.to_string()) }
    }
}

pub fn io_error() -> ArrayError {
    ArrayError::Failed("Input/output error".into())
}

impl Call {
    pub fn cost(&self) -> u32 {
        match self {
            Call::Folder(op) => MemoryArray::cost(op) as u32,
            Call::Home(ArrayOp::Read { range, .. }) => (range.end - range.start).div_ceil(16) as u32,
            Call::Home(ArrayOp::Write { blocks, .. }) => blocks.len().div_ceil(16) as u32,
            Call::Home(_) => 1,
        }
    }

    fn access(&self, host: usize) -> Access {
        use ArrayOp::{Discard, Flush, Read, Write};
        let disk = match self {
            Call::Folder(op) => op.folder().map(|folder| folder.disk()),
            Call::Home(Read { volume, .. } | Write { volume, .. } | Discard { volume, .. } | Flush { volume, .. }) => {
                Some(DiskId(volume.id.0))
            }
            Call::Home(_) => None,
        };
        Access {
            host,
            disk,
            is_home: matches!(self, Call::Home(_)),
            is_write: matches!(self, Call::Folder(FolderOp::Write { .. }) | Call::Home(Write { .. } | Discard { .. })),
            changes_folder: matches!(self, Call::Folder(op) if !op.only_looks()),
            is_reserve: matches!(self, Call::Folder(FolderOp::Reserve(_))),
            is_rename: matches!(self, Call::Folder(FolderOp::Rename { .. })),
            is_flush: matches!(
                self,
                Call::Folder(FolderOp::Write { .. } | FolderOp::Flush { .. }) | Call::Home(Flush { .. })
            ),
        }
    }
}

impl Faults {
    /// None if the message is lost.
    pub fn arrival(&mut self, from: usize, to: usize, bytes: usize, mut now: Time) -> Option<Time> {
        if self.cut_off.contains(&from) || self.cut_off.contains(&to) {
            return None;
        }
        if self.small_mtu == Some(to) {
            let jammed_until = self.jammed_until.entry(from).or_default();
            if now >= *jammed_until && bytes > 1400 {
                *jammed_until = now + Duration::from_secs(2);
            }
            (now >= *jammed_until).then_some(())?;
        }
        if let Some((_, busy_until)) = self.slow_link.as_mut().filter(|(host, _)| *host == from) {
            now = now.max(*busy_until) + Duration::from_nanos(80 * bytes as u64);
            *busy_until = now;
        }
        let last = self.last_arrivals.entry((from, to)).or_default();
        *last = self.network.as_mut().map_or(now, |network| network(from, to, now)).max(*last);
        Some(*last)
    }

    /// None if the call hangs.
    pub fn let_through(&mut self, host: usize, tag: u64, call: Call) -> Option<(Call, Option<Failure>)> {
        let fault = self.rule.as_ref().filter(|(rule, _)| rule(&call.access(host))).map(|(_, error)| error.clone());
        if fault == Some(None) || self.cut_off.contains(&host) {
            self.hung.push((host, tag, call));
            return None;
        }
        let failure = fault.flatten().or_else(|| self.meets_bad_sector(&call).then(io_error));
        Some((call, failure.map(Failure)))
    }

    /// Whether the rule fails this write only as a flush.
    pub fn lets_write_land(&self, host: usize, call: &Call) -> bool {
        let access = Access { is_flush: false, ..call.access(host) };
        access.is_write && self.rule.as_ref().is_some_and(|(rule, _)| !rule(&access))
    }

    fn meets_bad_sector(&self, call: &Call) -> bool {
        let Call::Folder(FolderOp::Read { file, bytes, .. } | FolderOp::ReadBack { file, bytes, .. }) = call else {
            return false;
        };
        let blocks = bytes.start / BLOCK_BYTES as u64..bytes.end.div_ceil(BLOCK_BYTES as u64);
        self.bad_sectors.iter().any(|(bad, block)| bad == file && blocks.contains(block))
    }
}

/// Each of these takes the place of the array's last fault.
impl Rig {
    pub fn hang(&mut self, rule: impl Fn(&Access) -> bool + 'static) {
        self.set_rule(Some((Box::new(rule), None)));
    }

    pub fn fail(&mut self, error: ArrayError, rule: impl Fn(&Access) -> bool + 'static) {
        self.set_rule(Some((Box::new(rule), Some(error))));
    }

    pub fn fill_array(&mut self) {
        self.fail(ArrayError::Refused("No space left on device".into()), |it| it.is_write);
    }

    pub fn mend_array(&mut self) {
        self.set_rule(None);
    }

    fn set_rule(&mut self, rule: Option<(Rule, Option<ArrayError>)>) {
        self.faults.rule = rule;
        self.cut_off(self.faults.cut_off.clone());
    }

    pub fn cut_off(&mut self, hosts: impl IntoIterator<Item = usize>) {
        self.faults.cut_off = hosts.into_iter().collect();
        std::mem::take(&mut self.faults.hung)
            .into_iter()
            .for_each(|(host, tag, call)| self.call_array(host, tag, call));
    }
}
