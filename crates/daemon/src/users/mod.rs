//! Which processes use which disks and images through this host, whether or not they are connected (R34).
//!
//! QEMU connects again only for a request, so an idle VM may have no connection for hours after a daemon's restart. A
//! client therefore stays a user until it has itself hung up, or its process has ended. Over TCP a firewall or a relay
//! can hang up too, so there a client stays one until it says goodbye.

mod lasting;
mod libvirt;
mod notebook;
mod process;
mod socket;
mod vm_readings;

pub use notebook::{Note, Route};
pub use process::{LocalClient, Process};

use blockpool_block::{Attachments, DiskId, Map, Standing, Token, Volume};
use blockpool_cluster::links::{Reader, TokenUser};
use lasting::LastingNotes;
use notebook::Notebook;
use socket::ClientSocket;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use vm_readings::VmReadings;

#[derive(Clone)]
pub struct Users {
    state: Arc<Mutex<State>>,
    pub vm_readings: Arc<VmReadings>,
}

struct State {
    notebook: Notebook,
    lasting: LastingNotes,
    users: Map<u64, User>,
}

#[derive(Clone)]
struct User {
    note: Note,
    visits: usize,
    /// A daemon or the network has ended one of its connections, and it has not hung up since. So it may come back.
    is_awaited: bool,
    /// Those of its note's sockets that have no visit. A hang-up speaks only for its own drive, and not for these.
    cut_off: Vec<ClientSocket>,
    /// Those that it had when this daemon started. None once this daemon has cut it off too.
    nodes: Option<libvirt::Nodes>,
}

impl User {
    fn left_by_earlier_daemon(note: Note) -> User {
        let nodes = note.reading.and(note.process).and_then(|process| libvirt::nodes_of(process, &note.export));
        User { visits: 0, is_awaited: true, cut_off: note.sockets.clone(), nodes, note }
    }

    fn is_unplugged(&self) -> bool {
        let reader = self.note.reading.and(self.note.process);
        reader.is_some_and(|process| libvirt::has_closed(process, &self.note.export, self.nodes.as_ref()))
    }

    /// False if each of its drives is known to have its socket still.
    fn may_be_reconnecting(&self) -> bool {
        self.note.sockets.is_empty() || !self.note.sockets.iter().all(|it| it.is_open())
    }

    /// The new socket takes the place of one that was cut off and has been closed. Gives that one.
    fn add_socket(&mut self, socket: ClientSocket, closed: &[ClientSocket]) -> Option<ClientSocket> {
        let replaced = closed.iter().find_map(|it| take(&mut self.cut_off, *it));
        replaced.and_then(|it| take(&mut self.note.sockets, it));
        self.note.sockets.push(socket);
        replaced
    }

    fn end_socket(&mut self, socket: ClientSocket, replaced: Option<ClientSocket>, stage: Stage) {
        let cut_off = match stage {
            Stage::Handshake => replaced,
            Stage::Departed => None,
            Stage::Connected | Stage::Closed | Stage::Broken => Some(socket),
        };
        take(&mut self.note.sockets, socket);
        self.note.sockets.extend(cut_off);
        self.cut_off.extend(cut_off);
        self.is_awaited |= !self.cut_off.is_empty();
    }

    /// It stands for every reader of that export on a machine.
    fn is_unseen_reader(&self) -> bool {
        self.note.process.is_none() && self.note.reading.is_some()
    }

    /// It stands for every program that has its token.
    fn is_unseen_writer(&self) -> bool {
        self.note.process.is_none() && self.note.hidden.is_none() && self.note.token.is_some()
    }
}

/// One connection of a user, from its handshake on.
pub struct Visit {
    users: Users,
    number: u64,
    /// If the note lists it.
    socket: Option<ClientSocket>,
    /// The one that it is taken to follow.
    replaced: Option<ClientSocket>,
    pub stage: Stage,
}

#[derive(Clone, Copy)]
pub enum Stage {
    Handshake,
    Connected,
    /// The client has said goodbye, or has hung up at the Unix socket.
    Departed,
    /// The client or a relay has closed its connection over TCP, with no goodbye.
    Closed,
    /// Its connection over TCP was reset, or has timed out.
    Broken,
}

