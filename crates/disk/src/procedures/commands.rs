//! Carries out operators' commands.

use super::array::{Array, Patient, open};
use super::ask::{REPEAT_AFTER, ask, ask_patiently};
use super::logging::replaces_content;
use super::queries::{confirm_ownership, query};
use super::steward::order;
use super::witness::{look, raise, read_head};
use super::{home, reopen, reservation, tidy};
use crate::interface::command::{Command, CommandError, Outcome, Trouble};
use crate::interface::head::{Head, MarkChange, Tenure};
use crate::interface::message::{Answer, Finding, Message, Query, Question};
use crate::runtime::io::Backoff;
use crate::runtime::signal::race;
use crate::state::disk::{Aim, Disk, State};
use crate::state::owner::Alteration;
use blockpool_block::{AttachmentChange, Folder, FolderOp, HostId, Refusal, Token};
use blockpool_store::{Change, Description, Epoch, Position, Records, Snapshot, View};
use futures::channel::oneshot;
use std::time::Duration;

/// Closing a disk ends the deleting of what its write-back has freed. A drain gives that this long, and `Tidy` does the rest.
const SWEPT_WITHIN: Duration = Duration::from_secs(5);

/// A drain waits this long for the last writes of a client that has gone, and then says so.
const PARTED_WITHIN: Duration = Duration::from_secs(2);

/// The note that a migration's destination waits is put off for no longer, since a source's write until then may go unseen.
const FLUSHED_WITHIN: Duration = Duration::from_millis(500);

/// Publishing a folder may be repeated, and an error leaves open whether the disk exists.
const PUBLISH_TRIES: usize = 5;

/// An owner also denies an epoch in the middle of its own takeover, so it is asked this often before it loses the disk.
const DENIALS: usize = 4;

type Result<T> = std::result::Result<T, CommandError>;

pub(crate) async fn run(disk: &Disk, command: Command) -> Result<Outcome> {
    let head = match command {
        Command::LookUp => return look_up(disk).await,
        Command::Guess => return race(look_up(disk), Box::pin(keep_guessing(disk))).await,
        Command::Survey => return Ok(Outcome::Prospect(Box::new(Box::pin(reopen::survey(disk)).await?.0))),
        Command::Create(description) => Box::pin(create(disk, description)).await,
        Command::ChangeAttachments { change, marks, seen } => change_attachments(disk, change, marks, seen).await,
        Command::Switch { switches, seen } => {
            check_not_served_elsewhere(disk).await?;
            insist(disk, Aim::Switch { switches, seen }).await
        }
        Command::Drain | Command::Flush => {
            let drained = drain(disk, matches!(command, Command::Drain)).await?;
            // It has opened the files even of a closed disk.
            super::steward::close_unneeded(disk).await;
            Ok(drained)
        }
        Command::Tidy => match look(disk).await? {
            head if head.tenure == Tenure::Closed => Box::pin(tidy::run(disk, head)).await,
            _ => own(disk).await,
        },
        Command::MakeRoom => Box::pin(tidy::make_room(disk)).await,
        Command::Alter { change, seen } => alter(disk, change, seen).await,
        Command::Learn(head) => {
            disk.learn(&head);
            Ok(*head)
        }
        Command::UseSaveUp(token) => reservation::use_up(disk, token).await,
        Command::Delete => delete(disk).await,
        Command::Reopen(accepted) => order(disk, Aim::Reopen(accepted)).await,
    };
    head.map(Outcome::Done)
}

/// Tries again after the troubles that pass by themselves.
pub(crate) async fn insist(disk: &Disk, aim: Aim) -> Result<Head> {
    let mut backoff = Backoff::default();
    loop {
        match order(disk, aim.clone()).await {
            Err(CommandError::Waits(Trouble::Contended | Trouble::PeerFailed | Trouble::Rescuing)) => {}
            result => return result,
        }
        backoff.wait(&disk.io).await;
    }
}

async fn look_up(disk: &Disk) -> Result<Outcome> {
    describe(disk).await.map(|(head, description)| Outcome::Found(head, description))
}

