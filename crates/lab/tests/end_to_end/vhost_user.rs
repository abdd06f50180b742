//! vhost-user with an outside driver, libblkio. `virtual_machines` has it under a real guest.

use crate::harness::{Cluster, PATIENCE, assert_same, wait_until};
use blkio::{Blkio, Blkioq, Completion, MemoryRegion, ReqFlags};
use blockpool_lab::cluster::Node;
use rustix::mm::{MapFlags, ProtFlags, mmap};
use std::io::{Read, Write};
use std::mem::MaybeUninit;
use std::os::fd::AsRawFd;
use std::os::unix::net::UnixStream;

/// More than a connection's budget, so it goes in pieces.
const LONG_BYTES: usize = 6 << 20;
/// More than an NBD request may have.
const BUFFER_BYTES: usize = 33 << 20;
const NONE: ReqFlags = ReqFlags::empty();

struct Driver {
    queue: Blkioq,
    buffer: *mut u8,
    driver: Blkio,
}

impl Driver {
    fn open(socket: &str, read_only: bool) -> blkio::Result<Driver> {
        let mut driver = Blkio::new("virtio-blk-vhost-user")?;
        driver.set_str("path", socket.trim())?;
        driver.set_bool("read-only", read_only)?;
        driver.connect()?;
        let (queue, memory) = (driver.start()?.queues.remove(0), driver.alloc_mem_region(BUFFER_BYTES)?);
        driver.map_mem_region(&memory)?;
        Ok(Driver { queue, buffer: memory.addr as *mut u8, driver })
    }

    fn succeeds(&mut self, request: impl FnOnce(&mut Blkioq, *mut u8)) -> bool {
        request(&mut self.queue, self.buffer);
        let (mut completion, mut patience) = ([MaybeUninit::<Completion>::uninit()], PATIENCE);
        assert_eq!(self.queue.do_io(&mut completion, 1, Some(&mut patience), None).unwrap(), 1);
        // SAFETY: `do_io` has filled it in.
        unsafe { completion[0].assume_init_ref() }.ret == 0
    }

    fn bytes(&mut self, length: usize) -> &mut [u8] {
        // SAFETY: the memory lives as long as `self`, and no request is open.
        &mut (unsafe { std::slice::from_raw_parts_mut(self.buffer, BUFFER_BYTES) })[..length]
    }

    fn write(&mut self, offset: u64, data: &[u8]) -> bool {
        self.bytes(data.len()).copy_from_slice(data);
        self.succeeds(|queue, buffer| queue.write(offset, buffer, data.len(), 0, NONE))
    }

    fn read(&mut self, offset: u64, length: usize) -> Vec<u8> {
        self.bytes(length).fill(0xee);
        assert!(self.succeeds(|queue, buffer| queue.read(offset, buffer, length, 0, NONE)));
        self.bytes(length).into()
    }
}

#[test]
fn a_driver_writes_zeroes_and_reads_until_its_attachment_ends() {
    let cluster = Cluster::start();
    cluster.ok("disk create d --size 8M");
    let mut driver = Driver::open(&cluster.ok("disk attach d --host host-0 --as vm --vhost-user"), false).unwrap();
    let mut content = Vec::from_iter((0..LONG_BYTES).map(|_| rand::random::<u8>()));
    assert!(driver.write(512, &content));
    assert!(driver.succeeds(|queue, _| queue.write_zeroes(1024, 9216, 0, ReqFlags::NO_UNMAP)));
    assert!(driver.succeeds(|queue, _| queue.write_zeroes(20480, 512, 0, NONE)));
    assert!(driver.succeeds(|queue, _| queue.discard(1 << 20, 1 << 20, 0, NONE)));
    assert!(driver.succeeds(|queue, _| queue.flush(0, NONE)));
    [(1024, 9216), (20480, 512), (1 << 20, 1 << 20)]
        .iter()
        .for_each(|(at, length)| content[at - 512..][..*length].fill(0));
    assert_same("what the driver reads", &driver.read(512, LONG_BYTES), &content);
    assert_same("what NBD reads", &cluster.connect(1, "d").read(512, LONG_BYTES), &content);
    assert!(!driver.write(8 << 20, &[1; 512]));
    let shown: serde_json::Value = serde_json::from_str(&cluster.ok("disk show d --json")).unwrap();
    assert!(shown["recent"]["reads"]["bytes"] == LONG_BYTES && shown["last_boot"]["host"] == "host-0", "{shown:#}");

    assert!(cluster.fails("disk attach d --host host-1").contains("in use"));
    cluster.attach_on(1, "d");
    assert!(!driver.write(512, &[1; 512]));

    let pinned = cluster.ok("disk uri d --host host-2 --vhost-user");
    cluster.kill(Node::Host(2)).and_then(|_| cluster.restart(Node::Host(2))).unwrap();
    assert!(Driver::open(&pinned, false).is_err());
    assert_same("what a reader gets", &Driver::open(&pinned, true).unwrap().read(512, 65536), &content[..65536]);

    let long_name = "n".repeat(100);
    cluster.ok(&format!("disk create {long_name} --size 1M"));
    assert!(cluster.fails(&format!("disk attach {long_name} --host host-0 --vhost-user")).contains("use NBD"));
    assert_eq!(cluster.disk(&long_name)["attachments"], serde_json::json!([]));
}

