//! One front end's connection to one disk.

use crate::disk::{Disk, MAX_RINGS};
use crate::invalid;
use crate::mapping::guarded;
use crate::memory::{Log, MAX_REGIONS, Memory};
use crate::messages::{Inbox, Message, post};
use crate::request::{Buffers, Request, Status, Tag};
use crate::ring::{Flaw, Layout, Ring};
use crate::standby::{Notes, StartStandby};
use rustix::event::Timespec;
use rustix::event::epoll::{self, EventData, EventFlags};
use slab::Slab;
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use vhost::vhost_user::message::{
    BackendReq, FrontendReq, VhostUserConfig, VhostUserHeaderFlag, VhostUserLog, VhostUserMemoryRegion,
    VhostUserProtocolFeatures, VhostUserSingleMemoryRegion, VhostUserVirtioFeatures, VhostUserVringAddr,
    VhostUserVringState,
};
use virtio_bindings::virtio_blk::VIRTIO_BLK_F_FLUSH;
use virtio_bindings::virtio_ring::VIRTIO_RING_F_EVENT_IDX;
use vm_memory::ByteValued;

/// These bound a device's memory, at about 200 KiB. Further requests wait in their rings.
const MAX_OPEN_REQUESTS: usize = 256;
const MAX_HELD_SEGMENTS: usize = 8192;
/// Of the messages, and of the requests that it answers itself, before other devices get their turn.
const STEPS_PER_TURN: usize = 32;
const MAX_CONFIG_BYTES: u32 = 256;
const SOCKET_TOKEN: u64 = 0;
const KICK_TOKEN: u64 = 1;

const PROTOCOL_FEATURES: VhostUserProtocolFeatures = VhostUserProtocolFeatures::MQ
    .union(VhostUserProtocolFeatures::LOG_SHMFD)
    .union(VhostUserProtocolFeatures::REPLY_ACK)
    .union(VhostUserProtocolFeatures::BACKEND_REQ)
    .union(VhostUserProtocolFeatures::CONFIG);

/// What the front end has said of one ring.
#[derive(Default)]
struct Queue {
    layout: Layout,
    /// It is started while it has this.
    kick: Option<OwnedFd>,
    call: Option<OwnedFd>,
    /// From its first use after a start. The front end's base counts only until then.
    ring: Option<Ring>,
    base: u32,
    /// The guest has broken its rules, so it takes no more requests until it is started again.
    is_broken: bool,
}

struct Open {
    queue: usize,
    buffers: Buffers,
    held_segments: usize,
}

/// It is readable while [`attend`](Device::attend) or [`take`](Device::take) has something to do. Any error ends it.
///
/// The requests that are open when it is dropped stay in their rings, and the next device takes them again.
pub struct Device {
    disk: Disk,
    memory: Memory,
    queues: Vec<Queue>,
    open: Slab<Open>,
    held_segments: usize,
    next_queue: usize,
    features: u64,
    /// The front end waits for this ring's open requests to end.
    stopping: Option<usize>,
    /// QEMU asks for the size only at its first connection.
    has_told_size: bool,
    /// libblkio says so first, and QEMU only once the features are agreed.
    has_owner: bool,
    has_complained: bool,
    /// None of its rings has run yet.
    is_new: bool,
    start_standby: StartStandby,
    /// For messages to the front end.
    back_channel: Option<OwnedFd>,
    inbox: Inbox,
    poller: OwnedFd,
    /// The poller reports that the socket is writable, and so stays readable itself.
    is_awake: bool,
    socket: Arc<UnixStream>,
}

impl Device {
    /// The front end may take the rings back once the socket is closed. So keep no other reference to that.
    pub fn new(socket: Arc<UnixStream>, disk: Disk, start_standby: StartStandby) -> io::Result<Device> {
        let poller = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        epoll::add(&poller, &socket, EventData::new_u64(SOCKET_TOKEN), EventFlags::IN)?;
        Ok(Device {
            disk,
            memory: Memory::default(),
            queues: Vec::new(),
            open: Slab::new(),
            held_segments: 0,
            next_queue: 0,
            features: 0,
            stopping: None,
            has_told_size: false,
            has_owner: false,
            has_complained: false,
            is_new: true,
            start_standby,
            back_channel: None,
            inbox: Inbox::default(),
            poller,
            is_awake: false,
            socket,
        })
    }