async fn keep_guessing(disk: &Disk) -> Result<Outcome> {
    let mut backoff = Backoff::default();
    loop {
        // An owner answers a look-up sooner.
        disk.io.sleep(REPEAT_AFTER.max(backoff.next(&disk.io))).await;
        if let Some(guessed) = guess(disk).await {
            return Ok(guessed);
        }
    }
}

/// The host learns nothing from that head, since etcd may not have had it (S7).
async fn guess(disk: &Disk) -> Option<Outcome> {
    let head = read_head(disk).await.ok().filter(|head| head.tenure != Tenure::Deleted)?;
    let view = match head.tenure {
        Tenure::Closed => View::open(&Array::of(disk), &disk.pages, disk.id(), head.base).await.ok()?,
        _ => Box::pin(recorded_view(disk, &head)).await?,
    };
    let known = disk.state().head().filter(|known| !known.supersedes(head.epoch))?.clone();
    let (content_since, version) = (head.content_since, head.version());
    Some(Outcome::Guessed { known, content_since, version, description: view.description().clone() })
}

/// For an owner that is silent, or waits for etcd. None while a later checkpoint, which may count, has another size.
async fn recorded_view(disk: &Disk, head: &Head) -> Option<View> {
    let array = Array::of(disk);
    let end = blockpool_store::find_end(&array, &disk.pages, disk.id(), head.epoch, head.base, None).await.ok()?;
    let recorded = match blockpool_store::find_records(&array, &end.view, head.epoch).await.ok()? {
        Records::Newest(position) => position,
        Records::NoneYet | Records::NoSign | Records::Lost => head.base,
    };
    let view = View::open(&array, &disk.pages, disk.id(), recorded).await.ok()?;
    (end.lost.is_none() && view.description().size_bytes == end.view.description().size_bytes).then_some(view)
}

async fn describe(disk: &Disk) -> Result<(Head, Description)> {
    if disk.state().head().is_none() {
        look(disk).await?;
    }
    match query(disk, &Query::Describe).await {
        Some((head, Finding::Description(description))) => Ok((head, *description)),
        Some(_) => Err(Trouble::Contended.into()),
        None => Err(CommandError::Deleted),
    }
}

/// D10.
async fn create(disk: &Disk, description: Description) -> Result<Head> {
    let epoch = Epoch { number: 1, nonce: disk.io.random() };
    let created = blockpool_store::create(&Array::of(disk), disk.id(), epoch, description).await;
    if created.is_err() {
        disk.io.folder(FolderOp::RemoveFolder { folder: Folder::Draft(disk.id()) }).await.ok();
    }
    let (head, mut backoff) = (Head::first(epoch, created?), Backoff::default());
    for tries_left in (0..PUBLISH_TRIES).rev() {
        match disk.io.folder(FolderOp::Publish { disk: disk.id(), head: head.name() }).await {
            Err(_) if planted!(UnpublishedIsDone) => return Ok(head),
            Err(error) if tries_left == 0 => return Err(Trouble::from(error).into()),
            Err(_) => backoff.wait(&disk.io).await,
            Ok(_) => break,
        }
    }
    // A head is handed out only once etcd has had it.
    Ok(look(disk).await?)
}

/// A change that leaves the writer as it is goes to a living owner, whose own takeover doesn't disturb the guest.
async fn change_attachments(disk: &Disk, change: AttachmentChange, marks: MarkChange, seen: u32) -> Result<Head> {
    use AttachmentChange::{AttachIncoming, Detach, Note, Retire, Save, Undo};
    if let Note(..) = change {
        if disk.site_floor.get() < Head::VERSION_FLOOR {
            return Ok(look(disk).await?);
        }
        // A rescue file couldn't tell the writes that the next epoch inherits from its own.
        disk.io.within(FLUSHED_WITHIN, Box::pin(query(disk, &Query::Flush))).await;
    }
    if let AttachIncoming { .. } | Detach(_) | Note(..) | Retire(_) | Save { .. } | Undo { .. } = change {
        let head = look(disk).await?;
        if let Some(owner) = head.owner().filter(|owner| *owner != disk.io.me)
            && let question = (Question::ChangeAttachments { change, marks, seen })
            && let Some(Answer::Changed(result)) = ask_patiently(disk, owner, head.epoch, question).await
            && match &*result {
                // Without etcd the writer's host couldn't take the disk back.
                Err(CommandError::Waits(Trouble::NoEtcd)) => leaves_writer_on(&head, change, owner.host),
                Err(CommandError::Waits(_)) => false,
                _ => true,
            }
        {
            return result.inspect(|head| disk.learn(head));
        }
    }
    insist(disk, Aim::Attach { change, marks, seen }).await
}

