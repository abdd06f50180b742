//! FUSE's requests, and which of them cost a trip to the server: those that would on NFS.

use super::client::{Call, Client, is_killed};
use super::file::{Entry, OpenFile, RangeLock};
use super::inodes::Inode;
use super::names::{self, Name};
use super::supervisor::Change;
use super::unflushed::Edit;
use crate::array::budget::Work;
use crate::array::faults::Aspect;
use blockpool_nbd::Command;
use fuser::*;
use std::ffi::OsStr;
use std::fs::DirBuilder;
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

/// The kernel asks about a name at every use, and `name_cache` decides what that costs.
const NOT_KEPT: Duration = Duration::ZERO;
/// For how long a client of NFS answers `stat` without asking (`acregmin`), unless it has used the file meanwhile.
const STAT_KEPT: Duration = Duration::from_secs(3);
/// NFS's usual `rsize` and `wsize`.
const MAX_REQUEST_BYTES: u32 = 1 << 20;

pub(super) struct Protocol(pub Arc<Client>);

/// A function that sends the reply: the error, or what `$send` makes of the value.
macro_rules! answer {
    ($reply:ident, |$value:pat_param| $send:expr) => {
        move |outcome| match outcome {
            Ok($value) => $send,
            Err(errno) => $reply.error(errno),
        }
    };
}

/// The value, or else replies with the error and returns.
macro_rules! or_refuse {
    ($reply:ident, $outcome:expr) => {
        match $outcome {
            Ok(value) => value,
            Err(errno) => return $reply.error(errno),
        }
    };
}

impl Protocol {
    /// One op that is not about a file's content.
    fn ask<T>(
        &self,
        request: &Request,
        id: INodeNo,
        change: Option<Change>,
        perform: impl FnOnce(&Client, &Inode) -> Result<T, Errno> + Send + 'static,
        answer: impl FnOnce(Result<T, Errno>) + Send + 'static,
    ) {
        match self.0.inodes.get(id) {
            Ok(inode) => {
                self.0.submit(Call { thread: request.pid(), inode, work: Work::OTHER, change }, perform, answer)
            }
            Err(errno) => answer(Err(errno)),
        }
    }

    /// One op about a name in a folder. It has a `verb` if it changes that name.
    fn ask_about<T>(
        &self,
        request: &Request,
        verb: Option<&'static str>,
        (folder, name): (INodeNo, &OsStr),
        perform: impl FnOnce(&Client, &Name) -> Result<T, Errno> + Send + 'static,
        answer: impl FnOnce(Result<T, Errno>) + Send + 'static,
    ) {
        let change = verb.map(|verb| Change { verb, name: Some(name.to_owned()) });
        match self.name(folder, name) {
            Ok(name) => self.ask(request, folder, change, move |client, _| perform(client, &name), answer),
            Err(errno) => answer(Err(errno)),
        }
    }

    fn add(
        &self,
        request: &Request,
        verb: &'static str,
        name: (INodeNo, &OsStr),
        make: impl FnOnce(&Path) -> io::Result<()> + Send + 'static,
        reply: ReplyEntry,
    ) {
        self.ask_about(request, Some(verb), name, move |client, name| client.add(name, make), send_entry(reply));
    }

    fn name(&self, folder: INodeNo, name: &OsStr) -> Result<Name, Errno> {
        Ok(Name { folder: self.0.inodes.get(folder)?, name: name.to_owned() })
    }

    fn ask_of_file<T>(
        &self,
        request: &Request,
        handle: FileHandle,
        work: Work,
        perform: impl FnOnce(&Client, &OpenFile) -> Result<T, Errno> + Send + 'static,
        answer: impl FnOnce(Result<T, Errno>) + Send + 'static,
    ) {
        let verb = match work.command {
            Command::Write => Some("write"),
            Command::Trim => Some("fallocate"),
            Command::Flush => Some("flush"),
            _ => None,
        };
        match self.0.file(handle) {
            Ok(file) => {
                let change = verb.map(|verb| Change { verb, name: None });
                let call = Call { thread: request.pid(), inode: file.inode.clone(), work, change };
                self.0.submit(call, move |client, _| perform(client, &file), answer);
            }
            Err(errno) => answer(Err(errno)),
        }
    }
}

fn send_entry(reply: ReplyEntry) -> impl FnOnce(Result<FileAttr, Errno>) {
    answer!(reply, |attributes| reply.entry_with_ttls(&STAT_KEPT, &NOT_KEPT, &attributes, Generation(0)))
}

fn send_nothing(reply: ReplyEmpty) -> impl FnOnce(Result<(), Errno>) {
    answer!(reply, |()| reply.ok())
}