    pub fn socket(&self) -> &UnixStream {
        &self.socket
    }

    /// Whether the guest sends no flushes, and so takes each write to include one.
    pub fn writes_through(&self) -> bool {
        self.features & 1 << VIRTIO_BLK_F_FLUSH == 0
    }

    /// Answers the front end. Call it whenever the device is readable.
    pub fn attend(&mut self) -> io::Result<()> {
        let mut room = [MaybeUninit::uninit(); 16];
        let (events, _) = epoll::wait(&self.poller, &mut room, Some(&Timespec::default()))?;
        let is_message =
            |event: &epoll::Event| { event.data }.u64() == SOCKET_TOKEN && { event.flags } != EventFlags::OUT;
        for _ in 0..if events.iter().any(is_message) { STEPS_PER_TURN } else { 0 } {
            let Some(mut message) = self.inbox.receive(&self.socket)? else { break };
            self.memory.tell_standby(|it| it.set_question(Some(&message)))?;
            match self.answer(&mut message)? {
                Some(body) => self.reply(message.kind, &body)?,
                None if message.wants_acknowledgement => self.reply(message.kind, &[0; 8])?,
                None if self.stopping.is_none() => self.memory.tell_standby(|it| it.set_question(None))?,
                None => self.finish_stopping()?,
            }
        }
        Ok(())
    }

    /// The next request, from each ring in turn.
    pub fn take(&mut self) -> io::Result<Option<Request>> {
        let (mut empty_rings, mut answered) = (0, 0);
        while empty_rings < self.queues.len() && answered < STEPS_PER_TURN && self.has_room() {
            let queue = self.next_queue;
            self.next_queue = (queue + 1) % self.queues.len();
            let take = |ring: &mut Ring, memory: &Memory| ring.take(memory)?.map(Buffers::of).transpose();
            let Some(Some(mut buffers)) = self.on_serving_ring(queue, take)? else {
                empty_rings += 1;
                continue;
            };
            let (tag, held_segments) = (Tag(self.open.vacant_key()), buffers.held_segments());
            let understood = guarded(&self.memory, || buffers.understand(&self.memory, &self.disk, tag))?;
            self.held_segments += held_segments;
            self.open.insert(Open { queue, buffers, held_segments });
            match understood {
                Ok(request) => return Ok(Some(request)),
                Err(status) => self.end_with(tag, status)?,
            }
            (empty_rings, answered) = (0, answered + 1);
        }
        Ok(None)
    }

    /// Copies the next bytes of a write. The guest can't change the copy.
    pub fn copy_from_guest(&mut self, Tag(tag): Tag, room: &mut [u8]) -> io::Result<()> {
        guarded(&self.memory, || self.open[tag].buffers.read(&self.memory, room))?.map_err(invalid)
    }

    /// For the next bytes of a read.
    pub fn copy_to_guest(&mut self, Tag(tag): Tag, bytes: &[u8]) -> io::Result<()> {
        guarded(&self.memory, || self.open[tag].buffers.write(&self.memory, bytes))?.map_err(invalid)
    }

    /// The guest may not notice until [`interrupt`](Device::interrupt).
    pub fn end(&mut self, tag: Tag, has_succeeded: bool) -> io::Result<()> {
        self.end_with(tag, if has_succeeded { Status::Done } else { Status::Failed })
    }

    /// Tells the guest of the requests that have ended, if it wants that.
    pub fn interrupt(&mut self) -> io::Result<()> {
        for queue in 0..self.queues.len() {
            if self.on_ring(queue, Ring::needs_interrupt)? == Some(true) {
                self.queues[queue].call();
            }
        }
        Ok(())
    }

