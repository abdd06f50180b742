//! Gets an owner the right to write its plain disk's home volume (S13). Only write-back waits for this.

use crate::interface::command::Trouble;
use crate::interface::head::{Head, Switches};
use crate::runtime::io::Backoff;
use crate::state::disk::{Disk, State};
use crate::state::marks::needs_write_back;
use crate::state::owner::Owner;
use crate::state::shared::{Session, Shared};
use blockpool_block::{ArrayError, ArrayOp, ArrayReply, Attachments, SessionId};
use std::rc::Rc;
use std::time::Duration;

/// It will probably end too, and each new one costs a fence and a takeover of every disk that uses it.
const BEFORE_SUSPECTS_SESSION: Duration = Duration::from_secs(5);

fn is_named(disk: &Disk, owner: &Owner) -> bool {
    owner.head.home_writer.is_some() && owner.head.home_writer == disk.session().live.get()
}

/// Writes to one block must not be under way side by side, so an earlier pass must have ended.
pub(crate) fn may_write(disk: &Disk, state: &State) -> bool {
    state.serving().is_some_and(|owner| is_named(disk, owner)) && state.home.writes == 0
}

/// Whether the head names a session that this host can neither use nor knows to have ended.
pub(crate) fn needs_fence(disk: &Disk, head: &Head) -> bool {
    head.home_writer != disk.session().live.get() && !disk.state().is_home_quiet(disk, head.home_writer)
}

/// Such a guest's first write must not have to wait for a new head, since etcd may be down by then.
pub(crate) fn is_written_through_here(disk: &Disk, switches: Switches, attachments: &Attachments) -> bool {
    switches.write_through && attachments.current.is_some_and(|current| current.host == disk.io.me.host)
}

fn lacks_right(disk: &Disk, state: &State) -> bool {
    let Some((owner, view)) = state.serving().and_then(|owner| Some((owner, owner.view()?))) else { return false };
    let will_need_it = owner.head.switches.write_through && view.description().home.is_some() && state.has_writer();
    (needs_write_back(view) || will_need_it) && !is_named(disk, owner)
}

/// Whether a takeover would name this host's session, and the owner needs that.
pub(crate) fn wants_naming(disk: &Disk, state: &State) -> bool {
    let mut is_quiet = state.serving().is_some_and(|owner| state.is_home_quiet(disk, owner.head.home_writer));
    if planted!(HomeWithoutFence) {
        is_quiet = true;
    }
    lacks_right(disk, state) && disk.session().live.get().is_some() && is_quiet
}

/// Opens a session and fences the one that the head names, whenever the owner lacks the right.
pub(crate) async fn prepare(disk: Disk, named: Option<SessionId>) {
    let (mut backoff, mut shown) = (Backoff::default(), None);
    loop {
        disk.until(|state| {
            let is_due = lacks_right(&disk, state) && !wants_naming(&disk, state);
            shown.take_if(|_| !is_due);
            is_due.then_some(())
        })
        .await;
        let prepared = match named.filter(|_| disk.session().live.get().is_some()) {
            Some(session) => fence(&disk, session).await,
            None => open_session(&disk).await,
        };
        shown = prepared.err().map(|trouble| disk.state().troubles.show(trouble));
        if shown.is_some() {
            backoff.wait(&disk.io).await;
        }
        disk.notify();
    }
}

/// On a shared mount, opening a session also gives up those that this host had before a crash. Other hosts' write-back
/// may be waiting for that, so it can't be left until this one has something to write.
pub(crate) async fn open_first_session(shared: Rc<Shared>) {
    let mut backoff = Backoff::default();
    while open(&shared, &shared.usual_session, Duration::ZERO).await.is_err() {
        backoff.wait(&shared.io).await;
    }
}

pub(crate) async fn open_session(disk: &Disk) -> Result<(), Trouble> {
    open(disk, disk.session(), if disk.is_suspect() { BEFORE_SUSPECTS_SESSION } else { Duration::ZERO }).await
}

async fn open(shared: &Shared, Session { live, opening }: &Session, delay: Duration) -> Result<(), Trouble> {
    let _alone = opening.lock().await;
    if live.get().is_none() {
        shared.io.sleep(delay).await;
        let opened = shared.io.array(ArrayOp::OpenSession).await.map_err(|error| Trouble::Array(error.to_string()))?;
        let ArrayReply::Session(session) = opened else {
            return Err(Trouble::Array("opening a session has got the wrong kind of answer".into()));
        };
        shared.io.stats().sessions_opened += 1;
        live.set(Some(session));
    }
    Ok(())
}

pub(crate) async fn fence(disk: &Disk, session: SessionId) -> Result<(), Trouble> {
    disk.give_up_session(session);
    disk.change(|state| state.troubles.fencing = state.head().map(|head| (session, head.epoch)));
    let answer = disk.io.array(ArrayOp::Fence { session }).await;
    let home = disk.state().last_view.as_ref().and_then(|view| Some(view.description().home.as_ref()?.volume.id));
    match answer {
        Ok(_) => {}
        // The session takes no more writes, and those that it has left are to other volumes.
        Err(ArrayError::StillWriting { volumes: Some(left) }) if home.is_some_and(|home| !left.contains(&home)) => {}
        Err(_) => return Err(Trouble::Unfenced(session)),
    }
    disk.change(|state| (state.home.fenced, state.troubles.fencing) = (Some(session), None));
    Ok(())
}