/// The living processes of this machine that hold the token. It goes by the notes, and so needs neither daemon nor etcd.
pub fn holders_here(socket: &Path, token: Token) -> io::Result<Vec<i32>> {
    let notes = notebook::read(&folder_beside(socket))?.into_iter().filter_map(|(_, note)| note);
    let processes = notes.filter(|note| note.token == Some(token)).filter_map(|note| note.process);
    Ok(processes.filter(|process| !process.has_ended()).map(|process| process.pid).collect())
}

/// The token that this machine's clients of the export were given, unless they differ. It too goes by the notes.
pub fn token_open_here(socket: &Path, export: &str) -> Option<Token> {
    let socket = socket.canonicalize().unwrap_or_else(|_| socket.into());
    let notes = notebook::read(&folder_beside(&socket)).ok()?.into_iter().filter_map(|(_, note)| note);
    let mut tokens = notes.filter(|note| note.export == export).filter_map(|note| note.token);
    tokens.next().filter(|first| tokens.all(|other| other == *first))
}

fn folder_beside(socket: &Path) -> PathBuf {
    socket.with_added_extension("users")
}

impl Users {
    pub fn beside(socket: &Path) -> io::Result<Users> {
        let (notebook, notes) = Notebook::open(folder_beside(socket))?;
        let vm_readings = Arc::new(VmReadings::default());
        notes.iter().for_each(|(_, note)| vm_readings.enter(note));
        let (lasting, copies) = LastingNotes::open(socket)?;
        // A note of this boot replaces its copy.
        let users = copies.into_iter().chain(notes).map(|(number, note)| (number, User::left_by_earlier_daemon(note)));
        Ok(Users { state: Arc::new(Mutex::new(State { notebook, lasting, users: users.collect() })), vm_readings })
    }

    /// The note is in its file when this returns. A process that comes back by a name is refused if that has come to mean
    /// another token, since its memory doesn't fit the disk any more.
    pub async fn admit(&self, mut note: Note, socket: ClientSocket) -> Result<Visit, String> {
        self.vm_readings.enter(&note);
        let socket = note.reading.and(note.process).is_some_and(Process::reconnects_unasked).then_some(socket);
        let of_process = self.copies(|it| socket.is_some() && it.note.process == note.process);
        let closed = Vec::from_iter(of_process.into_iter().flat_map(|it| it.cut_off).filter(|it| !it.is_open()));
        let (number, replaced, written) = {
            let mut state = self.state();
            let number = state.enter(&note)?;
            let user = state.users.get_mut(&number).expect("it has just been entered");
            let replaced = socket.and_then(|socket| user.add_socket(socket, &closed));
            note.sockets = user.note.sockets.clone();
            state.lasting.put(number, &note);
            (number, replaced, state.notebook.put(number, note))
        };
        let visit = Visit { users: self.clone(), number, socket, replaced, stage: Stage::Handshake };
        _ = written.await;
        Ok(visit)
    }

    /// The size that this client was told before a daemon ended its connection.
    pub fn size_known_to(&self, note: &Note) -> Option<u64> {
        let who =
            |it: &Note| Some((it.process, it.disk, it.token)).filter(|_| it.process.is_some() || it.token.is_some());
        let asker = who(note)?;
        self.state()
            .users
            .values()
            .filter(|it| it.is_awaited && who(&it.note) == Some(asker))
            .map(|it| it.note.size_bytes)
            .max()
    }

    /// What this reader had under the same name before a daemon ended its connection, if that was other content.
    pub fn outdated_reading(&self, note: &Note) -> Option<Note> {
        let now = note.reading?;
        let differs = |it: &Note| {
            (it.process, &it.export) == (note.process, &note.export)
                && it.reading.is_some_and(|then| then.machine == now.machine && (it.disk, then) != (note.disk, now))
        };
        let awaited = self.copies(|it| it.is_awaited && differs(&it.note));
        let (unplugged, rest): (Vec<_>, Vec<_>) = awaited.into_iter().partition(User::is_unplugged);
        for User { note: gone, .. } in unplugged {
            self.state().forget(|it| differs(&it.note) && (it.note.disk, it.note.reading) == (gone.disk, gone.reading));
        }
        let earlier = rest.into_iter().find(User::may_be_reconnecting)?.note;
        note.process.is_none_or(Process::reconnects_unasked).then_some(earlier)
    }