    /// Call it before each wait. The device stays readable if the caller is busy, or wants requests and there are some.
    pub fn rest(&mut self, wants_requests: bool, is_busy: bool) -> io::Result<()> {
        self.interrupt()?;
        let mut stays_awake = is_busy;
        for queue in 0..if wants_requests && self.has_room() { self.queues.len() } else { 0 } {
            stays_awake |= self.on_serving_ring(queue, Ring::await_kick)? == Some(true);
        }
        if std::mem::replace(&mut self.is_awake, stays_awake) != stays_awake {
            let interest = if stays_awake { EventFlags::IN | EventFlags::OUT } else { EventFlags::IN };
            epoll::modify(&self.poller, &self.socket, EventData::new_u64(SOCKET_TOKEN), interest)?;
        }
        Ok(())
    }

    fn has_room(&self) -> bool {
        self.open.len() < MAX_OPEN_REQUESTS && self.held_segments < MAX_HELD_SEGMENTS
    }

    fn end_with(&mut self, Tag(tag): Tag, status: Status) -> io::Result<()> {
        let Open { queue, buffers, held_segments } = self.open.remove(tag);
        self.held_segments -= held_segments;
        // The ring may be in another region, and must not announce a status that was lost.
        let written = guarded(&self.memory, || buffers.write_status(&self.memory, status))?;
        self.on_ring(queue, |ring, memory| ring.end(memory, buffers.head, written?))?;
        self.finish_stopping()
    }

    /// None if it is stopped, or the work has broken it.
    fn on_ring<T>(
        &mut self,
        queue: usize,
        work: impl FnOnce(&mut Ring, &Memory) -> Result<T, Flaw>,
    ) -> io::Result<Option<T>> {
        let Some(ring) = &mut self.queues[queue].ring else { return Ok(None) };
        let outcome = guarded(&self.memory, || work(ring, &self.memory))?;
        Ok(outcome.map_err(|flaw| self.note_broken(queue, flaw)).ok())
    }

    /// The same, if it may take requests.
    fn on_serving_ring<T>(
        &mut self,
        index: usize,
        work: impl FnOnce(&mut Ring, &Memory) -> Result<T, Flaw>,
    ) -> io::Result<Option<T>> {
        let queue = &mut self.queues[index];
        if queue.kick.is_none() || queue.is_broken || self.stopping.is_some() || !self.memory.may_be_written() {
            return Ok(None);
        }
        if queue.ring.is_none() {
            self.is_new = false;
            let has_event_index = self.features & 1 << VIRTIO_RING_F_EVENT_IDX != 0;
            match guarded(&self.memory, || Ring::resume(&self.memory, index, queue.layout, has_event_index))? {
                Ok(ring) => queue.ring = Some(ring),
                Err(flaw) => self.note_broken(index, flaw),
            }
            // The last device may have died before an interrupt.
            self.queues[index].call();
        }
        self.on_ring(index, work)
    }

    fn note_broken(&mut self, queue: usize, flaw: Flaw) {
        self.queues[queue].is_broken = true;
        if !std::mem::replace(&mut self.has_complained, true) {
            tracing::warn!(disk = self.disk.serial, %flaw, "a guest has broken a ring, which waits for its reset");
        }
    }
}

