//! One mount. A request that a client of NFS would send to its server waits for its turn in the budget, then meets the
//! faults in force, and takes effect at the end of its time. Nothing here holds up another request.

use super::file::OpenFile;
use super::inodes::{Inode, Inodes};
use super::names::Name;
use super::server::Server;
use super::supervisor::{self, Change};
use super::unflushed::{Edit, Unflushed};
use crate::array::budget::Work;
use crate::array::faults::{Aspect, LOOK_EVERY, MountFault, Subject};
use crate::content::Image;
use blockpool_array::DISKS_FOLDER;
use blockpool_nbd::Command;
use fuser::{Errno, FileHandle, INodeNo, Notifier};
use slab::Slab;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

pub(super) struct Client {
    name: Arc<str>,
    server: Arc<Server>,
    pub inodes: Inodes,
    files: Mutex<Slab<Arc<OpenFile>>>,
    is_severed: AtomicBool,
    kernel: OnceLock<Notifier>,
}

/// One request to the server.
pub(super) struct Call {
    /// The thread that waits for it.
    pub thread: u32,
    /// The file or folder that it is addressed to.
    pub inode: Arc<Inode>,
    pub work: Work,
    pub change: Option<Change>,
}

impl Client {
    pub fn new(name: &str, server: Arc<Server>) -> io::Result<Client> {
        let (inodes, is_severed) = (Inodes::new(&server.folder)?, AtomicBool::new(false));
        Ok(Client { name: name.into(), server, inodes, files: Mutex::default(), is_severed, kernel: OnceLock::new() })
    }

    /// Makes every request fail from now on.
    pub fn sever(&self) {
        self.is_severed.store(true, Ordering::Relaxed);
    }

    pub fn connect(&self, kernel: Notifier) {
        _ = self.kernel.set(kernel);
    }

    /// NFS is consistent from close to open: whoever opens a file sees its present size.
    pub fn refresh_attributes(&self, id: INodeNo, inode: &Inode) {
        const NO_PAGES: i64 = -1;
        inode.note_open();
        self.kernel.get().inspect(|kernel| _ = kernel.inval_inode(id, NO_PAGES, 0));
    }

    /// Returns at once. `answer` gets the outcome of `perform`, or the reason why it wasn't run.
    pub fn submit<T>(
        self: &Arc<Self>,
        call: Call,
        perform: impl FnOnce(&Client, &Inode) -> Result<T, Errno> + Send + 'static,
        answer: impl FnOnce(Result<T, Errno>) + Send + 'static,
    ) {
        let (client, turn) = (self.clone(), self.server.budget.spend(call.work));
        self.server.runtime.spawn(async move {
            turn.await;
            let mut answer = Some(answer);
            while call.work.changes_content() && client.has(MountFault::AbandonedWrites, &call) {
                answer.take().into_iter().for_each(|answer| answer(Err(Errno::ETIMEDOUT)));
                client.server.faults.change(LOOK_EVERY).await;
            }
            while client.is_hung(&call) {
                // The kernel won't let a process end while a request that it made is unanswered.
                if let Some(answer) = answer.take_if(|_| is_killed(call.thread)) {
                    answer(Err(Errno::EINTR));
                    if !(call.work.changes_content() && client.has(MountFault::LateWrites, &call)) {
                        return;
                    }
                }
                client.server.faults.change(LOOK_EVERY).await;
            }
            let leave = client.ask_supervisor(call.change.as_ref(), &call.inode).await;
            client.server.meter.count(call.work);
            let outcome = leave.and_then(|()| {
                let _powered = client.server.power.read().expect("not poisoned");
                client.check(&call).and_then(|()| perform(&client, &call.inode))
            });
            answer.into_iter().zip([outcome]).for_each(|(answer, outcome)| answer(outcome));
        });
    }

    /// Costs no op and meets no fault, since a client of NFS sends nothing for it.
    pub fn flush_folder(self: &Arc<Self>, folder: Arc<Inode>, answer: impl FnOnce(Result<(), Errno>) + Send + 'static) {
        let client = self.clone();
        self.server.runtime.spawn(async move {
            let leave = client.ask_supervisor(Some(&Change { verb: "flush", name: None }), &folder).await;
            answer(leave.and_then(|()| match client.unflushed() {
                Some(_) if client.is_severed.load(Ordering::Relaxed) => Err(Errno::ESTALE),
                unflushed => {
                    unflushed.into_iter().for_each(|mut unflushed| unflushed.flush_folder(&folder));
                    Ok(())
                }
            }));
        });
    }

    /// Takes the flush's time, but syncs nothing to this machine's disk.
    pub fn flush_file(&self, file: &OpenFile) -> io::Result<()> {
        self.unflushed().into_iter().for_each(|mut unflushed| unflushed.flush_file(&file.inode));
        file.flush_generated()
    }

