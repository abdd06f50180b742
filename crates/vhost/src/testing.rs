//! A front end and its guest, for tests and the fuzzer. It panics where a real one would report an error.

use crate::messages::{encode, send_with_files};
use crate::{Device, Disk, FindPrivateMappings, OpenLogs};
use rustix::event::{EventfdFlags, eventfd};
use rustix::fs::{MemfdFlags, memfd_create};
use std::fs::File;
use std::io::{self, Read};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::os::unix::net::UnixStream;
use std::sync::{Arc, Mutex};
pub use vhost::vhost_user::message::FrontendReq;
use vhost::vhost_user::message::VhostUserHeaderFlag;

pub const MEMORY_BYTES: u64 = 1 << 20;
pub const DISK_BYTES: u64 = 1 << 20;
pub const RING_SIZE: u16 = 16;
/// The ring and the requests' headers lie close together, so that a short input covers them all.
pub const DESCRIPTORS: u64 = 0x1000;
pub const AVAILABLE: u64 = 0x1100;
pub const USED: u64 = 0x1130;
pub const HEADERS: u64 = 0x11c0;
/// The front end has the memory here.
pub const USER_ADDRESS: u64 = 1 << 40;

pub fn shared_memory(bytes: u64) -> File {
    let file = File::from(memfd_create("guest", MemfdFlags::CLOEXEC).unwrap());
    file.set_len(bytes).unwrap();
    file
}

pub struct Guest {
    pub memory: File,
    pub kick: OwnedFd,
    pub call: OwnedFd,
    pub socket: Option<UnixStream>,
    /// What each standby would have been started with.
    pub lifelines: Arc<Mutex<Vec<UnixStream>>>,
    /// What its next device is made with.
    pub size_bytes: Option<u64>,
    pub open_logs: Option<OpenLogs>,
    pub find_private_mappings: Option<FindPrivateMappings>,
}

impl Default for Guest {
    fn default() -> Guest {
        let [kick, call] = [(); 2].map(|()| eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK).unwrap());
        Guest {
            memory: shared_memory(MEMORY_BYTES),
            kick,
            call,
            socket: None,
            lifelines: Arc::default(),
            size_bytes: Some(DISK_BYTES),
            open_logs: None,
            find_private_mappings: None,
        }
    }
}

impl Guest {
    /// Gives a new device that has the memory and one started ring.
    pub fn connect(&mut self, read_only: bool) -> Device {
        let (ours, theirs) = UnixStream::pair().unwrap();
        ours.set_nonblocking(true).unwrap();
        self.socket = Some(ours);
        let disk = Disk {
            name: "disk".into(),
            size_bytes: self.size_bytes,
            read_only,
            serial: "serial".into(),
            open_logs: self.open_logs.clone(),
        };
        let (features, user) = (disk.features(), |address| USER_ADDRESS + address);
        let lifelines = self.lifelines.clone();
        let start_standby = Box::new(move |lifeline| {
            lifelines.lock().unwrap().push(lifeline);
            Ok(())
        });
        let mut device =
            Device::new(Arc::new(theirs), disk, start_standby, self.find_private_mappings.clone()).unwrap();
        self.send(FrontendReq::SET_FEATURES, &[features], None);
        self.change_region(FrontendReq::ADD_MEM_REG, 0, MEMORY_BYTES);
        self.send(FrontendReq::SET_VRING_NUM, &[u64::from(RING_SIZE) << 32], None);
        self.send(FrontendReq::SET_VRING_ADDR, &[0, user(DESCRIPTORS), user(USED), user(AVAILABLE), 0], None);
        self.send(FrontendReq::SET_VRING_CALL, &[0], Some(self.call.as_fd()));
        self.send(FrontendReq::SET_VRING_KICK, &[0], Some(self.kick.as_fd()));
        device.attend().unwrap();
        device
    }

    pub fn change_region(&self, change: FrontendReq, start: u64, length: u64) {
        self.send(change, &[0, start, length, USER_ADDRESS + start, start], Some(self.memory.as_fd()));
    }

    pub fn send(&self, kind: impl Into<u32>, words: &[u64], file: Option<BorrowedFd>) {
        let body = Vec::from_iter(words.iter().flat_map(|word| word.to_ne_bytes()));
        self.send_bytes(&encode(kind, VhostUserHeaderFlag::empty(), &body), file).unwrap();
    }

    pub fn send_bytes(&self, bytes: &[u8], file: Option<BorrowedFd>) -> io::Result<usize> {
        send_with_files(self.socket.as_ref().unwrap(), bytes, file.as_slice())
    }

    /// The body of the reply that has come, if any.
    pub fn reply(&self) -> Option<Vec<u8>> {
        let mut bytes = [0; 512];
        let length = self.socket.as_ref().unwrap().read(&mut bytes).ok()?;
        bytes.get(12..length).map(Vec::from)
    }

    pub fn put(&self, address: u64, bytes: &[u8]) {
        self.memory.write_all_at(bytes, address).unwrap();
    }

    pub fn get(&self, address: u64, length: usize) -> Vec<u8> {
        let mut bytes = vec![0; length];
        self.memory.read_exact_at(&mut bytes, address).unwrap();
        bytes
    }

    pub fn get_index(&self, address: u64) -> u16 {
        u16::from_le_bytes(self.get(address, 2).try_into().unwrap())
    }

    /// Each of the five places has three descriptors, a header, a status, and 64 KiB for its data.
    pub fn data_of(place: u16) -> u64 {
        (u64::from(place) + 1) << 16
    }

    pub fn status_of(place: u16) -> u64 {
        HEADERS + 32 * u64::from(place) + 16
    }

    /// `kind` is virtio's number. Only a read's data and the serial's are the device's to write.
    pub fn submit(&self, place: u16, kind: u32, sector: u64, length: u32) {
        const NEXT: u16 = 1;
        const WRITE: u16 = 2;
        let (head, header) = (3 * place, Guest::status_of(place) - 16);
        self.put(header, [u64::from(kind), sector, u64::MAX].map(u64::to_le_bytes).as_flattened());
        let data_flags = if matches!(kind, 0 | 8) { NEXT | WRITE } else { NEXT };
        let parts = [(header, 16, NEXT), (Guest::data_of(place), length, data_flags), (header + 16, 1, WRITE)];
        for (index, (address, length, flags)) in (head..).zip(parts) {
            let rest = u64::from(length) | u64::from(flags) << 32 | u64::from(index + 1) << 48;
            self.put(DESCRIPTORS + 16 * u64::from(index), [address, rest].map(u64::to_le_bytes).as_flattened());
        }
        let index = self.get_index(AVAILABLE + 2);
        self.put(AVAILABLE + 4 + 2 * u64::from(index % RING_SIZE), &head.to_le_bytes());
        self.put(AVAILABLE + 2, &index.wrapping_add(1).to_le_bytes());
    }

    /// The places of the requests that have ended, in order. For a ring that has not wrapped.
    pub fn ended(&self) -> Vec<u16> {
        (0..self.get_index(USED + 2)).map(|index| self.get_index(USED + 4 + 8 * u64::from(index)) / 3).collect()
    }
}