    /// For a token that has no connection.
    pub fn awaited_user(&self, token: Token) -> TokenUser {
        let is_meant = |it: &User| it.is_awaited && it.note.token == Some(token) && it.note.route != Route::Lost;
        // This includes one whose connection has just broken, and has yet to be closed.
        let is_lost = |it: &User| it.note.token == Some(token) && it.note.route != Route::Unix;
        match self.user(is_meant) {
            TokenUser::Nobody if self.user(is_lost) == TokenUser::Unseen => TokenUser::Lost,
            user => user,
        }
    }

    /// Who has, or would ask again for, a disk of this name without a token.
    pub fn reader_of(&self, name: &str) -> TokenUser {
        self.user(|it| it.note.export.split('/').next() == Some(name))
    }

    pub fn readers(&self) -> Vec<Reader> {
        let notes = self.living(|it| it.note.token.is_none() && (it.visits > 0 || !it.is_unseen_reader()));
        notes.iter().filter_map(Note::reader).collect()
    }

    /// The operator's word that those whose connections were ended will not come back.
    pub fn forget_unseen_readers(&self, name: &str) {
        let (is_meant, mut state) = (|it: &User| it.is_unseen_reader() && it.note.name() == name, self.state());
        state.users.values_mut().filter(|it| is_meant(it)).for_each(|it| it.is_awaited = false);
        state.forget(is_meant);
    }

    /// The name of the disk or image of each living process that has yet to reconnect.
    pub fn idle(&self) -> Vec<String> {
        self.living(|it| it.visits == 0 && it.note.process.is_some()).iter().map(|it| it.name().into()).collect()
    }

    fn user(&self, is_meant: impl Fn(&User) -> bool) -> TokenUser {
        let notes = self.living(is_meant);
        match notes.iter().find_map(|it| it.process) {
            Some(process) => TokenUser::Idle { pid: process.pid },
            None if !notes.is_empty() => TokenUser::Unseen,
            None => TokenUser::Nobody,
        }
    }

    /// The manager's word that the process which asks for this export next opens it anew.
    pub fn plug(&self, export: &str) {
        self.state().forget(|it| it.note.export == export);
    }

    pub fn forget_ended(&self) {
        let mut ended =
            Vec::from_iter(self.state().users.values().filter(|it| it.visits == 0).map(|it| it.note.process));
        ended.retain(|process| process.is_some_and(Process::has_ended));
        self.state().forget(|it| ended.contains(&it.note.process));
    }

    /// The disks whose writers may come back over TCP.
    pub fn awaited_over_tcp(&self) -> Vec<DiskId> {
        let is_meant = |it: &&User| it.is_awaited && it.note.token.is_some() && it.note.route != Route::Unix;
        self.state().users.values().filter(is_meant).filter_map(|it| it.note.disk).collect()
    }

    /// Nothing else ends the note of a writer that can't be seen. One that would ask by a name keeps it, to be refused.
    pub fn forget_ended_tokens(&self, disk: DiskId, attachments: &Attachments) {
        let has_ended = |token| attachments.standing(token) == Standing::Revoked;
        self.state()
            .forget(|it| it.is_unseen_writer() && it.note.disk == Some(disk) && it.note.token.is_some_and(has_ended));
    }

    /// For a disk that is gone.
    pub fn forget_writers_over_tcp(&self, disk: DiskId) {
        self.state().forget(|it| it.note.disk == Some(disk) && it.note.token.is_some() && it.note.route != Route::Unix);
    }

    /// The plain disks whose writers may come back.
    pub fn awaited_homes(&self) -> Vec<(DiskId, Token, Volume)> {
        let of = |User { note, .. }: &User| Some((note.disk?, note.token?, note.home.clone()?));
        self.state().users.values().filter(|it| it.is_awaited).filter_map(of).collect()
    }

    /// Leaves out those that are known to have gone.
    fn living(&self, is_meant: impl Fn(&User) -> bool) -> Vec<Note> {
        let has_gone =
            |it: &User| it.note.process.is_some_and(Process::has_ended) || it.visits == 0 && it.is_unplugged();
        self.copies(is_meant).into_iter().filter(|it| !has_gone(it)).map(|it| it.note).collect()
    }

