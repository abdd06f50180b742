//! A guest's virtio driver, in user space: it replays reads as a desktop does, and checks every byte.

use std::mem::MaybeUninit;
use std::path::Path;
use std::rc::Rc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use blkio::{Blkio, Blkioq, Completion, Errno, ReqFlags};

use crate::content::{Image, REGION_BYTES};
use crate::desktops::{Latencies, Ledger, Playhead, Script, Step};

const MAX_IN_FLIGHT: usize = 16;
/// No step is longer than a region.
const BUFFER_BYTES: usize = REGION_BYTES as usize;
const ANSWER_LIMIT: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Boot {
    /// The time with a request outstanding.
    pub wait: Duration,
    pub latencies: Latencies,
}

pub fn boot(socket: &Path, image: Image, script: Rc<Script>) -> Result<Boot> {
    let (mut device, ledger, start) = (Device::open(socket)?, Ledger::new(image), Instant::now());
    let mut playhead = Playhead::start(script, Duration::ZERO);
    let mut in_flight: [Option<(Step, Duration)>; MAX_IN_FLIGHT] = [None; MAX_IN_FLIGHT];
    let (mut boot, mut waiting_since) = (Boot::default(), None);
    loop {
        let now = start.elapsed();
        let next = playhead.peek(now).zip(in_flight.iter().position(Option::is_none));
        let timeout = match next {
            Some(((due, step), buffer)) if due <= now => {
                playhead.advance();
                device.read(buffer, image.place(step.offset), step.length as usize);
                in_flight[buffer] = Some((step, now));
                waiting_since.get_or_insert(now);
                continue;
            }
            Some(((due, _), _)) if waiting_since.is_none() => {
                std::thread::sleep(due - now);
                continue;
            }
            Some(((due, _), _)) => due - now,
            None if waiting_since.is_some() => ANSWER_LIMIT,
            None => return Ok(boot),
        };
        let answered = device.wait(timeout)?;
        ensure!(next.is_some() || !answered.is_empty(), "QEMU gave no answer in {ANSWER_LIMIT:?}");
        let now = start.elapsed();
        for buffer in answered {
            let (step, sent) = in_flight[buffer].take().context("QEMU answered a request twice")?;
            boot.latencies.record(now - sent);
            playhead.finish(&step, now);
            let wrong = ledger.first_wrong(image.place(step.offset), device.bytes(buffer, step.length as usize), &[]);
            ensure!(wrong.is_none(), "the guest read wrong bytes at offset {}", wrong.unwrap_or_default());
        }
        if in_flight.iter().all(Option::is_none) {
            boot.wait += waiting_since.take().map_or(Duration::ZERO, |since| now - since);
        }
    }
}

/// One queue, and numbered buffers in memory that is shared with QEMU.
struct Device {
    queue: Blkioq,
    buffers: usize,
    /// Owns the memory, so it is dropped last.
    _driver: Blkio,
}

impl Device {
    fn open(socket: &Path) -> Result<Device> {
        let mut driver = Blkio::new("virtio-blk-vhost-user")?;
        driver.set_str("path", &socket.to_string_lossy())?;
        driver.connect()?;
        let queue = driver.start()?.queues.pop().context("the device has no queue")?;
        let memory = driver.alloc_mem_region(MAX_IN_FLIGHT * BUFFER_BYTES)?;
        driver.map_mem_region(&memory)?;
        Ok(Device { queue, buffers: memory.addr, _driver: driver })
    }

    fn address(&self, buffer: usize, length: usize) -> *mut u8 {
        assert!(buffer < MAX_IN_FLIGHT && length <= BUFFER_BYTES);
        (self.buffers + buffer * BUFFER_BYTES) as *mut u8
    }

    fn read(&mut self, buffer: usize, offset: u64, length: usize) {
        let address = self.address(buffer, length);
        self.queue.read(offset, address, length, buffer, ReqFlags::empty());
    }

    /// Sends what is queued, and gives the buffers whose reads have been answered.
    fn wait(&mut self, mut timeout: Duration) -> Result<Vec<usize>> {
        let mut completions = [const { MaybeUninit::<Completion>::uninit() }; MAX_IN_FLIGHT];
        let count = match self.queue.do_io(&mut completions, 1, Some(&mut timeout), None) {
            Err(error) if error.errno() == Errno::TIME => 0,
            result => result?,
        };
        let buffer = |completion: &MaybeUninit<Completion>| {
            // SAFETY: `do_io` has filled in the first `count`.
            let completion = unsafe { completion.assume_init_ref() };
            ensure!(completion.ret == 0, "a read failed with error {}", -completion.ret);
            Ok(completion.user_data)
        };
        completions[..count].iter().map(buffer).collect()
    }

    /// For a buffer whose read has been answered.
    fn bytes(&self, buffer: usize, length: usize) -> &[u8] {
        // SAFETY: the range lies within the mapped memory, which lives as long as `self`. QEMU writes to a buffer only
        // during a read, and a new one can't begin while this borrow lasts.
        unsafe { std::slice::from_raw_parts(self.address(buffer, length), length) }
    }
}
