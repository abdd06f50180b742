//! Which processes use which disks and images through this host, whether or not they are connected (R34).
//!
//! QEMU connects again only for a request, so an idle VM may have no connection for hours after a daemon's restart. A
//! client therefore stays a user until it has itself hung up, or its process has ended. Over TCP a firewall or a relay
//! can hang up too, so there a client stays one until it says goodbye.
//!
//! The notes also keep a reader of a plain name from going on in other content (R36). A connection that comes back looks
//! like a new one, so once a reader has been cut off, no goodbye clears its note.

mod lasting;
mod libvirt;
mod notebook;
mod process;
mod vm_readings;

pub use notebook::{Note, Route};
pub use process::{LocalClient, Process};

use blockpool_block::{Attachments, DiskId, Map, Standing, Token, Volume, VolumeId};
use blockpool_cluster::etcd::OldContent;
use blockpool_cluster::links::{Content, Reader, Reading, TokenUser};
use blockpool_cluster::pins::is_plain;
use lasting::LastingNotes;
use notebook::Notebook;
use std::collections::BTreeSet;
use std::io;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, UNIX_EPOCH};
use tokio::time::timeout;
use vm_readings::VmReadings;

/// For a flush of this machine's own disk. A reader is then refused, well before its handshake's time is up.
const NOTED_WITHIN: Duration = Duration::from_secs(20);

#[derive(Clone)]
pub struct Users {
    state: Arc<Mutex<State>>,
    pub vm_readings: Arc<VmReadings>,
}

struct State {
    notebook: Notebook,
    lasting: LastingNotes,
    users: Map<u64, User>,
    /// By a disk's name, what a reader behind a relay may have had under 0.3.0, which has left no note of it.
    suspected: Map<String, (DiskId, Content)>,
}

#[derive(Clone)]
struct User {
    note: Note,
    visits: usize,
    /// A daemon or the network has ended one of its connections, and it has not hung up since. So it may come back.
    is_awaited: bool,
    /// Those that it had when this daemon started. None once this daemon has cut it off too.
    nodes: Option<libvirt::Nodes>,
}

impl User {
    fn left_by_earlier_daemon(mut note: Note) -> User {
        // 0.3.0 took a relay for the reader itself. A relay's process may end with its connection, and the reader stay.
        let is_no_qemu = note.drives_in_0_3_0.as_ref().is_some_and(Vec::is_empty);
        note.process.take_if(|it| is_plain(&note.export) && is_no_qemu && (it.has_ended() || !it.is_known_client()));
        let nodes = note.reading.and(note.process).and_then(|process| libvirt::nodes_of(process, &note.export));
        User { visits: 0, is_awaited: true, nodes, note }
    }

    fn is_unplugged(&self) -> bool {
        let reader = self.note.reading.and(self.note.process);
        reader.is_some_and(|process| libvirt::has_closed(process, &self.note.export, self.nodes.as_ref()))
    }

    fn counts_as_reader(&self) -> bool {
        self.note.token.is_none() && (self.visits > 0 || !self.is_unseen_reader() || self.is_cut_off_reader())
    }

    /// It didn't end its connection itself, and nothing can show that it has ended since.
    fn is_cut_off_reader(&self) -> bool {
        // A plain name's note also stays when its reader hangs up, but only to keep it from other content.
        self.is_unseen_reader() && self.is_awaited && (self.note.route != Route::Lost || !is_plain(&self.note.export))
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
    /// See [`Note::may_mix_contents`], which looks at the process and so can't be asked under the lock.
    may_mix_contents: bool,
    pub stage: Stage,
}

#[derive(Clone, Copy)]
pub enum Stage {
    Handshake,
    Connected,
    /// The client has said goodbye.
    Departed,
    /// The connection has ended with no goodbye, and not by this daemon's doing.
    HungUp,
    /// The same, but by a reset or a time-out while it was idle, which is how the network ends one.
    Broken,
}

/// The living processes of this machine that hold the token. It goes by the notes, and so needs neither daemon nor etcd.
pub fn holders_here(socket: &Path, token: Token) -> io::Result<Vec<i32>> {
    let notes = notebook::read(socket)?.into_iter().filter_map(|(_, note)| note);
    let processes = notes.filter(|note| note.token == Some(token)).filter_map(|note| note.process);
    Ok(processes.filter(|process| !process.has_ended()).map(|process| process.pid).collect())
}

/// The volumes of the plain disks that such processes write to.
pub fn homes_written_here(socket: &Path) -> io::Result<Vec<VolumeId>> {
    let notes = notebook::read(socket)?.into_iter().filter_map(|(_, note)| note);
    let writers = notes.filter(|note| note.token.is_some() && note.process.is_some_and(|it| !it.has_ended()));
    Ok(writers.filter_map(|note| Some(note.home?.id)).collect())
}

/// The token that this machine's clients of the export were given, unless they differ. It too goes by the notes.
pub fn token_open_here(socket: &Path, export: &str) -> Option<Token> {
    let mut tokens = notes_beside(socket)?.filter(|note| note.export == export).filter_map(|note| note.token);
    tokens.next().filter(|first| tokens.all(|other| other == *first))
}

/// The disk that a client of this machine has with this token, by the notes.
pub fn disk_open_here(socket: &Path, token: Token) -> Option<DiskId> {
    notes_beside(socket)?.find(|note| note.token == Some(token))?.disk
}

fn notes_beside(socket: &Path) -> Option<impl Iterator<Item = Note>> {
    let socket = socket.canonicalize().unwrap_or_else(|_| socket.into());
    Some(notebook::read(&socket).ok()?.into_iter().filter_map(|(_, note)| note))
}

impl Users {
    pub fn beside(socket: &Path) -> io::Result<Users> {
        let (notebook, notes) = Notebook::open(socket)?;
        let vm_readings = Arc::new(VmReadings::default());
        notes.iter().for_each(|(_, note)| vm_readings.enter(note));
        let (lasting, copies) = LastingNotes::open(socket)?;
        // A note of this boot replaces its copy.
        let users = copies.into_iter().chain(notes).map(|(number, note)| (number, User::left_by_earlier_daemon(note)));
        let users = Map::from_iter(users);
        users.iter().for_each(|(number, user)| drop(lasting.put(*number, &user.note)));
        Ok(Users {
            state: Arc::new(Mutex::new(State { notebook, lasting, users, suspected: Map::default() })),
            vm_readings,
        })
    }

