//! What other threads tell a device.

use crate::memory::PrivateMapping;
use rustix::event::{EventfdFlags, eventfd};
use std::io;
use std::os::fd::OwnedFd;
use std::sync::{Arc, Mutex, MutexGuard, Weak};

#[derive(Default)]
pub struct News {
    pub size_bytes: Option<u64>,
    pub serial: Option<String>,
    pub may_have_left: Option<bool>,
    pub private_mappings: Option<Vec<PrivateMapping>>,
}

/// The device's end.
pub struct Letterbox {
    news: Mutex<News>,
    /// Each piece of news is an edge.
    pub bell: OwnedFd,
}

impl Letterbox {
    pub fn new() -> io::Result<Arc<Letterbox>> {
        let bell = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        Ok(Arc::new(Letterbox { news: Mutex::default(), bell }))
    }

    pub fn messenger(self: &Arc<Letterbox>) -> Messenger {
        Messenger(Arc::downgrade(self))
    }

    pub fn news(&self) -> MutexGuard<'_, News> {
        self.news.lock().expect("nothing panics under this lock")
    }
}

/// Each call makes the device readable. It does nothing once the device has ended.
#[derive(Clone)]
pub struct Messenger(Weak<Letterbox>);

impl Messenger {
    /// The guest is told now, or when it next runs. A disk never shrinks.
    pub fn raise_size(&self, size_bytes: u64) {
        self.post(|news| news.size_bytes = news.size_bytes.max(Some(size_bytes)));
    }

    pub fn set_serial(&self, serial: String) {
        self.post(|news| news.serial = Some(serial));
    }

    /// While this holds, a new device whose front end is migrating leaves the requests in its rings. QEMU 10 starts the
    /// rings of a VM that has left, and ends the log only if that VM runs again.
    pub fn set_may_have_left(&self, may_have_left: bool) {
        self.post(|news| news.may_have_left = Some(may_have_left));
    }

    pub fn has_device(&self) -> bool {
        self.0.strong_count() > 0
    }

    pub(crate) fn post(&self, add: impl FnOnce(&mut News)) {
        if let Some(letterbox) = self.0.upgrade() {
            add(&mut letterbox.news());
            _ = rustix::io::write(&letterbox.bell, &1u64.to_ne_bytes());
        }
    }
}
