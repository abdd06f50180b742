//! A device's answers to its front end's messages.

use super::{Device, KICK_TOKEN, Queue, Stop};
use crate::disk::MAX_RINGS;
use crate::invalid;
use crate::mapping::guarded;
use crate::memory::{Log, MAX_REGIONS};
use crate::messages::{Message, post};
use crate::ring::{Layout, Ring};
use crate::standby::Notes;
use rustix::event::epoll::{self, EventData, EventFlags};
use std::io;
use std::os::fd::OwnedFd;
use vhost::vhost_user::message::{
    BackendReq, FrontendReq, VhostUserHeaderFlag, VhostUserLog, VhostUserMemoryRegion, VhostUserProtocolFeatures,
    VhostUserSingleMemoryRegion, VhostUserVirtioFeatures, VhostUserVringAddr, VhostUserVringState,
};
use vm_memory::ByteValued;

const MAX_CONFIG_BYTES: u32 = 256;

const PROTOCOL_FEATURES: VhostUserProtocolFeatures = VhostUserProtocolFeatures::MQ
    .union(VhostUserProtocolFeatures::LOG_SHMFD)
    .union(VhostUserProtocolFeatures::REPLY_ACK)
    .union(VhostUserProtocolFeatures::BACKEND_REQ)
    .union(VhostUserProtocolFeatures::CONFIG);

impl Device {
    pub(super) fn handle(&mut self, mut message: Message) -> io::Result<()> {
        self.memory.tell_standby(|it| it.set_question(Some(&message)))?;
        let body = self.answer(&mut message)?;
        self.check_memory()?;
        match body {
            Some(body) => self.reply(message.kind, &body),
            None if self.is_awaited() => self.reply_with_config().and_then(|()| self.finish_stopping()),
            None if message.wants_acknowledgement => self.reply(message.kind, &[0; 8]),
            None => self.memory.tell_standby(|it| it.set_question(None)),
        }
    }

    fn is_awaited(&self) -> bool {
        self.stopping.is_some() || self.asked_config.is_some()
    }

    /// Gives the reply's body, for a message that has one now.
    fn answer(&mut self, message: &mut Message) -> io::Result<Option<Vec<u8>>> {
        use FrontendReq::*;
        let number = |value: u64| Ok(Some(value.to_ne_bytes().into()));
        if self.is_awaited() {
            return Err(invalid("the front end has not waited for an answer"));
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
            GET_CONFIG => self.asked_config = Some(message.value()?),
            SET_BACKEND_REQ_FD => self.back_channel = Some(message.take_file()?),
            SET_MEM_TABLE => {
                for (index, file) in message.files.iter().enumerate() {
                    self.memory.add(&message.value_at(8 + index * size_of::<VhostUserMemoryRegion>())?, file)?;
                }
                self.memory.keep_newest(message.files.len());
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
                self.stopping = Some(Stop { queue: index as usize, waiting: None });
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
        let pages = self.memory.first_pages();
        let standby = || {
            Notes::start_standby(
                &self.start_standby,
                &self.socket,
                features,
                (log, file),
                pages,
                indexes,
                self.disk.open_logs.as_ref(),
            )
        };
        let log = Log::new(log, file, standby)?;
        if !self.is_new {
            log.standby.note_use()?;
        }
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

    pub(super) fn reply_with_config(&mut self) -> io::Result<()> {
        let Some(asked) = self.asked_config.take_if(|_| self.disk.size_bytes.is_some()) else { return Ok(()) };
        let end = asked.offset.checked_add(asked.size).filter(|end| *end <= MAX_CONFIG_BYTES);
        let mut config = self.disk.config();
        config.resize(end.ok_or_else(|| invalid("a disk's configuration is not so long"))? as usize, 0);
        self.has_told_size |= self.has_started_ring();
        self.reply(FrontendReq::GET_CONFIG, &[asked.as_slice(), &config[asked.offset as usize..]].concat())
    }

    fn has_started_ring(&self) -> bool {
        self.queues.iter().any(|queue| queue.kick.is_some())
    }

    /// QEMU listens only while its rings run. A new device does this too, since the disk may have grown while the daemon
    /// was away or the guest was saved.
    pub(super) fn announce_size(&self) {
        let is_due = !self.has_told_size && self.disk.size_bytes.is_some() && self.has_started_ring();
        if let Some(channel) = self.back_channel.as_ref().filter(|_| is_due && self.asked_config.is_none()) {
            // A channel that is full has such a message already.
            _ = post(channel, BackendReq::CONFIG_CHANGE_MSG, VhostUserHeaderFlag::empty(), &[]);
        }
    }

    fn start(&mut self, index: u8, kick: OwnedFd) -> io::Result<()> {
        let is_first = !self.has_started_ring();
        self.unwatch_kick(index.into())?;
        // Each kick is an edge, so the counter need not be read.
        epoll::add(&self.poller, &kick, EventData::new_u64(KICK_TOKEN), EventFlags::IN | EventFlags::ET)?;
        self.queues[usize::from(index)].kick = Some(kick);
        if is_first {
            self.announce_size();
        }
        Ok(())
    }

    /// The front end has the same open file, so to close it is not enough.
    fn unwatch_kick(&mut self, index: u32) -> io::Result<()> {
        self.queue(index)?.kick.take().map_or(Ok(()), |kick| Ok(epoll::delete(&self.poller, kick)?))
    }

    /// After this reply the guest may be saved, migrated or reset, so no request may be open. Nor may one be left in the
    /// ring: QEMU starts it at a reconnect even while the VM is paused, and would then save an index that lags.
    pub(super) fn finish_stopping(&mut self) -> io::Result<()> {
        let Some(Stop { queue: index, mut waiting }) = self.stopping else { return Ok(()) };
        if waiting.is_none() {
            waiting = self.on_running_ring(index, Ring::waiting)?;
        }
        if self.is_running(index) && waiting != Some(0) || self.open.iter().any(|(_, it)| it.queue == index) {
            self.stopping = Some(Stop { queue: index, waiting });
            return Ok(());
        }
        self.stopping = None;
        self.interrupt()?;
        self.unwatch_kick(index as u32)?;
        let queue = &mut self.queues[index];
        (queue.base, queue.ring, queue.is_broken) = (queue.used_index().into(), None, false);
        let state = VhostUserVringState::new(index as u32, queue.base);
        self.reply(FrontendReq::GET_VRING_BASE, state.as_slice())?;
        if self.has_started_ring() { Ok(()) } else { self.drop_log() }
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
