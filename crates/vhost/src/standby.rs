//! The process that keeps a migration's log alive when its device has gone.
//!
//! QEMU reads the log only between its passes over the guest's memory. If the back end hangs up, it throws the log away
//! and completes the migration, so the destination would lack what the guest has read meanwhile. So each log has a
//! standby, which has the front end's socket too. It takes over when the device ends, however that happens. It serves no
//! request, answers the front end, and hangs up once the log has been read.

use crate::disk::MAX_RINGS;
use crate::invalid;
use crate::marks::Marks;
use crate::messages::{Inbox, Message, encode, post, send_with_files};
use crate::open_logs::{OpenLog, OpenLogs};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{MemfdFlags, memfd_create};
use std::ffi::OsStr;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::os::unix::net::UnixStream;
use vhost::vhost_user::message::{
    FrontendReq, VhostUserHeaderFlag, VhostUserLog, VhostUserVirtioFeatures, VhostUserVringState,
};
use vm_memory::ByteValued;

/// Starts a process that calls [`stand_by`] with this socket.
pub type StartStandby = Box<dyn Fn(UnixStream) -> io::Result<()> + Send>;

/// Nothing signals that the log has been read.
const LOOK_EVERY: Timespec = Timespec { tv_sec: 0, tv_nsec: 50_000_000 };
/// Guests keep their devices out of their first pages. The standbys of one VM spread their probes over so many.
const PROBE_PAGES: u64 = 16;

/// The notes begin with each ring's used index.
const QUESTION_OFFSET: u64 = 2 * MAX_RINGS as u64;
const DISMISSED_OFFSET: u64 = QUESTION_OFFSET + size_of::<Question>() as u64;
/// Of a message that has no answer yet: its kind, whether it wants an acknowledgement, and its first word. Or zeros.
type Question = [u64; 3];

/// The device's end. The standby takes over when this is dropped, unless it has been dismissed.
pub struct Notes {
    file: File,
    open_log: Option<OpenLog>,
    _lifeline: UnixStream,
}

impl Notes {
    pub fn start_standby(
        start: &StartStandby,
        front_end: &UnixStream,
        features: u64,
        (log, log_file): (&VhostUserLog, &OwnedFd),
        first_pages: Range<u64>,
        used_indexes: impl Iterator<Item = u16>,
        open_logs: Option<&OpenLogs>,
    ) -> io::Result<Notes> {
        let file = File::from(memfd_create("standby", MemfdFlags::CLOEXEC)?);
        let mut content = Vec::from_iter(used_indexes.flat_map(u16::to_ne_bytes));
        content.resize(DISMISSED_OFFSET as usize + 1, 0);
        file.write_all_at(&content, 0)?;
        let (lifeline, far_end) = UnixStream::pair()?;
        let choices = (first_pages.end - first_pages.start).clamp(1, PROBE_PAGES);
        let number = rustix::fs::fstat(&file)?.st_ino;
        let probe_page = first_pages.start + number % choices;
        let open_log = open_logs.and_then(|it| {
            it.add(number).inspect_err(|error| tracing::warn!(%error, "can't note a migration's log")).ok()
        });
        let path = open_log.as_ref().map_or(&[][..], |it| it.path.as_os_str().as_bytes());
        let body = [log.as_slice(), &features.to_ne_bytes(), &probe_page.to_ne_bytes(), path].concat();
        let orders = encode(FrontendReq::SET_LOG_BASE, VhostUserHeaderFlag::empty(), &body);
        let lock = open_log.as_ref().map(|it| it.file.as_fd());
        let files = Vec::from_iter(lock.into_iter().chain([front_end.as_fd(), log_file.as_fd(), file.as_fd()]));
        send_with_files(&lifeline, &orders, &files)?;
        start(far_end)?;
        Ok(Notes { file, open_log, _lifeline: lifeline })
    }

    /// Call it before the guest's is changed. QEMU takes one that is ahead for an open request, and refuses one that lags.
    pub fn set_used_index(&self, ring: usize, index: u16) -> io::Result<()> {
        self.note_use()?;
        self.file.write_all_at(&index.to_ne_bytes(), 2 * ring as u64)
    }

    /// From now on, the log's loss counts.
    pub fn note_use(&self) -> io::Result<()> {
        self.open_log.iter().try_for_each(OpenLog::note_use)
    }

    /// The message to which the device owes an answer.
    pub fn set_question(&self, message: Option<&Message>) -> io::Result<()> {
        let question = message.map(question_of).unwrap_or_default();
        self.file.write_all_at(question.map(u64::to_ne_bytes).as_flattened(), QUESTION_OFFSET)
    }

