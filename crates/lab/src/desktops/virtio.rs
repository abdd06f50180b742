//! A virtio driver in user space, which talks vhost-user-blk and shares no code with the server that it measures.

use std::collections::VecDeque;
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::BorrowedFd;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use blkio::{Blkio, Blkioq, Completion, Errno, ReqFlags};

use super::connection::{Reply, Transport};
use super::desktop::MAX_IN_FLIGHT;
use crate::content::REGION_BYTES;
use blockpool_workload::trace::Kind;

/// No step is longer than a region.
const BUFFER_BYTES: usize = REGION_BYTES as usize;

#[derive(Clone, Copy)]
struct Request {
    kind: Kind,
    cookie: u64,
    offset: u64,
    length: usize,
}

/// One queue, and numbered buffers in memory that is shared with the server.
pub struct Device {
    queue: Blkioq,
    buffers: usize,
    /// By buffer.
    requests: [Option<Request>; MAX_IN_FLIGHT],
    /// A server that polls would see a request as soon as it is in the queue, and so before a write's data.
    unsent: VecDeque<usize>,
    /// Buffers, each with its request's error.
    answers: VecDeque<(usize, u32)>,
    /// Owns the memory, so it is dropped last.
    _driver: Blkio,
}

impl Device {
    pub fn open(socket: &Path) -> Result<Device> {
        let mut driver = Blkio::new("virtio-blk-vhost-user")?;
        driver.set_str("path", &socket.to_string_lossy())?;
        driver.connect()?;
        let queue = driver.start()?.queues.pop().context("the device has no queue")?;
        let memory = driver.alloc_mem_region(MAX_IN_FLIGHT * BUFFER_BYTES)?;
        driver.map_mem_region(&memory)?;
        let (requests, unsent, answers) = Default::default();
        Ok(Device { queue, buffers: memory.addr, requests, unsent, answers, _driver: driver })
    }

    fn address(&self, buffer: usize, length: usize) -> *mut u8 {
        assert!(buffer < MAX_IN_FLIGHT && length <= BUFFER_BYTES);
        (self.buffers + buffer * BUFFER_BYTES) as *mut u8
    }

    /// For a buffer whose request is unsent or answered.
    fn bytes(&mut self, buffer: usize, length: usize) -> &mut [u8] {
        // SAFETY: the range lies within the mapped memory, which lives as long as `self`. The server uses a buffer only
        // during its request, and none can be sent while this borrow lasts.
        unsafe { std::slice::from_raw_parts_mut(self.address(buffer, length), length) }
    }

    /// Sends what is queued, and waits for an answer or for the time to pass.
    pub fn wait(&mut self, timeout: Duration) -> Result<()> {
        if self.requests.iter().all(Option::is_none) {
            std::thread::sleep(timeout);
            return Ok(());
        }
        self.exchange(1, timeout)
    }

    pub fn has_answers(&self) -> bool {
        !self.answers.is_empty()
    }

    /// From now on this counts each interrupt, for a caller that waits by itself.
    pub fn interrupts(&mut self) -> BorrowedFd<'_> {
        self.queue.set_completion_fd_enabled(true);
        // SAFETY: the queue keeps it open.
        unsafe { BorrowedFd::borrow_raw(self.queue.get_completion_fd().expect("the queue is not a polled one")) }
    }

    /// Sends what is queued, and takes the answers that are there.
    pub fn poll(&mut self) -> io::Result<()> {
        self.exchange(0, Duration::ZERO).map_err(io::Error::other)
    }

    fn exchange(&mut self, least_answers: usize, mut timeout: Duration) -> Result<()> {
        while let Some(buffer) = self.unsent.pop_front() {
            let Request { kind, offset, length, .. } = self.requests[buffer].expect("it is unsent");
            let (address, flags) = (self.address(buffer, length), ReqFlags::empty());
            match kind {
                Kind::Read | Kind::UncachedRead => self.queue.read(offset, address, length, buffer, flags),
                Kind::Write => self.queue.write(offset, address, length, buffer, flags),
                Kind::Flush => self.queue.flush(buffer, flags),
            }
        }
        let mut completions = [const { MaybeUninit::<Completion>::uninit() }; MAX_IN_FLIGHT];
        let count = match self.queue.do_io(&mut completions, least_answers, Some(&mut timeout), None) {
            Err(error) if error.errno() == Errno::TIME => 0,
            result => result?,
        };
        // SAFETY: `do_io` has filled in the first `count`.
        let completions = completions[..count].iter().map(|completion| unsafe { completion.assume_init_ref() });
        self.answers.extend(completions.map(|completion| (completion.user_data, completion.ret.unsigned_abs())));
        Ok(())
    }
}

impl Transport for Device {
    fn negotiate(&mut self) -> io::Result<bool> {
        Ok(true)
    }

    fn request(&mut self, kind: Kind, cookie: u64, offset: u64, length: u32) -> &mut [u8] {
        let buffer = self.requests.iter().position(Option::is_none).expect("a desktop has no more in flight");
        self.requests[buffer] = Some(Request { kind, cookie, offset, length: length as usize });
        self.unsent.push_back(buffer);
        self.bytes(buffer, if kind == Kind::Write { length as usize } else { 0 })
    }

    fn reply(&mut self, data_bytes: impl Fn(u64) -> Option<usize>) -> io::Result<Option<Reply<'_>>> {
        let Some((buffer, error)) = self.answers.pop_front() else { return Ok(None) };
        let Request { cookie, .. } =
            self.requests[buffer].take().ok_or_else(|| io::Error::other("a second answer came"))?;
        Ok(Some(Reply { cookie, error, data: self.bytes(buffer, data_bytes(cookie).unwrap_or(0)) }))
    }
}
