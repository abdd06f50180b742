//! An array that does the worst that NFS has been seen to do, at the moment when a request reaches it.

use super::dice::Dice;
use blockpool_block::{
    ArrayError, ArrayOp, ArrayReply, ArrayResult, FileName, Folder, FolderError, FolderOp, FolderReply, FolderResult,
    Incarnation, SessionId,
};
use blockpool_store::HomeOp;
use blockpool_store::testing::MemoryArray;
use std::collections::{BTreeMap, BTreeSet};

/// A file that a host has open.
type Handle = (Incarnation, Folder, FileName);

#[derive(Default)]
pub(crate) struct Array {
    pub contents: MemoryArray,
    handles: BTreeSet<Handle>,
    /// What hosts have written, which their handles go on reading once the array has gone back. Only such trials keep it.
    pub written: Option<MemoryArray>,
    has_gone_back: bool,
    /// Listings may still show these.
    just_deleted: Vec<(Folder, FileName)>,
    /// Who first made, wrote, renamed or deleted each place.
    changers: BTreeMap<(Folder, FileName, Change), Incarnation>,
    /// Those that have not been fenced.
    sessions: BTreeMap<SessionId, (Incarnation, Writes)>,
    last_session: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Writes {
    Flushed,
    Unflushed,
    Lost,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Change {
    Create,
    Write { offset: u64 },
    Rename,
    Delete,
}

impl Array {
    /// Whether another host has made the same change before.
    pub fn is_copy(&mut self, host: Incarnation, op: &FolderOp) -> bool {
        let (folder, file, change) = match op {
            FolderOp::Create { folder, file } | FolderOp::CreateFrom { folder, file, .. } => {
                (folder, file, Change::Create)
            }
            FolderOp::Write { folder, file, offset, .. } => (folder, file, Change::Write { offset: *offset }),
            FolderOp::Rename { folder, file, .. } => (folder, file, Change::Rename),
            FolderOp::Delete { folder, file } => (folder, file, Change::Delete),
            _ => return false,
        };
        &**file != "probe" && *self.changers.entry((*folder, file.clone(), change)).or_insert(host) != host
    }

    /// `is_heard` says whether the host will get the result.
    pub fn apply(&mut self, dice: &mut Dice, host: Incarnation, op: FolderOp, is_heard: bool) -> FolderResult {
        if let FolderOp::CreateFrom { folder, file, old } = op {
            self.apply(dice, host, FolderOp::Create { folder, file }, is_heard)?;
            return self.apply(dice, host, FolderOp::Delete { folder, file: old }, is_heard);
        }
        if let (Some(written), FolderOp::Create { folder, file }) = (&self.written, &op)
            && written.file(*folder, file).is_none()
        {
            written.set_file(*folder, file, Some(&[]));
        }
        match &op {
            FolderOp::Create { folder, file } => _ = self.handles.insert((host, *folder, file.clone())),
            FolderOp::Write { folder, file, .. } | FolderOp::Flush { folder, file } => {
                let handle = (host, *folder, file.clone());
                return self.write_or_flush(&handle, op, is_heard);
            }
            FolderOp::Read { folder, file, .. }
                if self.has_gone_back && self.handles.contains(&(host, *folder, file.clone())) =>
            {
                return self.written.as_ref().unwrap_or(&self.contents).apply(op);
            }
            FolderOp::Delete { folder, file } | FolderOp::Rename { folder, file, .. } => {
                self.just_deleted.push((*folder, file.clone()))
            }
            FolderOp::Close { folder } => self.handles.retain(|(its, open, _)| (*its, open) != (host, folder)),
            FolderOp::ConfirmHead { .. } if dice.percent(5) => return Ok(FolderReply::Confirmed(false)),
            FolderOp::ListFiles { folder } => {
                let Ok(FolderReply::Files(files)) = self.contents.apply(op.clone()) else {
                    return Err(FolderError::Missing);
                };
                let stale = self.just_deleted.extract_if(.., |(its, _)| its == folder).filter(|_| dice.percent(30));
                let mut files =
                    Vec::from_iter(files.into_iter().chain(stale.map(|(_, file)| file)).collect::<BTreeSet<_>>());
                let first = dice.index(files.len());
                files.rotate_left(first);
                return Ok(FolderReply::Files(files));
            }
            _ => {}
        }
        self.contents.apply(op)
    }

    /// Both succeed on a file that has been deleted or rolled back under an open handle.
    ///
    /// A write that nobody hears of needn't be durable.
    fn write_or_flush(&mut self, handle: &Handle, op: FolderOp, is_heard: bool) -> FolderResult {
        self.written.as_ref().map(|written| written.apply(op.clone()));
        match if is_heard { self.contents.apply(op) } else { self.contents.begin(op) } {
            Err(FolderError::Missing) if self.handles.contains(handle) => Ok(FolderReply::Done),
            result => result,
        }
    }

    pub fn holder_of(&self, session: SessionId) -> Option<Incarnation> {
        self.sessions.get(&session).map(|(holder, _)| *holder)
    }

    pub fn sessions_of(&self, host: Incarnation) -> Vec<SessionId> {
        self.sessions.keys().copied().filter(|session| self.holder_of(*session) == Some(host)).collect()
    }

    pub fn open_session(&mut self, session: SessionId, host: Incarnation) -> ArrayReply {
        self.sessions.insert(session, (host, Writes::Flushed));
        ArrayReply::Session(session)
    }

    /// None of its writes lands from now on.
    pub fn end_session(&mut self, session: SessionId) {
        self.sessions.remove(&session);
    }

    pub fn apply_home(&mut self, host: Incarnation, op: ArrayOp) -> ArrayResult {
        let (session, volume, op) = match op {
            ArrayOp::Read { volume, range } => {
                return Ok(ArrayReply::Blocks(self.contents.apply_home(&volume, HomeOp::Read(range))));
            }
            ArrayOp::OpenSession => {
                self.last_session += 1;
                return Ok(self.open_session(SessionId(self.last_session), host));
            }
            ArrayOp::Fence { session } => {
                self.end_session(session);
                return Ok(ArrayReply::Done);
            }
            ArrayOp::Close { .. } | ArrayOp::FindData { .. } => return Ok(ArrayReply::Done),
            ArrayOp::Write { session, volume, start, blocks } => (session, volume, HomeOp::Write(start, blocks)),
            ArrayOp::Discard { session, volume, range, .. } => (session, volume, HomeOp::Zero(range)),
            ArrayOp::Flush { session, volume } => (session, volume, HomeOp::Flush),
            ArrayOp::SaveTrace { .. } => unreachable!("disks don't ask for {op:?}"),
        };
        let (_, writes) = self.sessions.get_mut(&session).ok_or(ArrayError::Fenced)?;
        match op {
            HomeOp::Flush if *writes == Writes::Lost => {
                return Err(ArrayError::Failed("the server has restarted".into()));
            }
            _ => *writes = Writes::Unflushed.max(*writes),
        }
        self.contents.apply_home(&volume, op);
        Ok(ArrayReply::Done)
    }

    /// What was visible but not flushed may be gone.
    pub fn restart(&mut self, dice: &mut Dice) {
        self.contents.power_cut(&mut dice.0);
        let all = self.sessions.values_mut().map(|(_, writes)| writes);
        all.filter(|writes| **writes == Writes::Unflushed).for_each(|writes| *writes = Writes::Lost);
    }

    /// Nobody is told, and open handles go on working.
    pub fn go_back_to(&mut self, earlier: &MemoryArray) {
        self.contents.roll_back_to(earlier);
        // What a restore gives back is on the array's disks, also if its writer had yet to flush it.
        self.contents.flush_all();
        self.has_gone_back = true;
    }

    pub fn has_gone_back(&self) -> bool {
        self.has_gone_back
    }
}