/// Whether the change needs a new head, in which the same writer is on that host.
fn leaves_writer_on(head: &Head, change: AttachmentChange, host: HostId) -> bool {
    let before = head.attachments;
    before.current.is_some_and(|current| current.host == host)
        && (matches!(change, AttachmentChange::Note(..))
            || before.after(change).is_ok_and(|after| after != before && after.current == before.current))
}

/// Fails if another host serves the disk.
async fn check_not_served_elsewhere(disk: &Disk) -> Result<Head> {
    let mut head = look(disk).await?;
    for tries_left in (0..DENIALS).rev() {
        let Some(owner) = head.owner().filter(|owner| *owner != disk.io.me) else { break };
        match ask(disk, owner, disk.io.serial(), head.epoch, Question::Query(Query::Describe)).await {
            Some(Answer::Found(_) | Answer::Working) => return Err(CommandError::OwnedBy(owner)),
            Some(Answer::NotHere(_)) if tries_left > 0 => {}
            _ => break,
        }
        disk.io.send(owner, Message::Head { disk: disk.id(), head: Box::new(head) });
        disk.io.sleep(REPEAT_AFTER).await;
        head = look(disk).await?;
    }
    Ok(head)
}

async fn own(disk: &Disk) -> Result<Head> {
    let head = check_not_served_elsewhere(disk).await?;
    let is_serving = disk.state().serving().is_some_and(|owner| owner.head == head);
    if is_serving { Ok(head) } else { insist(disk, Aim::Own { silent: head.owner() }).await }
}

fn is_swept(state: &State) -> bool {
    state.serving().is_none_or(|owner| owner.swept == owner.marks.as_ref().map(|it| it.counted().view.checkpoint()))
}

async fn drain(disk: &Disk, needs_volume: bool) -> Result<Head> {
    loop {
        let waiting = disk.wait_for_array(false);
        if check_not_served_elsewhere(disk).await?.tenure != Tenure::Closed {
            own(disk).await?;
        }
        let flushed = durable(disk, Query::Flush).await?;
        if !needs_volume && home::needs_fence(disk, &flushed.0) {
            let (head, position) = confirmed(disk, Query::Flush, flushed).await?;
            raise(disk, &head, Some(position)).await?;
            return Ok(head);
        }
        let (head, position) = if disk.state().last_view.as_ref().is_none_or(|view| view.description().home.is_some()) {
            // Every later owner is asked for the same position, so the drain doesn't wait for what those are given.
            let wanted = Query::WriteBackTo(flushed.1);
            let written_back = async {
                loop {
                    let found = confirmed(disk, wanted.clone(), durable(disk, wanted.clone()).await?).await?;
                    if !needs_volume || Box::pin(confirm_volume(disk, &found.0, found.1)).await? {
                        return Ok(found);
                    }
                }
            };
            let is_stopped = |trouble: &Trouble| !needs_volume && matches!(trouble, Trouble::HomeDiffers(_));
            let stopped = disk.until(|state| Some(Err(state.troubles.job.clone().filter(is_stopped)?.into())));
            match race(written_back, stopped).await {
                Err(CommandError::Waits(trouble)) if is_stopped(&trouble) => flushed,
                written_back => written_back?,
            }
        } else {
            confirmed(disk, Query::Flush, flushed).await?
        };
        // D3.
        raise(disk, &head, Some(position)).await?;
        disk.io.within(SWEPT_WITHIN, disk.until(|state| (state.has_writer() || is_swept(state)).then_some(()))).await;
        drop(waiting);
        if disk.state().has_guest() {
            return Ok(head);
        }
        // The requests before a goodbye must be carried out, and until then the disk can't be closed (P36).
        if disk.state().has_writer() {
            let finished = disk.until(|state| (state.has_guest() || !state.has_writer()).then_some(()));
            disk.io.within(PARTED_WITHIN, finished).await.ok_or(Trouble::PartingWrites)?;
            continue;
        }
        let head = insist(disk, Aim::Close).await?;
        if disk.state().serving().is_none() || disk.state().has_guest() {
            return Ok(head);
        }
        // A client has left a write behind that may wait for a dead peer. A takeover commits it.
        insist(disk, Aim::Own { silent: None }).await?;
    }
}

