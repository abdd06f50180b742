//! The daemon's standing with the operating system.

use procfs::process::Process;
use rustix::mm::{MlockAllFlags, mlockall};
use rustix::process::{DumpableBehavior, Resource, Rlimit, getrlimit, set_dumpable_behavior, setrlimit};
use rustix::time::{ClockId, clock_gettime};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

#[derive(Clone, Copy, Debug)]
pub struct Usage {
    pub cpu: Duration,
    pub rss_bytes: u64,
    pub peak_rss_bytes: u64,
}

/// Keeps guests' data out of swap and core dumps, and allows a descriptor for every client and link.
pub fn prepare() {
    let files = getrlimit(Resource::Nofile);
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files }) {
        tracing::warn!(%error, "can't raise the limit on open files");
    }
    let no_dumps = setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) });
    if let Err(error) = no_dumps.and(set_dumpable_behavior(DumpableBehavior::NotDumpable)) {
        tracing::warn!(%error, "can't turn core dumps off, so one could hold guests' data");
    }
    if let Err(error) = lock_memory() {
        tracing::warn!(%error, "guests' data may be swapped out; grant CAP_IPC_LOCK or set LimitMEMLOCK=infinity");
    }
}

/// A closed terminal or a request to reload must not be a crash. There is nothing to reload.
pub fn ignore_hangups() {
    // SAFETY: no handler is installed.
    unsafe { libc::signal(libc::SIGHUP, libc::SIG_IGN) };
}

/// Call before reporting a fatal error. Standard error may have a reader that has stalled, and a daemon that waited for
/// it would never be restarted (R30).
pub fn end_soon() {
    const SECONDS: u32 = 10;
    // SAFETY: the signal has no handler, and ends the process.
    unsafe { libc::alarm(SECONDS) };
}

pub fn end_soon_after_fatal_panics() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        if cfg!(panic = "abort") || std::thread::current().name() == Some("main") {
            end_soon();
        }
        report(panic);
    }));
}

/// Signals that ask the daemon to end often reach its whole group, and its writer and standbys must outlast it.
pub fn prepare_helper(name: &std::ffi::CStr) {
    for signal in [libc::SIGHUP, libc::SIGINT, libc::SIGQUIT, libc::SIGTERM] {
        // SAFETY: no handler is installed.
        unsafe { libc::signal(signal, libc::SIG_IGN) };
    }
    _ = rustix::thread::set_name(name);
    prepare();
}

/// Under a finite limit locking would succeed now, and make an allocation fail later with dirty data in memory. So
/// such a limit is first lowered to nothing, which only a process that the limit doesn't bind gets past.
fn lock_memory() -> rustix::io::Result<()> {
    let maximum = getrlimit(Resource::Memlock).maximum;
    setrlimit(Resource::Memlock, Rlimit { current: maximum.map(|_| 0), maximum })?;
    mlockall(MlockAllFlags::CURRENT | MlockAllFlags::FUTURE | MlockAllFlags::ONFAULT)
}

/// Lets go of the program's pages, some megabytes of which only the start has needed. The others come back from the page
/// cache as they are used.
pub fn release_code() {
    let here = release_code as fn() as usize as u64;
    let maps = Process::myself().and_then(|me| me.maps()).into_iter().flatten();
    for (start, end) in maps.map(|map| map.address).filter(|(start, end)| (*start..*end).contains(&here)) {
        // SAFETY: the mapping is the program's code, which is never written, so it comes back as it was.
        unsafe { libc::madvise(start as *mut libc::c_void, (end - start) as usize, libc::MADV_DONTNEED_LOCKED) };
    }
}

/// Cheap enough for the driver.
pub fn resident_bytes() -> usize {
    if blockpool_vhost::has_mapped_memory() {
        return usage().rss_bytes as usize;
    }
    let pages = Process::myself().and_then(|me| me.statm()).map_or(0, |sizes| sizes.resident);
    pages as usize * rustix::param::page_size()
}

/// The guests' memory that is mapped for vhost-user is left out. The kernel's peak has it, so from then on the peak is
/// that of these readings.
pub fn usage() -> Usage {
    static PEAK_KIB: AtomicU64 = AtomicU64::new(0);
    let status = Process::myself().and_then(|me| me.status());
    let [mut rss_kib, mut peak_kib, shared_kib] =
        status.map_or([0; 3], |it| [it.vmrss, it.vmhwm, it.rssshmem].map(Option::unwrap_or_default));
    if blockpool_vhost::has_mapped_memory() {
        rss_kib = rss_kib.saturating_sub(shared_kib);
        peak_kib = rss_kib;
    }
    let cpu = clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default();
    Usage { cpu, rss_bytes: rss_kib << 10, peak_rss_bytes: PEAK_KIB.fetch_max(peak_kib, Relaxed).max(peak_kib) << 10 }
}

pub fn tell_systemd(state: sd_notify::NotifyState) {
    if let Err(error) = sd_notify::notify(&[state]) {
        tracing::warn!(%error, "can't notify systemd");
    }
}
