//! Changes a disk's head (S6). Failover, a move, attaching, a change of peer and closing are all this one procedure.

use super::inherit::{Inheritance, ask_for_rescue, inherit_confirmed, while_telling_holders};
use super::witness::{look, read_head, witness};
use super::{array, bookkeeping, detour, home, logging, probe, reopen, reservation};
use crate::interface::cause::Cause;
use crate::interface::command::{CommandError, Trouble};
use crate::interface::head::{Head, Switches, Tenure, VmMarks};
use crate::interface::message::Message;
use crate::interface::succession::Succession;
use crate::runtime::io::Backoff;
use crate::state::disk::{Aim, Disk, State};
use crate::state::log::Piece;
use crate::state::marks::needs_write_back;
use crate::state::owner::Owner;
use crate::state::stream::Stream;
use crate::state::watch::NOTICE;
use blockpool_block::{AttachmentChange, Attachments, FolderOp, Incarnation, SessionId, Standing, TICK};
use blockpool_store::{Epoch, Position};
use futures::future::{OptionFuture, join3};
use std::time::Duration;

/// After a copy that didn't fit, the next waits this long unless the peers say that they have room. They tell only of
/// their room for writers, which may be far less, and the rescue may hang.
const REST_AFTER_FULL_PEER: Duration = Duration::from_secs(10);