    pub fn dismiss(self) -> io::Result<()> {
        self.open_log.iter().for_each(OpenLog::settle);
        self.file.write_all_at(&[1], DISMISSED_OFFSET)
    }
}

fn question_of(message: &Message) -> Question {
    [u32::from(message.kind).into(), message.wants_acknowledgement.into(), message.value().unwrap_or_default()]
}

/// All that a standby does.
pub fn stand_by(lifeline: UnixStream) -> io::Result<()> {
    let mut standby = Standby::take_over(lifeline)?;
    while let Some(active) = standby {
        poll(&mut [PollFd::new(&active.socket, PollFlags::IN)], Some(&LOOK_EVERY)).ok();
        standby = active.attend()?;
    }
    Ok(())
}

/// One whose device has gone.
pub struct Standby {
    socket: OwnedFd,
    inbox: Inbox,
    features: u64,
    notes: File,
    marks: Marks,
    open_log: Option<OpenLog>,
    /// The front end has given the migration up, and will never read the log.
    is_cancelled: bool,
}

impl Standby {
    /// Waits for the device's end. None if it was dismissed.
    pub fn take_over(mut lifeline: UnixStream) -> io::Result<Option<Standby>> {
        let mut orders = Inbox::default().receive(&lifeline)?.ok_or_else(|| invalid("only a daemon starts this"))?;
        let (notes, log_file, socket) = (orders.take_file()?.into(), orders.take_file()?, orders.take_file()?);
        let (log, features) = (orders.value()?, orders.value_at(size_of::<VhostUserLog>())?);
        let probe_page = orders.value_at(size_of::<VhostUserLog>() + size_of::<u64>())?;
        let path = OsStr::from_bytes(&orders.body[size_of::<VhostUserLog>() + 2 * size_of::<u64>()..]);
        let open_log = orders.files.pop().map(|file| OpenLog::new(path.into(), file.into()));
        io::copy(&mut lifeline, &mut io::sink())?;
        let (inbox, is_cancelled) = Default::default();
        let marks = Marks::new(log, log_file, probe_page)?;
        let mut standby = Standby { socket, inbox, features, notes, marks, open_log, is_cancelled };
        if standby.note::<u8>(DISMISSED_OFFSET)? != 0 {
            return Ok(None);
        }
        standby.answer(standby.note(QUESTION_OFFSET)?)?;
        Ok(Some(standby))
    }

    /// Answers what has come. None once it has hung up.
    pub fn attend(mut self) -> io::Result<Option<Standby>> {
        match self.inbox.receive(&self.socket) {
            Ok(Some(message)) => self.answer(question_of(&message))?,
            Ok(None) if self.is_cancelled || self.marks.have_been_read()? => {
                self.open_log.iter().for_each(OpenLog::settle);
                return Ok(None);
            }
            Ok(None) => {}
            Err(error) if error.kind() == ErrorKind::InvalidData => self.inbox = Inbox::default(),
            Err(_) => {
                self.open_log.iter().for_each(OpenLog::forget);
                return Ok(None);
            }
        }
        Ok(Some(self))
    }

    fn answer(&mut self, [kind, wants_acknowledgement, word]: Question) -> io::Result<()> {
        use FrontendReq::*;
        let Ok(kind) = FrontendReq::try_from(kind as u32) else { return Ok(()) };
        self.is_cancelled |= kind == SET_FEATURES && word & VhostUserVirtioFeatures::LOG_ALL.bits() == 0;
        let body: Vec<u8> = match kind {
            GET_FEATURES => self.features.to_ne_bytes().into(),
            GET_VRING_BASE => {
                // QEMU reads the log as soon as it has this answer.
                self.open_log.iter().for_each(OpenLog::settle);
                let ring = word as u8;
                let used_index: u16 = self.note(2 * u64::from(ring))?;
                VhostUserVringState::new(ring.into(), used_index.into()).as_slice().into()
            }
            // That is the protocol's refusal. The next device tells of a new size again.
            GET_CONFIG => Vec::new(),
            _ if kind == SET_LOG_BASE || wants_acknowledgement != 0 => vec![0; 8],
            _ => return Ok(()),
        };
        post(&self.socket, kind, VhostUserHeaderFlag::REPLY, &body)
    }

    fn note<T: ByteValued + Default>(&self, offset: u64) -> io::Result<T> {
        let mut value = T::default();
        self.notes.read_exact_at(value.as_mut_slice(), offset).map(|()| value)
    }
}