    /// The driver takes the lock too, so no process is looked at under it.
    fn copies(&self, is_meant: impl Fn(&User) -> bool) -> Vec<User> {
        self.state().users.values().filter(|it| is_meant(it)).cloned().collect()
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics under this lock")
    }
}

/// Only one, since those that the kernel doesn't show are all equal.
fn take(sockets: &mut Vec<ClientSocket>, socket: ClientSocket) -> Option<ClientSocket> {
    sockets.iter().position(|it| *it == socket).map(|place| sockets.remove(place))
}

impl State {
    /// Gives the note's number.
    fn enter(&mut self, note: &Note) -> Result<u64, String> {
        let is_same_asker =
            |it: &User| (it.note.process, it.note.hidden, &it.note.export) == (note.process, note.hidden, &note.export);
        let is_same = |it: &User| {
            is_same_asker(it) && (it.note.disk, it.note.token, it.note.reading) == (note.disk, note.token, note.reading)
        };
        let known = self.users.iter().find(|(_, it)| is_same(it)).map(|(number, _)| *number);
        let is_outdated = |it: &User| is_same_asker(it) && it.visits == 0 && it.note.token != note.token;
        if (note.process.is_some() || note.hidden.is_some()) && known.is_none() && self.users.values().any(is_outdated)
        {
            let who = note.process.map_or("this process".into(), |it| format!("process {}", it.pid));
            return Err(format!(
                "{:?} is refused: the attachment that {who} had under this name has ended; start its VM afresh",
                note.export
            ));
        }
        // This is the client whose process an earlier daemon could not tell.
        let stands_in = |it: &Note| it.route == Route::Unix && it.export == note.export;
        self.forget(|it| it.is_unseen_writer() && it.note.token == note.token && stands_in(&it.note) && !is_same(it));
        let number = known.unwrap_or_else(rand::random);
        let user = self.users.entry(number).or_insert_with(|| {
            let note = Note { sockets: Vec::new(), ..note.clone() };
            User { note, visits: 0, is_awaited: false, cut_off: Vec::new(), nodes: None }
        });
        (user.visits, user.note.size_bytes) = (user.visits + 1, note.size_bytes);
        Ok(number)
    }

    /// Spares those that have a connection.
    fn forget(&mut self, is_meant: impl Fn(&User) -> bool) {
        for (number, user) in self.users.extract_if(|_, it| it.visits == 0 && is_meant(it)) {
            self.lasting.remove(number, &user.note);
            self.notebook.remove(number);
        }
    }
}

impl Drop for Visit {
    fn drop(&mut self) {
        let state = &mut *self.users.state();
        let user = state.users.get_mut(&self.number).expect("a user with a visit is not forgotten");
        user.visits -= 1;
        match self.stage {
            Stage::Handshake => {}
            Stage::Connected if user.note.route == Route::Unix => (user.is_awaited, user.nodes) = (true, None),
            Stage::Connected => (user.is_awaited, user.note.route) = (true, Route::Tcp),
            // Another program on that machine may be the one that is awaited.
            Stage::Departed if user.is_unseen_reader() => {}
            // No later snapshot gets its name unless the operator says so (R33).
            Stage::Closed if user.is_unseen_reader() && user.note.export.contains('/') => {}
            // It may have been a tool that has looked at an idle VM's disk.
            Stage::Departed if user.is_unseen_writer() && user.is_awaited => user.note.route = Route::Lost,
            Stage::Departed => user.is_awaited = false,
            Stage::Closed | Stage::Broken => (user.is_awaited, user.note.route) = (true, Route::Lost),
        }
        if let Some(socket) = self.socket {
            user.end_socket(socket, self.replaced, self.stage);
        }
        if user.visits == 0 && !user.is_awaited {
            state.lasting.remove(self.number, &user.note);
            state.users.remove(&self.number);
            state.notebook.remove(self.number);
        } else if self.socket.is_some() || user.visits == 0 && user.note.route == Route::Lost {
            drop(state.notebook.put(self.number, user.note.clone()));
        }
    }
}