    /// Like all notes of 0.3.0, these end with this machine's next boot.
    pub fn suspect_relayed_readers(&self, contents: Vec<OldContent>) {
        let booted_at = UNIX_EPOCH + Duration::from_secs(procfs::boot_time_secs().unwrap_or(0));
        let contents = contents.into_iter().filter(|it| booted_at < it.upgraded_at);
        self.state().suspected = contents.map(|it| (it.name, (it.disk, Content::Since(it.content_since)))).collect();
    }

    /// The note is in its file when this returns. A process that comes back by a name is refused if that has come to mean
    /// another token, since its memory doesn't fit the disk any more.
    pub async fn admit(&self, note: Note) -> Result<Visit, String> {
        self.vm_readings.enter(&note);
        let (number, written, copied) = {
            let mut state = self.state();
            let number = state.enter(&note)?;
            (number, state.notebook.put(number, note.clone()), state.lasting.put(number, &note))
        };
        let may_mix_contents = note.may_mix_contents();
        let visit = Visit { users: self.clone(), number, may_mix_contents, stage: Stage::Handshake };
        let is_noted = match copied.filter(|_| is_plain(&note.export)) {
            Some(copied) => matches!(timeout(NOTED_WITHIN, copied).await, Ok(Ok(()))),
            None => written.await.is_ok(),
        };
        if !is_noted && may_mix_contents {
            return Err(format!(
                "this host can't note the reader of {0:?} on its own disk; read it by the name that `blockpool disk uri \
                 {0}` gives",
                note.export
            ));
        }
        Ok(visit)
    }

    /// The size that this writer was told before a daemon ended its connection.
    pub fn size_known_to(&self, note: &Note) -> Option<u64> {
        let who = |it: &Note| (it.process, it.disk, it.token);
        self.state()
            .users
            .values()
            .filter(|it| it.is_awaited && who(&it.note) == who(note))
            .map(|it| it.note.size_bytes)
            .max()
    }

    /// The token, if any, with which this client last had this export. None if it is not known to have had it.
    pub fn earlier_token(&self, client: LocalClient, export: &str) -> Option<Option<Token>> {
        let is_its =
            |note: &&Note| (note.process, note.hidden, &*note.export) == (client.process, client.hidden, export);
        let known = self.state().users.values().map(|it| &it.note).find(is_its).map(|note| note.token);
        known.filter(|_| client != LocalClient::default())
    }

    /// The note of a reader that had other content under this name, and that this one may be (R36).
    pub fn outdated_reading(&self, note: &Note) -> Option<Note> {
        let content = |it: &Note| (it.disk, it.reading.map(|reading| reading.content));
        let differs =
            |it: &Note| (it.process, &it.export) == (note.process, &note.export) && content(it) != content(note);
        // A connection over TCP or through a relay may be open at this end only.
        let awaited = self.copies(|it| differs(&it.note) && (it.is_awaited || it.is_unseen_reader()));
        let (unplugged, rest): (Vec<_>, Vec<_>) = awaited.into_iter().partition(User::is_unplugged);
        for User { note: gone, .. } in unplugged {
            self.state().forget(|it| differs(&it.note) && (it.note.disk, it.note.reading) == (gone.disk, gone.reading));
        }
        rest.into_iter().map(|it| it.note).find(Note::may_mix_contents).or_else(|| {
            let may_be_relayed = note.process.is_none() && note.route == Route::Unix;
            let (disk, earlier) = *self.state().suspected.get(&note.export).filter(|_| may_be_relayed)?;
            (content(note) != (Some(disk), Some(earlier))).then(|| note.clone())
        })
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
        let is_refused_anyway = |it: &User| it.visits == 0 && it.is_unseen_reader() && !is_plain(&it.note.export);
        self.user(|it| it.note.export.split('/').next() == Some(name) && !is_refused_anyway(it))
    }