/// The front end's messages.
impl Device {
    /// Gives the reply's body, for a message that has one now.
    fn answer(&mut self, message: &mut Message) -> io::Result<Option<Vec<u8>>> {
        use FrontendReq::*;
        let number = |value: u64| Ok(Some(value.to_ne_bytes().into()));
        if self.stopping.is_some() {
            return Err(invalid("the front end has not waited for a ring to stop"));
        }
        if !matches!(message.kind, ADD_MEM_REG | REM_MEM_REG) {
            self.memory.drop_removed();
        }
        match message.kind {
            SET_OWNER => self.has_owner = true,
            // A ring runs from its kick's descriptor on, since QEMU before 7.2 enables none.
            SET_PROTOCOL_FEATURES | SET_VRING_ERR | SET_VRING_ENABLE | SET_CONFIG => {}
            GET_FEATURES => return number(self.offered_features()),
            SET_FEATURES => {
                self.features = message.value()?;
                let is_logged = self.features & VhostUserVirtioFeatures::LOG_ALL.bits() != 0;
                if std::mem::replace(&mut self.memory.is_logged, is_logged) && !is_logged {
                    self.drop_log()?;
                }
            }
            // libblkio can only add regions one by one. QEMU must send them all at each start: older ones miss a
            // reconnect while their rings are stopped, and would take the new daemon to have the last one's regions.
            GET_PROTOCOL_FEATURES => {
                let mut features = PROTOCOL_FEATURES;
                features.set(VhostUserProtocolFeatures::CONFIGURE_MEM_SLOTS, self.has_owner);
                return number(features.bits());
            }
            GET_QUEUE_NUM => return number(MAX_RINGS.into()),
            GET_MAX_MEM_SLOTS => return number(MAX_REGIONS as u64),
            GET_CONFIG => return self.config(message.value()?).map(Some),
            SET_BACKEND_REQ_FD => self.back_channel = Some(message.take_file()?),
            SET_MEM_TABLE => {
                self.memory.clear();
                for (index, file) in message.files.iter().enumerate() {
                    self.memory.add(&message.value_at(8 + index * size_of::<VhostUserMemoryRegion>())?, file)?;
                }
            }
            ADD_MEM_REG => self.memory.add(&*message.value::<VhostUserSingleMemoryRegion>()?, &message.take_file()?)?,
            REM_MEM_REG => self.memory.remove(&*message.value::<VhostUserSingleMemoryRegion>()?),
            SET_LOG_BASE => {
                self.set_log(&message.value()?, &message.take_file()?)?;
                message.wants_acknowledgement = false;
            }
            SET_VRING_NUM => {
                let VhostUserVringState { index, num } = message.value()?;
                self.queue(index)?.layout.size = num;
            }
            SET_VRING_BASE => {
                let VhostUserVringState { index, num } = message.value()?;
                self.queue(index)?.base = num;
            }
            SET_VRING_ADDR => {
                let VhostUserVringAddr { index, descriptor, used, available, .. } = message.value()?;
                let layout = &mut self.queue(index)?.layout;
                *layout = Layout { size: layout.size, descriptors: descriptor, available, used };
            }
            SET_VRING_CALL => {
                let call = message.files.pop().map(checked_bell).transpose()?;
                let queue = self.queue(message.value::<u64>()? as u8 as u32)?;
                queue.call = call;
                // The guest may have missed one that went to the last descriptor.
                queue.ring.is_some().then(|| queue.call());
            }
            SET_VRING_KICK => self.start(message.value::<u64>()? as u8, checked_bell(message.take_file()?)?)?,
            GET_VRING_BASE => {
                let index = message.value::<VhostUserVringState>()?.index;
                self.queue(index)?;
                self.stopping = Some(index as usize);
                message.wants_acknowledgement = false;
            }
            other => return Err(invalid(format!("{other:?} belongs to a feature that was not offered"))),
        }
        Ok(None)
    }

    fn reply(&self, kind: FrontendReq, body: &[u8]) -> io::Result<()> {
        self.memory.tell_standby(|it| it.set_question(None))?;
        post(&self.socket, kind, VhostUserHeaderFlag::REPLY, body)
    }

    fn offered_features(&self) -> u64 {
        self.disk.features() | (VhostUserVirtioFeatures::PROTOCOL_FEATURES | VhostUserVirtioFeatures::LOG_ALL).bits()
    }

    /// The front end reads its last log once it has the reply.
    fn set_log(&mut self, log: &VhostUserLog, file: &OwnedFd) -> io::Result<()> {
        let (features, indexes) = (self.offered_features(), self.queues.iter().map(Queue::used_index));
        let standby = || Notes::start_standby(&self.start_standby, &self.socket, features, (log, file), indexes);
        let log = Log::new(log, file, standby)?;
        self.reply(FrontendReq::SET_LOG_BASE, &[0; 8])?;
        self.drop_log()?;
        self.memory.log = Some(log);
        // If a migration is under way, the last device's standby may have been killed with it, and its log thrown away.
        if self.is_new {
            guarded(&self.memory, || self.memory.mark_all())?;
        }
        Ok(())
    }