/// What the next head is to say.
struct Plan {
    attachments: Attachments,
    marks: VmMarks,
    switches: Switches,
    /// If it is closed.
    needs_upkeep: bool,
    tenure: Wanted,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Wanted {
    Open,
    /// Unless the log has writes.
    Closed,
    Deleted,
}

/// One attempt, from a head that the array and etcd have just confirmed (D7). Returns the head that meets the aim.
pub(crate) async fn take_over(disk: &Disk, head: Head, aim: &Aim) -> Result<Head, CommandError> {
    let Some(plan) = plan(disk, &head, aim)? else { return Ok(head) };
    if disk.is_leaving() && plan.tenure == Wanted::Open {
        return Err(Trouble::Leaving.into());
    }
    if disturbs_guest(disk, &head, &plan, aim) {
        probe::run(disk).await?;
    }
    if matches!(aim, Aim::Tidy { .. }) {
        // The disk's readers would wait for a head that a full etcd can't take, and upkeep can wait.
        probe::etcd(disk).await?;
    } else {
        disk.change(|state| state.tidier = None);
    }
    let mut refusal = None;
    let next = while_telling_holders(disk, &head, async {
        let mut log = match aim {
            Aim::Reopen(accepted) => reopen::inherit_from_folder(disk, accepted).await?,
            Aim::Tidy { base, .. } => Inheritance::of(*base),
            _ if head.is_notice() => wait_out_notice(disk, &head).await?,
            _ => match inherit_confirmed(disk, &head, plan.tenure == Wanted::Deleted).await {
                // With no attachment, a holder that is only cut off can take no more writes.
                Err(Trouble::NoHolder(_)) if plan.tenure == Wanted::Deleted => Inheritance::of(head.base),
                Err(Trouble::NoHolder(_)) if head.is_alone => {
                    give_notice(disk, &head).await?;
                    return Err(Trouble::Contended.into());
                }
                log => log?,
            },
        };
        if matches!(aim, Aim::Open) && yields_to_outside_taker(disk, &head) {
            return Err(Trouble::Contended.into());
        }
        if planted!(CloseWithLog) && log.source != Some(disk.io.me) {
            log.pieces.clear();
        }
        // A2, A7. The aim is judged again, and if that now fails, the rename only notes the write.
        let (head, aim, plan) = match reservation::after_log(disk, &head, aim, &log).await {
            None => (head.clone(), aim, plan),
            Some(noted) if head.reserved().is_none() && self::plan(disk, &noted, aim).is_ok() => (noted, aim, plan),
            Some(used) => match self::plan(disk, &used, aim).unwrap_or_else(|error| refusal.replace(error).and(None)) {
                Some(plan) => (used, aim, plan),
                None => (used.clone(), &Aim::Open, self::plan(disk, &used, &Aim::Open)?.ok_or(Trouble::Contended)?),
            },
        };
        // Only the description says whether it has a home volume.
        if disk.state().last_view.is_none() && home::is_written_through_here(disk, plan.switches, &plan.attachments) {
            array::open(disk, log.mark).await.ok();
        }
        let next = successor(disk, &head, aim, &plan, &log)?;
        if disk.state().head().is_some_and(|known| known.supersedes(next.epoch)) {
            return Err(Trouble::Contended.into());
        }
        if log.source == Some(disk.io.me) {
            disk.state().carry_doubts(head.epoch, next.epoch);
        }
        if next.owner().is_some() {
            let open_base = OptionFuture::from((head.tenure == Tenure::Closed).then(|| open_early(disk, next.base)));
            let (copied, is_begun, _) =
                join3(copy(disk, &head, &next, log), bookkeeping::begin(disk, next.epoch), open_base).await;
            disk.change(|state| {
                let owner = state.owner_of(next.epoch)?;
                (owner.is_begun, owner.is_base_swept) = (is_begun, head.tenure == Tenure::Closed && !head.needs_upkeep);
                Some(())
            });
            copied?;
        }
        Ok::<Head, CommandError>(next)
    });
    let next = next.await?;
    rename(disk, &head, &next).await?;
    disk.note_wait(Cause::Takeover, 0);
    disk.io.stats().takeovers += 1;
    disk.io.stats().peers_replaced += u64::from(next.owner() == head.owner() && next.peers() != head.peers());
    disk.state().late_logs = 0;
    logging::start(disk, next.epoch);
    if witness(disk, &next).await?.is_some() {
        return Err(Trouble::Contended.into());
    }
    tracing::debug!(disk = disk.id().0, epoch = next.epoch.number, tenure = ?next.tenure, "changed the head");
    spread(disk, &head, &next);
    refusal.map_or(Ok(next), Err)
}

/// A peer that no writer waits for gains nothing by being first.
fn yields_to_outside_taker(disk: &Disk, head: &Head) -> bool {
    let state = disk.state();
    head.owner() != Some(disk.io.me)
        && !state.has_writer()
        && disk.io.now() < state.outside_taker.yields_until(head.epoch)
}

/// A closed disk's base is mostly one header, which the first request would otherwise wait for.
async fn open_early(disk: &Disk, base: Position) {
    disk.io.within(bookkeeping::BEGIN_WITHIN, Box::pin(array::open(disk, base))).await;
}

/// S15. The next attempt goes on from the notice.
async fn give_notice(disk: &Disk, head: &Head) -> Result<(), Trouble> {
    let notice = head.notice(Epoch { number: number_after(head.epoch)?, nonce: disk.io.random() });
    rename(disk, head, &notice).await?;
    witness(disk, &notice).await.map(drop)
}

/// Each taker waits from its own look, since it can't know how long the notice has stood.
async fn wait_out_notice(disk: &Disk, notice: &Head) -> Result<Inheritance, Trouble> {
    let has_ended = disk.until(|state| (state.head() != Some(notice)).then_some(()));
    if disk.io.within(NOTICE, has_ended).await.is_some() || look(disk).await? != *notice {
        return Err(Trouble::Contended);
    }
    Ok(Inheritance::of(notice.base))
}

fn number_after(epoch: Epoch) -> Result<u32, Trouble> {
    epoch.number.checked_add(1).ok_or(Trouble::Damaged("its epochs are used up".into()))
}

/// Whether it seals the owner under a guest that works, and that is to go on. A failover or a start has nothing to lose.
fn disturbs_guest(disk: &Disk, head: &Head, plan: &Plan, aim: &Aim) -> bool {
    let (state, peers) = (disk.state(), disk.peers.borrow());
    let keeps_writer = head.attachments.current.is_some() && plan.attachments.current == head.attachments.current;
    let works = match head.owner() {
        Some(owner) if owner == disk.io.me => {
            state.serving().is_some() && state.has_guest() && !head.peers().iter().any(|peer| peers.is_silent(*peer))
        }
        Some(owner) => peers.is_member(owner) && matches!(aim, Aim::Attach { .. } | Aim::Switch { .. }),
        None => false,
    };
    keeps_writer && works
}

/// None if the head meets the aim already.
fn plan(disk: &Disk, head: &Head, aim: &Aim) -> Result<Option<Plan>, CommandError> {
    let (state, mut attachments, mut switches) = (disk.state(), head.attachments, head.switches);
    let mut marks = head.marks;
    if head.tenure == Tenure::Deleted {
        return if let Aim::Delete = aim { Ok(None) } else { Err(CommandError::Deleted) };
    }
    if planted!(TakeoverDropsSwitches) {
        switches = Switches::default();
    }
    let where_written = |attachments: &Attachments| {
        let is_written_here = attachments.current.is_some_and(|current| current.host == disk.io.me.host);
        if is_written_here || head.owner() == Some(disk.io.me) { Wanted::Open } else { Wanted::Closed }
    };
    let tenure = match aim {
        Aim::Open => Wanted::Open,
        Aim::Own { silent } => match head.owner().filter(|_| !head.is_notice()) {
            Some(owner) if owner != disk.io.me && Some(owner) != *silent => return Err(CommandError::OwnedBy(owner)),
            _ => Wanted::Open,
        },
        Aim::Close if state.has_writer() => return Ok(None),
        Aim::Close if state.serving().is_some_and(|owner| owner.head == *head && owner.is_logged()) => Wanted::Closed,
        Aim::Close => return Ok(None),
        Aim::Attach { change, marks: wanted, seen } => {
            (attachments, marks) = (attachments_after(head, *change, *seen)?, marks.after(*wanted));
            if marks != head.marks && *seen != head.attachments_since {
                return Err(CommandError::Overtaken);
            }
            // Only that mark makes later takeovers look for writes.
            if head.reserved().is_some() && !marks.saved && attachments.current == head.attachments.current {
                attachments.last_writer = head.reserved();
            }
            let is_noted = head.clone().after_change(Some(*change)).migration == head.migration;
            if is_noted && (attachments, marks) == (head.attachments, head.marks) {
                return Ok(None);
            }
            where_written(&attachments)
        }
        Aim::Unused { since } | Aim::Recalled { since, .. } if *since != head.attachments_since => return Ok(None),
        Aim::Recalled { last_writer, .. } => {
            attachments.last_writer = Some(*last_writer);
            where_written(&attachments)
        }
        Aim::Unused { .. } => {
            marks.used = false;
            where_written(&attachments)
        }
        Aim::Switch { switches: wanted, .. } if planted!(LateSwitchApplies) => {
            switches = *wanted;
            where_written(&attachments)
        }
        Aim::Switch { seen, .. } if *seen != head.epoch.number => return Err(CommandError::Overtaken),
        // The head changes even if it has these switches, which stops every earlier command that is still on its way.
        Aim::Switch { switches: wanted, .. } => {
            switches = *wanted;
            where_written(&attachments)
        }
        Aim::Tidy { after, .. } if *after == head.epoch && head.tenure == Tenure::Closed => Wanted::Closed,
        Aim::Tidy { .. } => return Err(Trouble::Contended.into()),
        Aim::Clear { seen } if *seen != head.attachments_since => return Err(CommandError::Overtaken),
        Aim::Clear { .. } if planted!(ResetKeepsAttachments) => Wanted::Open,
        Aim::Clear { .. } => {
            attachments = Attachments::default();
            Wanted::Open
        }
        Aim::Delete if planted!(DeleteAttached) => Wanted::Deleted,
        Aim::Delete if !attachments.is_empty() => return Err(CommandError::Attached),
        Aim::Delete => match head.home_writer {
            Some(session) if state.home.fenced != Some(session) => return Err(Trouble::Unfenced(session).into()),
            _ => Wanted::Deleted,
        },
        Aim::Reopen(_) if planted!(ReopenKeepsTokens) => Wanted::Closed,
        Aim::Reopen(accepted) => {
            Head { switches, marks, .. } = *accepted.witnessed.as_ref().unwrap_or(head);
            // It may go back to before the last reset.
            marks.used |= accepted.witnessed.is_some() || accepted.lost.is_some();
            attachments = Attachments::default();
            Wanted::Closed
        }
    };
    let needs_upkeep = match (aim, state.serving().filter(|owner| owner.head == *head)) {
        (Aim::Tidy { is_done, .. }, _) => !is_done,
        (Aim::Reopen(_), _) => true,
        (_, Some(owner)) => !logging::is_settled(disk, &state, owner),
        (_, None) => head.needs_upkeep || head.tenure != Tenure::Closed,
    };
    Ok(Some(Plan { attachments, marks, switches, needs_upkeep, tenure }))
}

/// A token that the head lacks may have been added and removed since the command read it, and must not come back.
fn attachments_after(head: &Head, mut change: AttachmentChange, mut seen: u32) -> Result<Attachments, CommandError> {
    use AttachmentChange::HandoverFrom;
    if planted!(LateAttachRevives) {
        seen = head.attachments_since;
    }
    if planted!(HandoverUnchecked)
        && let (HandoverFrom(_), Some(current)) = (change, head.attachments.current)
    {
        change = HandoverFrom(current.token);
    }
    if let Some(attachment) = change.addition()
        && head.attachments.standing(attachment.token) == Standing::Revoked
        && seen != head.attachments_since
    {
        return Err(CommandError::Overtaken);
    }
    Ok(head.attachments_after(change)?)
}

fn successor(disk: &Disk, head: &Head, aim: &Aim, plan: &Plan, log: &Inheritance) -> Result<Head, Trouble> {
    // D4.
    let newest = if let Aim::Reopen(accepted) = aim { accepted.witnessed.as_ref().unwrap_or(head) } else { head };
    let tenure = match plan.tenure {
        Wanted::Deleted => Tenure::Deleted,
        Wanted::Closed if log.pieces.is_empty() => Tenure::Closed,
        Wanted::Closed | Wanted::Open => Tenure::Open { owner: disk.io.me, peers: choose_peers(disk, head, log)? },
    };
    // D16. The array may have gone back behind an earlier reopen. An open epoch has files even if its rename fails, and a
    // far number would make the folder look old.
    let skip = if matches!(aim, Aim::Reopen(_)) && tenure == Tenure::Closed { disk.config.reopen_skip } else { 0 };
    let last = newest.epoch.max(log.mark.epoch());
    let number = number_after(Epoch { number: last.number.saturating_add(skip.into()), ..last })?;
    // New content would stop the earlier connections too (D16).
    let replaces_content =
        matches!(aim, Aim::Clear { .. }) || matches!(aim, Aim::Reopen(_)) && !planted!(ReopenKeepsTokens);
    let has_no_peer = disk.config.replicas > 0 && matches!(&tenure, Tenure::Open { peers, .. } if peers.is_empty());
    let is_at_work = matches!(tenure, Tenure::Open { .. }) || matches!(aim, Aim::Tidy { is_done: false, .. });
    let Plan { attachments, marks, switches, needs_upkeep, .. } = *plan;
    let next = Succession { tenure, base: log.mark, attachments, marks, switches, needs_upkeep, replaces_content };
    let mut next = head.successor(Epoch { number, nonce: disk.io.random() }, next);
    if disk.site_floor.get() >= Head::VERSION_FLOOR {
        next = next.with_version_after(head);
    }
    let next = next.after_change(if let Aim::Attach { change, .. } = aim { Some(*change) } else { None });
    Ok(Head {
        home_writer: home_writer(disk, &disk.state(), newest, plan, log, is_at_work),
        // Only a reopen makes a log that no holder has had.
        undoes_strays: !log.pieces.is_empty() && (head.undoes_strays || log.source.is_none()),
        is_alone: has_no_peer && (log.pieces.is_empty() || planted!(TakeOverAlone)),
        inherits_log: !log.pieces.is_empty(),
        ..next
    })
}

/// The old holders drop their logs once the head has changed. So writes go to all N peers, or else to the array.
/// A log that a reopen has made needs neither, since another reopen would make it again.
fn choose_peers(disk: &Disk, head: &Head, log: &Inheritance) -> Result<Vec<Incarnation>, Trouble> {
    let (bytes, holders) = (log.pieces.iter().map(Piece::bytes).sum(), head.holders().collect::<Vec<_>>());
    let peers = match disk.preparing_since.get().is_some() && !log.pieces.is_empty() {
        true => disk.peers.borrow_mut().choose_with_spare(disk.io.now(), bytes, &holders),
        false => disk.peers.borrow_mut().choose(disk.io.now(), bytes, &holders),
    };
    if planted!(TakeOverAlone) {
        return Ok(peers);
    }
    let has_room = |peer: &Incarnation| holders.contains(peer) || disk.link(*peer).room_bytes() > bytes;
    let may_fit = disk.io.now() >= disk.state().copy_rests_until || peers.iter().all(has_room);
    match log.pieces.is_empty() || log.source.is_none() || peers.len() >= disk.config.replicas && may_fit {
        _ if disk.is_leaving() => Err(Trouble::Leaving),
        true => Ok(peers),
        false => Err(ask_for_rescue(disk, head.epoch, log.source)),
    }
}

/// S13. The head names a session only while the disk has something to write back, or is about to.
fn home_writer(
    disk: &Disk,
    state: &State,
    head: &Head,
    plan: &Plan,
    log: &Inheritance,
    is_at_work: bool,
) -> Option<SessionId> {
    let mut may_change = log.is_home_quiet || state.is_home_quiet(disk, head.home_writer);
    if planted!(HomeWithoutFence) {
        may_change = true;
    }
    let is_plain = state.last_view.as_ref().is_some_and(|view| view.description().home.is_some());
    let has_work = !log.pieces.is_empty() || state.last_view.as_ref().is_some_and(needs_write_back);
    let expects_work = state.has_writer() || home::is_written_through_here(disk, plan.switches, &plan.attachments);
    let wanted = disk.session().live.get().filter(|_| is_at_work && is_plain && (has_work || expects_work));
    if may_change { wanted } else { head.home_writer }
}

/// Step 2.
async fn copy(disk: &Disk, head: &Head, next: &Head, log: Inheritance) -> Result<(), Trouble> {
    let earlier = disk.state().owner.as_ref().map(|owner| owner.head.epoch);
    earlier.map(|epoch| disk.seal(epoch));
    let stream = Stream::new(disk, disk.log_id(next.epoch), next, head, log.pieces);
    disk.state().owner = Some(Owner::new(next.clone(), stream));
    disk.touch(disk.id());
    if planted!(RenameBeforeCopy) {
        return Ok(());
    }
    let outcome = |state: &mut State| match state.owner_of(next.epoch) {
        None => Some(Err(Trouble::Contended)),
        Some(owner) if owner.stream.is_idle() => Some(Ok(())),
        Some(owner) if owner.stream.has_full_peer() => Some(Err(Trouble::Rescuing)),
        Some(_) => {
            next.peers().iter().any(|it| !disk.peers.borrow().can_mirror(*it)).then_some(Err(Trouble::PeerFailed))
        }
    };
    let copied = loop {
        if let Some(copied) = disk.io.within(TICK, disk.until(outcome)).await {
            break copied;
        }
    };
    if copied.is_err() {
        // No rename has been sent, so no head will ever name this log.
        disk.abandon(next.epoch);
    }
    if copied == Err(Trouble::Rescuing) {
        disk.state().copy_rests_until = disk.io.now() + REST_AFTER_FULL_PEER;
        ask_for_rescue(disk, head.epoch, log.source);
    }
    copied
}

/// Step 3. It is repeated until the head has changed, since only that keeps an earlier try from landing late.
async fn rename(disk: &Disk, head: &Head, next: &Head) -> Result<(), Trouble> {
    let mut backoff = Backoff::default();
    loop {
        let swap = FolderOp::SwapHead { disk: disk.id(), from: head.name(), to: next.name() };
        let Err(error) = detour::folder(disk, swap).await else { return Ok(()) };
        if planted!(DropCandidate) {
            disk.abandon(next.epoch);
            return Err(error.into());
        }
        disk.state().troubles.takeover = Some(match read_head(disk).await {
            Ok(found) if found == *next => return Ok(()),
            Ok(found) if found == *head => error.into(),
            // The new head may have been used. Its log stays until a look shows what has superseded it (S8).
            Ok(_) | Err(Trouble::NoFolder) => return Err(Trouble::Contended),
            Err(trouble) => trouble,
        });
        backoff.wait(&disk.io).await;
    }
}

/// Tells the hosts that the change concerns. Any that miss it find out by themselves, a second later.
fn spread(disk: &Disk, head: &Head, next: &Head) {
    let attached: Vec<_> = head.attachments.iter().chain(next.attachments.iter()).map(|it| it.host).collect();
    let mut hosts: Vec<Incarnation> = head.holders().chain(next.holders()).collect();
    hosts.extend(disk.peers.borrow().members().map(|member| member.id).filter(|id| attached.contains(&id.host)));
    hosts.sort();
    hosts.dedup();
    for host in hosts {
        disk.io.send(host, Message::Head { disk: disk.id(), head: Box::new(next.clone()) });
    }
}