    pub fn readers(&self) -> Vec<Reader> {
        let reader = |it: &User| {
            let is_idle = it.visits == 0;
            Some(Reader { is_idle, is_cut_off: is_idle && it.is_unseen_reader(), ..it.note.reader()? })
        };
        self.living(User::counts_as_reader).iter().filter_map(reader).collect()
    }

    /// Of disks and images. This host can't see their processes, and they may come back.
    pub fn cut_off_readings(&self) -> Vec<Reading> {
        self.state().users.values().filter(|it| it.is_cut_off_reader()).filter_map(|it| it.note.reading).collect()
    }

    /// The disks of those readers, without a look at their processes.
    pub fn read_disks(&self) -> BTreeSet<DiskId> {
        self.state().users.values().filter(|it| it.counts_as_reader()).filter_map(|it| it.note.disk).collect()
    }

    /// The operator's word that those whose connections were ended will not come back.
    pub fn forget_unseen_readers(&self, name: &str) {
        let (is_meant, mut state) = (|it: &User| it.is_unseen_reader() && it.note.name() == name, self.state());
        state.users.values_mut().filter(|it| is_meant(it)).for_each(|it| it.is_awaited = false);
        state.forget(is_meant);
        state.suspected.remove(name);
    }

    /// The name of the disk or image of each living process that has yet to reconnect.
    pub fn idle(&self) -> Vec<String> {
        self.living(|it| it.visits == 0 && it.note.process.is_some()).iter().map(|it| it.note.name().into()).collect()
    }

    /// Those whose clients were cut off and may come back, without a look at their processes.
    pub fn idle_tokens(&self) -> Vec<Token> {
        let is_meant = |it: &&User| it.is_awaited && it.visits == 0 && it.note.route != Route::Lost;
        self.state().users.values().filter(is_meant).filter_map(|it| it.note.token).collect()
    }

    fn user(&self, is_meant: impl Fn(&User) -> bool) -> TokenUser {
        let users = self.living(is_meant);
        match users.iter().find_map(|it| it.note.process) {
            Some(process) => TokenUser::Idle { pid: process.pid },
            None if !users.is_empty() => TokenUser::Unseen,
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

    /// Leaves out those that are known to have gone. A reader's process may have passed its connection on and ended, as
    /// `nbd-client` does. Such a one is given without its process. The driver knows of the tokens' connections.
    fn living(&self, is_meant: impl Fn(&User) -> bool) -> Vec<User> {
        let unless_gone = |mut it: User| {
            let has_ended = it.note.process.take_if(|process| process.has_ended()).is_some();
            let has_gone =
                if it.visits > 0 { has_ended && it.note.token.is_some() } else { has_ended || it.is_unplugged() };
            (!has_gone).then_some(it)
        };
        self.copies(is_meant).into_iter().filter_map(unless_gone).collect()
    }

    /// The driver takes the lock too, so no process is looked at under it.
    fn copies(&self, is_meant: impl Fn(&User) -> bool) -> Vec<User> {
        self.state().users.values().filter(|it| is_meant(it)).cloned().collect()
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics under this lock")
    }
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
        let new = || User { note: note.clone(), visits: 0, is_awaited: false, nodes: None };
        let user = self.users.entry(number).or_insert_with(new);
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
        let (is_local, is_plain) = (user.note.route == Route::Unix, is_plain(&user.note.export));
        match self.stage {
            Stage::Handshake => {}
            Stage::Connected if is_local => (user.is_awaited, user.nodes) = (true, None),
            Stage::Connected => (user.is_awaited, user.note.route) = (true, Route::Tcp),
            Stage::Broken if user.is_unseen_reader() => (user.is_awaited, user.note.route) = (true, Route::Tcp),
            // Unless the kernel tells processes apart, the one that was cut off may be another program.
            _ if user.is_unseen_reader() && !is_plain => user.is_awaited &= user.note.hidden.is_none(),
            _ if user.is_cut_off_reader() => {}
            Stage::HungUp | Stage::Broken if !is_local || user.is_unseen_reader() => {
                (user.is_awaited, user.note.route) = (true, Route::Lost)
            }
            Stage::HungUp if self.may_mix_contents => (user.is_awaited, user.nodes) = (true, None),
            // The one that is awaited may be another program, or another drive of this process.
            _ if self.may_mix_contents => {}
            // It may have been a tool that has looked at an idle VM's disk.
            _ if user.is_unseen_writer() && user.is_awaited => user.note.route = Route::Lost,
            Stage::Departed | Stage::HungUp | Stage::Broken => user.is_awaited = false,
        }
        if user.visits == 0 && !user.is_awaited {
            state.lasting.remove(self.number, &user.note);
            state.users.remove(&self.number);
            state.notebook.remove(self.number);
        } else if user.visits == 0 && user.note.route != Route::Unix {
            drop(state.lasting.put(self.number, &user.note));
            drop(state.notebook.put(self.number, user.note.clone()));
        }
    }
}