fn send_listing(mut reply: ReplyDirectory, entries: &[Entry], offset: u64) {
    for (next, entry) in (1..).zip(entries).skip(offset as usize) {
        let is_full = reply.add(INodeNo(entry.inode), next, entry.kind, &entry.name);
        if is_full {
            break;
        }
    }
    reply.ok();
}

/// Without these flags the kernel would let only one direct write into a file at a time.
fn open_flags(flags: OpenFlags) -> FopenFlags {
    let direct = FopenFlags::FOPEN_DIRECT_IO | FopenFlags::FOPEN_PARALLEL_DIRECT_WRITES;
    FopenFlags::FOPEN_NOFLUSH | if flags.0 & libc::O_DIRECT != 0 { direct } else { FopenFlags::empty() }
}

/// Asks for a lock, and if the caller `waits`, again until it is granted.
fn lock<F>(client: Arc<Client>, file: Arc<OpenFile>, thread: u32, waits: bool, take: F, reply: ReplyEmpty)
where
    F: Fn(&OpenFile) -> io::Result<()> + Copy + Send + 'static,
{
    let (call, locked) = (Call { thread, inode: file.inode.clone(), work: Work::OTHER, change: None }, file.clone());
    let answer = {
        let client = client.clone();
        move |outcome| match outcome {
            Err(Errno::EAGAIN) if waits && !is_killed(thread) => {
                client.clone().later(move || lock(client, file, thread, waits, take, reply));
            }
            outcome => send_nothing(reply)(outcome),
        }
    };
    client.submit(call, move |_, _| Ok(take(&locked)?), answer);
}

