//! Another process's memory in this one's address space.
//!
//! Its owner may truncate it, and the next access then raises SIGBUS. Under [`guarded`], the handler puts blank pages in
//! its place, so the access ends, and the caller gets an error in the place of what it has read.

use crate::invalid;
use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap, mmap_anonymous, munlock, munmap};
use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::io;
use std::os::fd::OwnedFd;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed, Ordering::SeqCst, compiler_fence};
use std::sync::{LazyLock, Once, mpsc};

/// All of a process's mappings together leave it half of its address space, and half of the kernel's usual count.
const MAX_BYTES: usize = 1 << 46;
const MAX_COUNT: usize = 1 << 15;
/// Each mapping counts as at least this long, so one sum bounds both.
const LEAST_CHARGE_BYTES: usize = MAX_BYTES / MAX_COUNT;
const READ_AND_WRITE: ProtFlags = ProtFlags::READ.union(ProtFlags::WRITE);

static CHARGED_BYTES: AtomicUsize = AtomicUsize::new(0);
static HANDLER: Once = Once::new();

thread_local! {
    static GUARDED: Cell<Option<*const dyn Mappings>> = const { Cell::new(None) };
}

pub trait Mappings {
    /// It runs in a signal's handler, so it must neither allocate nor lock.
    fn mapping_at(&self, address: usize) -> Option<&Mapping>;
    /// Set once any of them has been replaced.
    fn is_truncated(&self) -> &AtomicBool;
}

pub struct Mapping {
    start: usize,
    length: usize,
    /// Where the part that was asked for begins.
    offset: usize,
}

impl Mapping {
    pub fn new(file: &OwnedFd, offset: u64, length: u64) -> io::Result<Mapping> {
        // Only tmpfs and hugetlbfs know of seals. A page of any other file could take for ever to come.
        rustix::fs::fcntl_get_seals(file)
            .map_err(|_| invalid("the guest's memory must be a memfd, or a file on tmpfs or hugetlbfs"))?;
        let stat = rustix::fs::fstat(file)?;
        let end = offset.checked_add(length).filter(|end| length > 0 && *end <= stat.st_size as u64);
        let end = end.ok_or_else(|| invalid("a region of the guest's memory lies outside its file"))?;
        // Huge pages are mapped only whole.
        let length = (end as usize).next_multiple_of(stat.st_blksize as usize);
        let charge = |bytes: usize| bytes.checked_add(charge_for(length)).filter(|sum| *sum <= MAX_BYTES);
        CHARGED_BYTES.fetch_update(Relaxed, Relaxed, charge).map_err(|_| invalid("this host maps too much memory"))?;
        HANDLER.call_once(install_handler);
        // SAFETY: the kernel chooses the place, so nothing is replaced. The other calls change no content.
        let start = unsafe {
            let start = mmap(std::ptr::null_mut(), length, READ_AND_WRITE, MapFlags::SHARED, file, 0)
                .inspect_err(|_| _ = CHARGED_BYTES.fetch_sub(charge_for(length), Relaxed))?;
            // A process that locks its own memory must not lock the guest's, nor give it to a child.
            _ = (munlock(start, length), madvise(start, length, Advice::LinuxDontFork));
            start
        };
        Ok(Mapping { start: start.expose_provenance(), length, offset: offset as usize })
    }

    pub fn as_ptr(&self) -> *mut u8 {
        std::ptr::with_exposed_provenance_mut(self.start + self.offset)
    }

    pub fn contains(&self, address: usize) -> bool {
        address.wrapping_sub(self.start) < self.length
    }
}

/// Whether this process has ever had a guest's memory.
pub fn has_mapped_memory() -> bool {
    HANDLER.is_completed()
}

fn charge_for(length: usize) -> usize {
    length.max(LEAST_CHARGE_BYTES)
}

/// Whoever unmaps an ended guest's memory last has to free it, which takes about 0.1 s for each GiB.
impl Drop for Mapping {
    fn drop(&mut self) {
        fn unmap((start, length): (usize, usize)) {
            // SAFETY: the mapping's owner has been dropped, and with it all that pointed there.
            _ = unsafe { munmap(std::ptr::with_exposed_provenance_mut(start), length) };
            CHARGED_BYTES.fetch_sub(charge_for(length), Relaxed);
        }
        static UNMAPPER: LazyLock<mpsc::Sender<(usize, usize)>> = LazyLock::new(|| {
            let (sender, ranges) = mpsc::channel();
            _ = std::thread::Builder::new().name("unmap".into()).spawn(move || ranges.into_iter().for_each(unmap));
            sender
        });
        UNMAPPER.send((self.start, self.length)).unwrap_or_else(|unsent| unmap(unsent.0));
    }
}

/// Every access to the mappings must be made by such a `work`.
pub fn guarded<T>(mappings: &(impl Mappings + 'static), work: impl FnOnce() -> T) -> io::Result<T> {
    struct Restore(Option<*const dyn Mappings>);
    impl Drop for Restore {
        fn drop(&mut self) {
            compiler_fence(SeqCst);
            GUARDED.set(self.0);
        }
    }
    let restore = Restore(GUARDED.replace(Some(mappings)));
    compiler_fence(SeqCst);
    let outcome = work();
    drop(restore);
    if mappings.is_truncated().load(SeqCst) {
        Err(invalid("the guest's memory has been truncated"))
    } else {
        Ok(outcome)
    }
}

fn install_handler() {
    // SAFETY: all zeros is a valid action, and the handler has the signature that `SA_SIGINFO` asks for.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        action.sa_sigaction = (handle_bus_error as *const ()).addr();
        action.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK;
        libc::sigaction(libc::SIGBUS, &action, std::ptr::null_mut());
    }
}

extern "C" fn handle_bus_error(signal: c_int, info: *mut libc::siginfo_t, _: *mut c_void) {
    // SAFETY: the kernel gives `info`. `GUARDED` is set only while its mappings are borrowed. Those are read only through
    // volatile accesses, so their content may change.
    unsafe {
        if let Some(mappings) = GUARDED.get().map(|it| &*it)
            && let Some(Mapping { start, length, .. }) = mappings.mapping_at((*info).si_addr().addr())
        {
            mappings.is_truncated().store(true, SeqCst);
            let flags = MapFlags::PRIVATE | MapFlags::FIXED | MapFlags::NORESERVE;
            if mmap_anonymous(std::ptr::with_exposed_provenance_mut(*start), *length, READ_AND_WRITE, flags).is_ok() {
                return;
            }
        }
        // It is none of ours, and ends the process as it would have.
        libc::signal(signal, libc::SIG_DFL);
        libc::raise(signal);
    }
}
