//! vhost-user with an outside driver, libblkio. `virtual_machines` has it under a real guest.

use crate::harness::{Cluster, PATIENCE, assert_same};
use blkio::{Blkio, Blkioq, Completion, ReqFlags};
use blockpool_lab::cluster::Node;
use std::mem::MaybeUninit;

/// More than a connection's budget, so it goes in pieces.
const LONG_BYTES: usize = 6 << 20;
const NONE: ReqFlags = ReqFlags::empty();

struct Driver {
    queue: Blkioq,
    buffer: *mut u8,
    _driver: Blkio,
}

impl Driver {
    fn open(socket: &str, read_only: bool) -> blkio::Result<Driver> {
        let mut driver = Blkio::new("virtio-blk-vhost-user")?;
        driver.set_str("path", socket.trim())?;
        driver.set_bool("read-only", read_only)?;
        driver.connect()?;
        let (queue, memory) = (driver.start()?.queues.remove(0), driver.alloc_mem_region(LONG_BYTES)?);
        driver.map_mem_region(&memory)?;
        Ok(Driver { queue, buffer: memory.addr as *mut u8, _driver: driver })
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
        &mut (unsafe { std::slice::from_raw_parts_mut(self.buffer, LONG_BYTES) })[..length]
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