    /// Runs `make`, which edits the file, so that a power cut can undo it. Generated content has a cache of its own.
    pub fn edit<T>(&self, file: &Inode, edit: Edit, make: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        let is_generated = || self.server.generated.read().expect("not poisoned").contains_key(&file.number);
        match self.unflushed().filter(|_| !is_generated()) {
            Some(mut unflushed) => unflushed.edit(&self.name, file, edit, make),
            None => make(),
        }
    }

    /// Runs `make`, which changes what these names lead to, so that a power cut can undo it.
    pub fn change_names(&self, names: &[&Name], make: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        match self.unflushed() {
            Some(mut unflushed) => unflushed.change_names(&self.name, names, make),
            None => make(),
        }
    }

    pub fn unflushed(&self) -> Option<MutexGuard<'_, Unflushed>> {
        self.server.unflushed.as_ref().map(|unflushed| unflushed.lock().expect("not poisoned"))
    }

    async fn ask_supervisor(&self, change: Option<&Change>, inode: &Inode) -> Result<(), Errno> {
        let Some(change) = change else { return Ok(()) };
        let Some(socket) = self.server.supervisors.read().expect("not poisoned").get(&*self.name).cloned() else {
            return Ok(());
        };
        supervisor::ask(&socket, change, inode, &self.server.folder).await
    }

    /// Runs `then` after a pause, without holding up other requests.
    pub fn later(&self, then: impl FnOnce() + Send + 'static) {
        self.server.runtime.spawn(async move {
            tokio::time::sleep(LOOK_EVERY).await;
            then();
        });
    }

    /// Tells the server that a file was closed. Nobody waits for that.
    pub fn close(&self, handle: FileHandle) {
        if let Some(file) = self.files.lock().expect("not poisoned").try_remove(handle.0 as usize) {
            file.unlock_all();
            if file.is_regular() {
                drop(self.server.budget.spend(Work::OTHER));
                self.server.meter.count(Work::OTHER);
            }
        }
    }

    pub fn open(&self, inode: Arc<Inode>, flags: i32) -> Result<FileHandle, Errno> {
        let generated = self.server.generated.read().expect("not poisoned");
        let volume = generated.get(&inode.number).map(|(_, volume)| volume.clone());
        let patterns = self.server.patterns.clone().filter(|_| inode.is_under(&self.server.folder.join(DISKS_FOLDER)));
        let file = Arc::new(OpenFile::new(inode, flags, volume, patterns)?);
        Ok(FileHandle(self.files.lock().expect("not poisoned").insert(file) as u64))
    }

    pub fn file(&self, handle: FileHandle) -> Result<Arc<OpenFile>, Errno> {
        self.files.lock().expect("not poisoned").get(handle.0 as usize).cloned().ok_or(Errno::EBADF)
    }

    pub fn count_image_blocks(&self, blocks: &[(Image, u64)]) {
        self.server.meter.count_image_blocks(blocks);
    }

    /// Fails if there is no space for this file, or for a new one in this folder.
    pub fn check_space(&self, inode: &Inode, aspect: Aspect) -> Result<(), Errno> {
        if self.server.faults.has(MountFault::Full, &self.name, inode, aspect) { Err(Errno::ENOSPC) } else { Ok(()) }
    }

    pub fn lacks_fallocate(&self, inode: &Inode) -> bool {
        self.server.faults.has(MountFault::NoFallocate, &self.name, inode, Aspect::Content)
    }

    pub fn has_vanished(&self, inode: &Inode) -> bool {
        let is_severed = self.is_severed.load(Ordering::Relaxed);
        is_severed || self.server.faults.has(MountFault::Vanish, &self.name, inode, Aspect::Content)
    }

    fn check(&self, call: &Call) -> Result<(), Errno> {
        if self.has_vanished(&call.inode) {
            return Err(Errno::ESTALE);
        }
        let failure =
            if matches!(call.work.command, Command::Read) { Errno::EIO } else { Errno::from_i32(libc::EREMOTEIO) };
        if self.has(MountFault::Fail, call) { Err(failure) } else { call.inode.check_exists() }
    }

    fn is_hung(&self, call: &Call) -> bool {
        let hangs = self.has(MountFault::Hang, call) || self.has(MountFault::LateWrites, call);
        hangs && !self.is_severed.load(Ordering::Relaxed)
    }

    fn has(&self, fault: MountFault, call: &Call) -> bool {
        self.server.faults.has(fault, &self.name, &*call.inode, call.work.aspect())
    }
}

/// As on NFS, only SIGKILL ends a wait. It stays pending for as long as the thread is in the kernel.
pub(super) fn is_killed(thread: u32) -> bool {
    let status = procfs::process::Process::new(thread.cast_signed()).and_then(|thread| thread.status());
    let Ok(status) = status else { return thread != 0 };
    (status.sigpnd | status.shdpnd) >> (libc::SIGKILL - 1) & 1 == 1
}
