//! One front end's connection to one disk.

mod front_end;

use crate::disk::Disk;
use crate::invalid;
use crate::mapping::guarded;
use crate::memory::{FindPrivateMappings, Memory};
use crate::messages::Inbox;
use crate::news::{Letterbox, Messenger};
use crate::request::{Buffers, Request, Status, Tag};
use crate::ring::{Flaw, Layout, Ring};
use crate::standby::StartStandby;
use rustix::event::Timespec;
use rustix::event::epoll::{self, EventData, EventFlags};
use slab::Slab;
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use vhost::vhost_user::message::VhostUserConfig;
use virtio_bindings::virtio_blk::VIRTIO_BLK_F_FLUSH;
use virtio_bindings::virtio_ring::VIRTIO_RING_F_EVENT_IDX;

/// These bound a device's memory, at about 200 KiB. Further requests wait in their rings.
const MAX_OPEN_REQUESTS: usize = 256;
const MAX_HELD_SEGMENTS: usize = 8192;
/// Of the messages, and of the requests that it answers itself, before other devices get their turn.
const STEPS_PER_TURN: usize = 32;
const SOCKET_TOKEN: u64 = 0;
const KICK_TOKEN: u64 = 1;
const NEWS_TOKEN: u64 = 2;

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

/// The front end waits for a ring to stop.
struct Stop {
    queue: usize,
    /// The requests that were in it then, and have yet to be taken. None until they can be counted.
    waiting: Option<u16>,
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
    stopping: Option<Stop>,
    /// The front end waits for this, until the disk's size is known.
    asked_config: Option<VhostUserConfig>,
    /// The front end has read the present size while the rings ran. Only then does QEMU pass it on to the guest.
    has_told_size: bool,
    /// libblkio says so first, and QEMU only once the features are agreed.
    has_owner: bool,
    has_complained: bool,
    /// None of its rings has run yet.
    is_new: bool,
    /// See [`Messenger::set_may_have_left`].
    may_have_left: bool,
    start_standby: StartStandby,
    /// Without it, all memory is taken to be shared.
    find_private_mappings: Option<FindPrivateMappings>,
    is_checking_memory: bool,
    letterbox: Arc<Letterbox>,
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
    pub fn new(
        socket: Arc<UnixStream>,
        disk: Disk,
        start_standby: StartStandby,
        find_private_mappings: Option<FindPrivateMappings>,
    ) -> io::Result<Device> {
        let poller = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        epoll::add(&poller, &socket, EventData::new_u64(SOCKET_TOKEN), EventFlags::IN)?;
        let letterbox = Letterbox::new()?;
        epoll::add(&poller, &letterbox.bell, EventData::new_u64(NEWS_TOKEN), EventFlags::IN | EventFlags::ET)?;
        Ok(Device {
            disk,
            memory: Memory::default(),
            queues: Vec::new(),
            open: Slab::new(),
            held_segments: 0,
            next_queue: 0,
            features: 0,
            stopping: None,
            asked_config: None,
            has_told_size: false,
            has_owner: false,
            has_complained: false,
            is_new: true,
            may_have_left: false,
            start_standby,
            find_private_mappings,
            is_checking_memory: false,
            letterbox,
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

    pub fn messenger(&self) -> Messenger {
        self.letterbox.messenger()
    }

    /// Whether the guest sends no flushes, and so takes each write to include one.
    pub fn writes_through(&self) -> bool {
        self.features & 1 << VIRTIO_BLK_F_FLUSH == 0
    }

    /// Answers the front end. Call it whenever the device is readable.
    pub fn attend(&mut self) -> io::Result<()> {
        let mut room = [MaybeUninit::uninit(); 16];
        let (events, _) = epoll::wait(&self.poller, &mut room, Some(&Timespec::default()))?;
        if events.iter().any(|event| { event.data }.u64() == NEWS_TOKEN) {
            self.take_news()?;
        }
        let is_message =
            |event: &epoll::Event| { event.data }.u64() == SOCKET_TOKEN && { event.flags } != EventFlags::OUT;
        for _ in 0..if events.iter().any(is_message) { STEPS_PER_TURN } else { 0 } {
            let Some(message) = self.inbox.receive(&self.socket)? else { break };
            self.handle(message)?;
        }
        self.finish_stopping()
    }

    fn take_news(&mut self) -> io::Result<()> {
        let news = std::mem::take(&mut *self.letterbox.news());
        if let Some(serial) = news.serial {
            self.disk.serial = serial;
        }
        self.may_have_left = news.may_have_left.unwrap_or(self.may_have_left);
        if news.size_bytes > self.disk.size_bytes {
            (self.disk.size_bytes, self.has_told_size) = (news.size_bytes, false);
            self.announce_size();
            self.reply_with_config()?;
        }
        if let Some(private) = news.private_mappings {
            self.is_checking_memory = false;
            if self.memory.end_check(&private) && !std::mem::replace(&mut self.has_complained, true) {
                tracing::warn!(
                    disk = self.disk.name,
                    "a part of a guest's memory is not shared, so the requests that use it fail; give it share=on"
                );
            }
            self.check_memory()?;
        }
        Ok(())
    }

    /// Finds out whether the new regions are shared.
    fn check_memory(&mut self) -> io::Result<()> {
        if self.is_checking_memory || !self.memory.begin_check() {
            return Ok(());
        }
        let Some(find) = self.find_private_mappings.clone() else {
            self.memory.end_check(&[]);
            return Ok(());
        };
        let messenger = self.messenger();
        self.is_checking_memory = true;
        let check = move || {
            let found = find();
            messenger.post(|news| news.private_mappings = Some(found));
        };
        std::thread::Builder::new().name("memory-check".into()).spawn(check).map(drop)
    }

    /// The next request, from each ring in turn.
    pub fn take(&mut self) -> io::Result<Option<Request>> {
        let (mut empty_rings, mut answered) = (0, 0);
        while empty_rings < self.queues.len() && answered < STEPS_PER_TURN && self.has_room() {
            let queue = self.next_queue;
            self.next_queue = (queue + 1) % self.queues.len();
            let take = |ring: &mut Ring, memory: &Memory| ring.take(memory)?.map(Buffers::of).transpose();
            let taken = self.on_serving_ring(queue, take)?;
            if let (Some(taken), Some(Stop { waiting: Some(waiting), .. })) = (&taken, &mut self.stopping) {
                *waiting = if taken.is_some() { *waiting - 1 } else { 0 };
            }
            let Some(Some(mut buffers)) = taken else {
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
        self.finish_stopping().map(|()| None)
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
            // A ring that is stopping must not wait for a kick.
            let has_more = self.on_serving_ring(queue, Ring::await_kick)?;
            stays_awake |= has_more.is_some_and(|has_more| has_more || self.stopping.is_some());
        }
        self.finish_stopping()?;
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
        let is_wanted = match &self.stopping {
            Some(stop) => stop.queue == index && stop.waiting > Some(0),
            None => !(self.may_have_left && self.is_new && self.memory.is_logged),
        };
        if is_wanted && self.disk.size_bytes.is_some() { self.on_running_ring(index, work) } else { Ok(None) }
    }

    fn is_running(&self, queue: usize) -> bool {
        self.queues[queue].kick.is_some() && !self.queues[queue].is_broken && self.memory.may_be_written()
    }

    /// The same, if it is started and sound.
    fn on_running_ring<T>(
        &mut self,
        index: usize,
        work: impl FnOnce(&mut Ring, &Memory) -> Result<T, Flaw>,
    ) -> io::Result<Option<T>> {
        if !self.is_running(index) || !self.memory.is_checked() {
            return Ok(None);
        }
        let queue = &mut self.queues[index];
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
            tracing::warn!(disk = self.disk.name, %flaw, "a guest has broken a ring, which waits for its reset");
        }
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

impl AsFd for Device {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.poller.as_fd()
    }
}