async fn durable(disk: &Disk, wanted: Query) -> Result<(Head, Position)> {
    match query(disk, &wanted).await {
        Some((head, Finding::Durable(position))) => Ok((head, position)),
        _ => Err(CommandError::Deleted),
    }
}

/// Asks again until the answer is one whose files the array has.
async fn confirmed(disk: &Disk, wanted: Query, (mut head, mut position): (Head, Position)) -> Result<(Head, Position)> {
    while !confirm_files(disk, &head, position).await? {
        (head, position) = durable(disk, wanted.clone()).await?;
    }
    Ok((head, position))
}

/// Nothing that was written shows that the array still has what came before it (D2, D13). False if it has compared with
/// a state that was left meanwhile.
async fn confirm_files(disk: &Disk, head: &Head, position: Position) -> Result<bool> {
    let newest = || disk.state().serving().and_then(|owner| owner.view().cloned());
    let own = newest();
    let confirmed = async {
        let view = if let Some(view) = own.clone() { view } else { open(disk, position).await? };
        blockpool_store::confirm(&Array::of(disk), &view).await
    };
    let Err(error) = confirmed.await else { return Ok(true) };
    if look(disk).await? != *head || own.is_none() && durable(disk, Query::Flush).await?.1 > position {
        return Ok(false);
    }
    let Some(view) = own else { return Err(error.into()) };
    // Files are deleted, and samples overwritten, only after a later checkpoint.
    if newest().is_none_or(|newest| newest.checkpoint() != view.checkpoint()) {
        return Ok(false);
    }
    if !blockpool_store::needs_checkpoint(&Array::of(disk), &view).await {
        return Err(error.into());
    }
    disk.change(|state| state.owner_of(head.epoch).map(|owner| owner.broken_trail = Some(view.checkpoint())));
    let is_mended = |state: &mut State| {
        state.owner_of(head.epoch).and_then(|owner| owner.view()).is_none_or(|it| it.checkpoint() != view.checkpoint())
    };
    disk.until(|state| is_mended(state).then_some(Ok(false))).await
}

/// D13. False if the disk has changed hands meanwhile, or has gone on at another host.
async fn confirm_volume(disk: &Disk, head: &Head, position: Position) -> Result<bool> {
    let own = || disk.state().owner_of(head.epoch).and_then(|owner| owner.view().cloned());
    let confirmed = async {
        let first = if let Some(view) = own() { view } else { open(disk, position).await? };
        blockpool_store::confirm_whole_volume(&Array::of(disk), || own().unwrap_or_else(|| first.clone())).await
    };
    let Err(error) = confirmed.await else { return Ok(true) };
    if look(disk).await? != *head || own().is_none() && durable(disk, Query::Flush).await?.1 > position {
        return Ok(false);
    }
    Err(error.into())
}