#[rustfmt::skip] // One parameter a line would triple the length.
impl Filesystem for Protocol {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        _ = config.set_max_write(MAX_REQUEST_BYTES);
        _ = config.set_max_background(u16::MAX);
        let locks = InitFlags::FUSE_POSIX_LOCKS | InitFlags::FUSE_FLOCK_LOCKS;
        let missing = config.add_capabilities(locks | InitFlags::FUSE_PARALLEL_DIROPS);
        missing.map_err(|missing| io::Error::other(format!("this kernel's FUSE lacks {missing:?}")))
    }

    fn lookup(&self, request: &Request, folder: INodeNo, name: &OsStr, reply: ReplyEntry) {
        match self.0.recall(&or_refuse!(reply, self.name(folder, name))) {
            // The server hasn't vouched for these attributes, so a `stat` must still ask.
            Some(attributes) => reply.entry(&NOT_KEPT, &attributes, Generation(0)),
            None => self.ask_about(request, None, (folder, name), Client::look_up, send_entry(reply)),
        }
    }

    fn forget(&self, _: &Request, id: INodeNo, count: u64) {
        self.0.inodes.forget(id, count, self.0.unflushed().is_none());
    }

    fn getattr(&self, request: &Request, id: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        let inode = or_refuse!(reply, self.0.inodes.get(id));
        let answer = answer!(reply, |attributes| reply.attr(&STAT_KEPT, &attributes));
        if inode.take_attributes_of_open() {
            answer(self.0.inodes.attributes(&inode));
        } else {
            self.ask(request, id, None, Client::get_attributes, answer);
        }
    }

    fn setattr(&self, request: &Request, id: INodeNo, changes: SetAttr, _: Option<FileHandle>, _: bool, reply: ReplyAttr) {
        let answer = answer!(reply, |attributes| reply.attr(&STAT_KEPT, &attributes));
        let change = Change { verb: if changes.size.is_some() { "truncate" } else { "setattr" }, name: None };
        self.ask(request, id, Some(change), move |client, inode| client.set_attributes(inode, &changes), answer);
    }

    /// A link never changes, so a client keeps it with the name.
    fn readlink(&self, _: &Request, id: INodeNo, reply: ReplyData) {
        let target = or_refuse!(reply, self.0.inodes.get(id).and_then(|inode| Ok(inode.link_target()?)));
        reply.data(&target);
    }

    fn mkdir(
        &self, request: &Request, folder: INodeNo, name: &OsStr, mode: Mode, _: Mode, _: Owner,
        _: &[SecurityContext<'_>], reply: ReplyEntry,
    ) {
        let make = move |path: &Path| DirBuilder::new().mode(mode.bits().into()).create(path);
        self.add(request, "mkdir", (folder, name), make, reply);
    }

    fn symlink(
        &self, request: &Request, folder: INodeNo, name: &OsStr, target: &Path, _: Owner, _: &[SecurityContext<'_>],
        reply: ReplyEntry,
    ) {
        let target = target.to_owned();
        let make = move |path: &Path| std::os::unix::fs::symlink(target, path);
        self.add(request, "symlink", (folder, name), make, reply);
    }

    fn link(&self, request: &Request, id: INodeNo, folder: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let inode = or_refuse!(reply, self.0.inodes.get(id));
        let make = move |path: &Path| names::link(&inode, path);
        self.add(request, "link", (folder, name), make, reply);
    }

    fn unlink(&self, request: &Request, folder: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        self.ask_about(request, Some("unlink"), (folder, name), Client::unlink, send_nothing(reply));
    }

    fn rmdir(&self, request: &Request, folder: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        self.ask_about(request, Some("rmdir"), (folder, name), Client::remove_folder, send_nothing(reply));
    }

    fn rename(
        &self, request: &Request, folder: INodeNo, name: &OsStr, new_folder: INodeNo, new_name: &OsStr,
        flags: RenameFlags, _: Option<Owner>, reply: ReplyEmpty,
    ) {
        let new_name = or_refuse!(reply, self.name(new_folder, new_name));
        let flags = rustix::fs::RenameFlags::from_bits_retain(flags.bits());
        let rename = move |client: &Client, name: &Name| client.rename(name, &new_name, flags);
        self.ask_about(request, Some("rename"), (folder, name), rename, send_nothing(reply));
    }

    fn create(
        &self, request: &Request, folder: INodeNo, name: &OsStr, mode: Mode, _: Mode, flags: OpenFlags, _: bool,
        _: Owner, _: &[SecurityContext<'_>], reply: ReplyCreate,
    ) {
        let create = move |client: &Client, name: &Name| {
            let attributes = client.add(name, |path| names::create(path, mode.bits().into(), flags.0))?;
            Ok((attributes, client.open(client.inodes.get(attributes.ino)?, flags.0)?))
        };
        self.ask_about(request, Some("create"), (folder, name), create, answer!(reply, |(attributes, handle)| {
            reply.created_with_ttls(&STAT_KEPT, &NOT_KEPT, &attributes, Generation(0), handle, open_flags(flags))
        }));
    }

    fn open(&self, request: &Request, id: INodeNo, flags: OpenFlags, _: bool, reply: ReplyOpen) {
        let answer = answer!(reply, |handle| reply.opened(handle, open_flags(flags)));
        let open = move |client: &Client, inode: &Inode| {
            client.refresh_attributes(id, inode);
            client.open(client.inodes.get(id)?, flags.0)
        };
        self.ask(request, id, None, open, answer);
    }

    fn opendir(&self, request: &Request, id: INodeNo, _: OpenFlags, reply: ReplyOpen) {
        let answer = answer!(reply, |handle| reply.opened(handle, FopenFlags::empty()));
        let open = move |client: &Client, folder: &Inode| {
            client.get_attributes(folder)?;
            client.open(client.inodes.get(id)?, libc::O_RDONLY)
        };
        self.ask(request, id, None, open, answer);
    }

    fn release(
        &self, _: &Request, _: INodeNo, handle: FileHandle, _: OpenFlags, _: Option<LockOwner>, _: bool,
        reply: ReplyEmpty,
    ) {
        self.0.close(handle);
        reply.ok();
    }

    fn releasedir(&self, _: &Request, _: INodeNo, handle: FileHandle, _: OpenFlags, reply: ReplyEmpty) {
        self.0.close(handle);
        reply.ok();
    }

    fn read(
        &self, request: &Request, _: INodeNo, handle: FileHandle, offset: u64, length: u32, _: OpenFlags,
        _: Option<LockOwner>, reply: ReplyData,
    ) {
        let present = or_refuse!(reply, self.0.file(handle)).present(offset, length);
        let read = move |client: &Client, file: &OpenFile| {
            let mut image_blocks = Vec::new();
            let bytes = file.read(offset, length, |image, block| image_blocks.push((image, block)))?;
            client.count_image_blocks(&image_blocks);
            Ok(bytes)
        };
        let work = Work { command: Command::Read, length: present };
        self.ask_of_file(request, handle, work, read, answer!(reply, |bytes| reply.data(&bytes)));
    }

    fn write(
        &self, request: &Request, _: INodeNo, handle: FileHandle, offset: u64, bytes: &[u8], _: WriteFlags,
        flags: OpenFlags, _: Option<LockOwner>, reply: ReplyWrite,
    ) {
        let (length, bytes) = (bytes.len() as u32, bytes.to_vec());
        let write = move |client: &Client, file: &OpenFile| match client.check_space(&file.inode, Aspect::Content) {
            Err(full) if file.needs_space(offset, length.into()) => Err(full),
            _ => {
                let edit = Edit::Write(offset..offset + u64::from(length));
                client.edit(&file.inode, edit, || file.write(offset, &bytes))?;
                // As a stable write on NFS, it takes no second request.
                if flags.0 & libc::O_DSYNC != 0 {
                    client.flush_file(file)?;
                }
                Ok(())
            }
        };
        let work = Work { command: Command::Write, length };
        self.ask_of_file(request, handle, work, write, answer!(reply, |()| reply.written(length)));
    }

    fn fallocate(
        &self, request: &Request, _: INodeNo, handle: FileHandle, offset: u64, length: u64, mode: FallocateFlags,
        reply: ReplyEmpty,
    ) {
        let mode = rustix::fs::FallocateFlags::from_bits_retain(mode.bits().cast_unsigned());
        let allocate = move |client: &Client, file: &OpenFile| {
            if client.lacks_fallocate(&file.inode) {
                return Err(Errno::EOPNOTSUPP);
            }
            if !mode.contains(rustix::fs::FallocateFlags::PUNCH_HOLE) {
                client.check_space(&file.inode, Aspect::Content)?;
            }
            if mode.is_empty() {
                return Ok(client.edit(&file.inode, Edit::Write(offset..offset + length), || file.fill_holes(offset, length))?);
            }
            Ok(client.edit(&file.inode, Edit::Free(offset..offset + length), || file.allocate(mode, offset, length))?)
        };
        self.ask_of_file(request, handle, Work { command: Command::Trim, length: 0 }, allocate, send_nothing(reply));
    }

    fn fsync(&self, request: &Request, _: INodeNo, handle: FileHandle, _: bool, reply: ReplyEmpty) {
        let work = Work { command: Command::Flush, length: 0 };
        self.ask_of_file(request, handle, work, |client, file| Ok(client.flush_file(file)?), send_nothing(reply));
    }

    fn fsyncdir(&self, _: &Request, id: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        self.0.flush_folder(or_refuse!(reply, self.0.inodes.get(id)), send_nothing(reply));
    }

    fn lseek(&self, request: &Request, _: INodeNo, handle: FileHandle, offset: u64, whence: Whence, reply: ReplyLseek) {
        let answer = answer!(reply, |offset| reply.offset(offset));
        self.ask_of_file(request, handle, Work::OTHER, move |_, file| file.seek(whence, offset), answer);
    }

    fn readdir(&self, request: &Request, _: INodeNo, handle: FileHandle, offset: u64, reply: ReplyDirectory) {
        if offset > 0 {
            let entries = or_refuse!(reply, self.0.file(handle)).listing();
            return send_listing(reply, &entries, offset);
        }
        let answer = answer!(reply, |entries| send_listing(reply, Arc::as_ref(&entries), 0));
        self.ask_of_file(request, handle, Work::OTHER, |_, folder| Ok(folder.list_afresh()?), answer);
    }

    fn statfs(&self, request: &Request, id: INodeNo, reply: ReplyStatfs) {
        let measure = |client: &Client, inode: &Inode| {
            let space = rustix::fs::statvfs(inode.path()).map_err(io::Error::from)?;
            Ok((client.check_space(inode, Aspect::Names).map_or(0, |()| space.f_bavail), space))
        };
        self.ask(request, id, None, measure, answer!(reply, |(free, space)| {
            let rustix::fs::StatVfs { f_blocks, f_files, f_ffree, f_bsize, f_namemax, f_frsize, .. } = space;
            reply.statfs(f_blocks, free, free, f_files, f_ffree, f_bsize as u32, f_namemax as u32, f_frsize as u32)
        }));
    }

    fn getlk(
        &self, request: &Request, _: INodeNo, handle: FileHandle, _: LockOwner, first: u64, last: u64, kind: LockType,
        reply: ReplyLock,
    ) {
        let conflict = move |_: &Client, file: &OpenFile| Ok(file.conflict(RangeLock { kind, first, last })?);
        let answer = answer!(reply, |RangeLock { kind, first, last }| reply.locked(first, last, kind, 0));
        self.ask_of_file(request, handle, Work::OTHER, conflict, answer);
    }

    fn setlk(
        &self, request: &Request, _: INodeNo, handle: FileHandle, _: LockOwner, first: u64, last: u64, kind: LockType,
        _: u32, waits: bool, reply: ReplyEmpty,
    ) {
        let file = or_refuse!(reply, self.0.file(handle));
        let take = move |file: &OpenFile| file.lock_range(RangeLock { kind, first, last });
        lock(self.0.clone(), file, request.pid(), waits, take, reply);
    }

    fn flock(
        &self, request: &Request, _: INodeNo, handle: FileHandle, _: LockOwner, kind: LockType, _: u32, waits: bool,
        reply: ReplyEmpty,
    ) {
        let file = or_refuse!(reply, self.0.file(handle));
        lock(self.0.clone(), file, request.pid(), waits, move |file| file.lock_whole(kind), reply);
    }
}