    fn drop_log(&mut self) -> io::Result<()> {
        self.memory.log.take().map_or(Ok(()), |log| log.standby.dismiss())
    }

    fn queue(&mut self, index: u32) -> io::Result<&mut Queue> {
        if index >= MAX_RINGS.into() {
            return Err(invalid(format!("a disk has at most {MAX_RINGS} queues")));
        }
        self.queues.resize_with(self.queues.len().max(index as usize + 1), Queue::default);
        Ok(&mut self.queues[index as usize])
    }

    fn config(&mut self, asked: VhostUserConfig) -> io::Result<Vec<u8>> {
        let end = asked.offset.checked_add(asked.size).filter(|end| *end <= MAX_CONFIG_BYTES);
        let mut config = self.disk.config();
        config.resize(end.ok_or_else(|| invalid("a disk's configuration is not so long"))? as usize, 0);
        self.has_told_size = true;
        Ok([asked.as_slice(), &config[asked.offset as usize..]].concat())
    }

    fn start(&mut self, index: u8, kick: OwnedFd) -> io::Result<()> {
        let is_first = self.queues.iter().all(|queue| queue.kick.is_none());
        self.unwatch_kick(index.into())?;
        // Each kick is an edge, so the counter need not be read.
        epoll::add(&self.poller, &kick, EventData::new_u64(KICK_TOKEN), EventFlags::IN | EventFlags::ET)?;
        self.queues[usize::from(index)].kick = Some(kick);
        // The disk may have grown since the last connection. QEMU listens only while its rings run.
        match &self.back_channel {
            Some(channel) if is_first && !self.has_told_size => {
                post(channel, BackendReq::CONFIG_CHANGE_MSG, VhostUserHeaderFlag::empty(), &[])
            }
            _ => Ok(()),
        }
    }

    /// The front end has the same open file, so to close it is not enough.
    fn unwatch_kick(&mut self, index: u32) -> io::Result<()> {
        self.queue(index)?.kick.take().map_or(Ok(()), |kick| Ok(epoll::delete(&self.poller, kick)?))
    }

    /// After this reply the guest may be saved, migrated or reset, so no request may be open.
    fn finish_stopping(&mut self) -> io::Result<()> {
        let Some(index) = self.stopping.take_if(|index| self.open.iter().all(|(_, it)| it.queue != *index)) else {
            return Ok(());
        };
        self.interrupt()?;
        self.unwatch_kick(index as u32)?;
        let queue = &mut self.queues[index];
        (queue.base, queue.ring, queue.is_broken) = (queue.used_index().into(), None, false);
        let state = VhostUserVringState::new(index as u32, queue.base);
        self.reply(FrontendReq::GET_VRING_BASE, state.as_slice())?;
        if self.queues.iter().all(|queue| queue.kick.is_none()) { self.drop_log() } else { Ok(()) }
    }
}

impl Queue {
    fn used_index(&self) -> u16 {
        self.ring.as_ref().map_or(self.base as u16, Ring::used_index)
    }

    fn call(&self) {
        // A full counter has rung already.
        self.call.iter().for_each(|call| _ = rustix::io::write(call, &1u64.to_ne_bytes()));
    }
}

/// A write to anything but an eventfd could block.
fn checked_bell(bell: OwnedFd) -> io::Result<OwnedFd> {
    let is_eventfd = std::fs::read_link(format!("/proc/self/fd/{}", std::os::fd::AsRawFd::as_raw_fd(&bell)))
        .is_ok_and(|target| target.as_os_str() == "anon_inode:[eventfd]");
    if !is_eventfd {
        return Err(invalid("a ring's kick and its call must be eventfds"));
    }
    rustix::io::ioctl_fionbio(&bell, true)?;
    Ok(bell)
}

impl AsFd for Device {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.poller.as_fd()
    }
}
