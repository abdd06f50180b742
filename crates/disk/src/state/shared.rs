//! What all of a host's disks share.

use super::lease::Accounts;
use super::link::Link;
use crate::interface::config::Config;
use crate::policy::admission::Admission;
use crate::policy::memory::Memory;
use crate::policy::pacer::Pacer;
use crate::policy::peers::Peers;
use crate::runtime::io::Io;
use crate::runtime::signal::{Finally, Signal};
use blockpool_block::{DiskId, IdleLatency, Incarnation, SessionId, Store, Time};
use blockpool_store::PageCache;
use futures::lock::Mutex;
use std::cell::{Cell, RefCell, RefMut};
use std::collections::{BTreeMap, BTreeSet};

/// No borrow of a part is held across an await.
pub(crate) struct Shared {
    pub config: Config,
    pub io: Io,
    pub memory: Memory,
    pub pages: PageCache,
    pub admission: RefCell<Admission>,
    pub pacer: RefCell<Pacer>,
    pub peers: RefCell<Peers>,
    pub links: RefCell<BTreeMap<Incarnation, Link>>,
    /// A lease has arrived.
    pub leased: Signal,
    pub accounts: RefCell<Accounts>,
    pub agenda: RefCell<Agenda>,
    /// The one through which this host writes home volumes, and the right to open one (S13).
    pub session: Cell<Option<SessionId>>,
    pub opening_session: Mutex<()>,
    /// Since when this host has been stopping.
    pub leaving_since: Cell<Option<Time>>,
    pub logs_at_once: Cell<bool>,
}

/// The disks that need attention. An idle one is in none of these.
#[derive(Default)]
pub(crate) struct Agenda {
    /// They may have writes to number or to answer.
    pub touched: BTreeSet<DiskId>,
    /// Their writes wait for room, or until a time.
    pub throttled: BTreeSet<DiskId>,
    pub paused: BTreeSet<(Time, DiskId)>,
    /// A peer owes them an answer.
    pub streaming: BTreeSet<DiskId>,
    /// The host has nothing more to do with them.
    pub retired: Vec<DiskId>,
}

impl Agenda {
    pub fn take_due(&mut self, now: Time) -> BTreeSet<DiskId> {
        self.touched.extend(self.paused.extract_if(..=(now, DiskId(u64::MAX)), |_| true).map(|(_, disk)| disk));
        std::mem::take(&mut self.touched)
    }
}

impl Shared {
    pub fn new(config: Config, store: Store, now: Time) -> Shared {
        let memory = Memory::new(store, config.replicas);
        Shared {
            io: Io::new(config.me, now, config.seed),
            pages: PageCache::new(memory.map_bytes),
            memory,
            admission: RefCell::default(),
            pacer: Pacer::new(IdleLatency::new(now, config.time_of_day), config.log_interval).into(),
            peers: Peers::new(config.me, config.replicas).into(),
            links: RefCell::default(),
            leased: Signal::default(),
            accounts: RefCell::default(),
            agenda: RefCell::default(),
            session: Cell::default(),
            opening_session: Mutex::default(),
            leaving_since: Cell::default(),
            logs_at_once: Cell::default(),
            config,
        }
    }

    pub fn link(&self, peer: Incarnation) -> RefMut<'_, Link> {
        RefMut::map(self.links.borrow_mut(), |links| links.entry(peer).or_default())
    }

    pub fn is_leaving(&self) -> bool {
        self.leaving_since.get().is_some()
    }

    /// Tells the pacer that writes of this age are on their way to the array, until the result is dropped.
    pub fn batch_under_way(&self, since: Time) -> impl Sized {
        let key = (since, self.io.serial());
        self.pacer.borrow_mut().batches.insert(key);
        Finally(move || _ = self.pacer.borrow_mut().batches.remove(&key))
    }

    pub fn touch(&self, disk: DiskId) {
        self.agenda.borrow_mut().touched.insert(disk);
    }

    pub fn touch_throttled(&self) {
        let agenda = &mut *self.agenda.borrow_mut();
        agenda.touched.append(&mut agenda.throttled);
    }
}