#[test]
fn a_driver_gets_a_growth_on_its_connection_and_may_send_requests_of_any_length() {
    let cluster = Cluster::start();
    cluster.ok("disk create d --size 1M");
    let mut driver = Driver::open(&cluster.ok("disk attach d --host host-0 --vhost-user"), false).unwrap();
    cluster.ok("disk resize d --size 40M");
    wait_until("the new part can be written", || driver.write(39 << 20, &[1; 512]));
    let content = Vec::from_iter((0..BUFFER_BYTES).map(|at| (at % 251) as u8));
    assert!(driver.write(512, &content));
    assert_same("what the driver reads", &driver.read(512, BUFFER_BYTES), &content);
}

#[test]
fn a_write_from_memory_that_is_mapped_privately_fails() {
    let cluster = Cluster::start();
    cluster.ok("disk create d --size 1M");
    let mut driver = Driver::open(&cluster.ok("disk attach d --host host-0 --vhost-user"), false).unwrap();
    assert!(driver.write(0, &[1; 4096]));
    let file = rustix::fs::memfd_create("private", rustix::fs::MemfdFlags::CLOEXEC).unwrap();
    rustix::fs::ftruncate(&file, 4096).unwrap();
    // SAFETY: the mapping is new, has so many bytes, and is never unmapped.
    let page = unsafe {
        let page = mmap(std::ptr::null_mut(), 4096, ProtFlags::READ | ProtFlags::WRITE, MapFlags::PRIVATE, &file, 0);
        page.map(|it| it.cast::<u8>()).inspect(|page| page.write_bytes(2, 4096)).unwrap()
    };
    let (addr, fd) = (page.addr(), file.as_raw_fd());
    driver.driver.map_mem_region(&MemoryRegion { addr, iova: 0, len: 4096, fd, fd_offset: 0, flags: 0 }).unwrap();
    assert!(!driver.succeeds(|queue, _| queue.write(0, page, 4096, 0, NONE)));
    assert_eq!(driver.read(0, 4096), [1; 4096]);
}

#[test]
fn a_front_end_that_comes_back_is_answered_while_the_array_hangs() {
    const GET_FEATURES: [u32; 3] = [1, 1, 0];
    const READ_ONLY: u8 = 1 << 5;
    let cluster = Cluster::start();
    cluster.ok("disk create d --size 1M");
    let socket = cluster.ok("disk uri d --host host-0 --vhost-user");
    let mut driver = Driver::open(&socket, true).unwrap();
    driver.read(0, 512);
    cluster.pause(Node::Array);
    cluster.restart(Node::Host(0)).unwrap();
    let (mut front_end, mut reply) = (UnixStream::connect(socket.trim()).unwrap(), [0; 20]);
    front_end.set_read_timeout(Some(PATIENCE)).unwrap();
    front_end.write_all(GET_FEATURES.map(u32::to_ne_bytes).as_flattened()).unwrap();
    front_end.read_exact(&mut reply).unwrap();
    assert_ne!(reply[12] & READ_ONLY, 0);
    cluster.resume(Node::Array);
}