/// A reset or revert is written only in the epoch that has removed the attachments (D12).
async fn alter(disk: &Disk, change: Change, seen: u32) -> Result<Head> {
    let _waiting = disk.wait_for_array(false);
    let description = check_change(disk, &change).await?;
    let recalled = match &change {
        Change::Revert { name } => description.kept().filter(|kept| kept.is_named(name)).map(|kept| Token(kept.id)),
        _ => None,
    };
    let replacing = replaces_content(&change).then(|| disk.expect_replacement());
    let mut head = if replaces_content(&change) { insist(disk, Aim::Clear { seen }).await? } else { own(disk).await? };
    if matches!(change, Change::Snapshot { .. }) && head.content_since > seen {
        return Err(CommandError::Replaced);
    }
    // Its id says who wrote last, so nobody may have had the disk since the command looked.
    if matches!(&change, Change::Snapshot { name, .. } if name == Snapshot::KEPT) && head.attachments_since != seen {
        return Err(CommandError::Overtaken);
    }
    // Its QEMU keeps the size of its handshake, and would take all that the source writes beyond that for zeros.
    if let (Change::Grow { .. }, Some(incoming)) = (&change, head.attachments.incoming) {
        return Err(CommandError::Refused(Refusal::AlreadyIncoming(incoming)));
    }
    loop {
        let result = alter_in(disk, &head, change.clone()).await;
        if planted!(ResetTriedAgain) && result == Err(Trouble::Contended.into()) {
            head = insist(disk, Aim::Open).await?;
            continue;
        }
        result?;
        drop(replacing);
        if let Some(last_writer) = recalled {
            insist(disk, Aim::Recalled { since: head.epoch.number, last_writer }).await?;
        } else if replaces_content(&change) && head.marks.used {
            insist(disk, Aim::Unused { since: head.epoch.number }).await?;
        }
        return Ok(head);
    }
}

/// Refuses what can't work before any attachment is removed for it.
async fn check_change(disk: &Disk, change: &Change) -> Result<Description> {
    let (_, description) = describe(disk).await?;
    description.check_change(change)?;
    if let Change::Revert { name } = change
        && let Some(snapshot) = description.snapshot(name)
        && let Err(error) = View::open(&Patient(Array::of(disk)), &disk.pages, disk.id(), snapshot.position).await
    {
        return Err(CommandError::Invalid(format!("the snapshot {name:?} can't be opened: {error}")));
    }
    Ok(description)
}

async fn alter_in(disk: &Disk, head: &Head, change: Change) -> Result<()> {
    let (epoch, (done, written)) = (head.epoch, oneshot::channel());
    disk.change(|state| {
        let owner = state.owner_of(epoch)?;
        let after = owner.stream.committed();
        owner.alterations.retain(|it| !it.done.is_canceled());
        match change {
            // The log, and the changes that wait for it, may need the room that this frees.
            Change::DeleteSnapshot { .. } => owner.alterations.push_front(Alteration { change, after: 0, done }),
            _ => owner.alterations.push_back(Alteration { change, after, done }),
        }
        owner.hurried = after;
        Some(())
    });
    let position = written.await.map_err(|_| Trouble::Contended)??;
    // It also counts as the next head's base, when a takeover has come between or the owner is alone (S15).
    let inherited = async {
        let base = disk.until(|state| state.head().filter(|next| next.supersedes(epoch)).map(|next| next.base)).await;
        // A peer's rescue may rest on an earlier mark.
        let has_it = base.epoch() == epoch && base >= position && (head.is_alone || !base.is_rescue());
        if has_it { Ok(()) } else { Err(Trouble::Contended.into()) }
    };
    let counted = async {
        let is_recorded =
            |state: &mut State| (state.owner_of(epoch)?.marks.as_ref()?.recorded() >= position).then_some(());
        disk.until(is_recorded).await;
        confirm_ownership(disk, epoch).await;
        Ok(())
    };
    race(counted, inherited).await
}

/// D11.
async fn delete(disk: &Disk) -> Result<Head> {
    let head = loop {
        match insist(disk, Aim::Delete).await {
            Err(CommandError::Waits(Trouble::Unfenced(session))) => home::fence(disk, session).await?,
            result => break result?,
        }
    };
    disk.io.folder(FolderOp::RemoveFolder { folder: Folder::Disk(disk.id()) }).await.map_err(Trouble::from)?;
    Ok(head)
}
