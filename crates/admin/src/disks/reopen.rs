//! `disk reopen`: goes on from what a disk's folder alone gives (S10), after saying what that loses (D4).

use crate::attachments::in_use::{ANSWER_TO_START_WITHIN, InUse, User};
use crate::disks::asking::{LOOK_EVERY, UNREACHABLE_FOR_GOOD, choose_host};
use crate::disks::heads::Glance;
use crate::disks::list::{DiskRow, DiskState};
use crate::disks::second_look::{SecondLook, is_damaged};
use crate::folders::{Storage, page_cache};
use crate::hosts::contacts::Scope;
use crate::hosts::roll_call::RollCall;
use crate::{Operator, first_failure, some_of};
use anyhow::{Context, Result, anyhow, bail, ensure};
use blockpool_block::{BLOCK_BYTES, DiskRecord, Incarnation};
use blockpool_cluster::etcd::LiveHost;
use blockpool_disk::{Command, CommandError, Head, Prospect, Trouble};
use blockpool_store::View;
use bytesize::ByteSize;
use futures::future::try_join_all;
use futures::{StreamExt, stream};
use std::collections::BTreeSet;
use std::time::Instant;
use tokio::time::sleep;

/// Each reads all of its disk's files.
const REOPENS_IN_FLIGHT: usize = 256;
/// Short enough to type. It guards against a mistake, and is no secret.
const CODE_DIGITS: usize = 8;

/// What the operator has agreed to give up. Each includes those before it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Acceptance {
    Nothing,
    /// What a power cut loses: the writes that were only in the memory of hosts.
    UnloggedWrites,
    /// What the array has had, and has lost. An earlier run has shown that, and given this code for it (R28).
    Damage(String),
}

/// A reopen that is safe, and lacks only the operator's word.
struct Plan<'a> {
    row: &'a DiskRow,
    host: LiveHost,
    prospect: Prospect,
    lost_image: Option<String>,
}

impl Operator {
    /// Refused for a disk that has lost nothing. No names means every disk that waits for this. `say` gets each disk's
    /// outcome before that disk is changed.
    pub async fn reopen(&self, names: &[impl AsRef<str>], accepted: Acceptance, say: impl Fn(&str)) -> Result<()> {
        let (mut rows, _) = self.look_by(Scope::Members, self.disks_named(names).await?).await?;
        let glance = Glance::at(&self.array);
        let are_waiting = try_join_all(rows.iter_mut().map(|row| self.waits_for_reopen(&glance, row))).await?;
        let unseen = rows.iter().zip(&are_waiting).filter(|(_, waits)| waits.is_none() && names.is_empty());
        let unseen = Vec::from_iter(unseen.map(|(row, _)| row.name.clone()));
        let mut are_waiting = are_waiting.into_iter();
        rows.retain(|_| are_waiting.next() == Some(Some(true)) || !names.is_empty());
        let holders = Vec::from_iter(rows.iter().flat_map(|row| &row.head).flat_map(Head::holders));
        let (roll_call, bar) = (self.call_roll(&holders).await?, self.disk_bar("reopening", rows.len()));
        let say = |line: &str| bar.suspend(|| say(line));
        let reopen_unless_damaged = async |row| match self.plan_reopen(row, &roll_call, &say).await? {
            Some(plan) if is_damaged(&plan.prospect) => Ok(Some(plan)),
            Some(_) if accepted == Acceptance::Nothing => {
                bail!("reopening gives up acknowledged writes; if that is meant, add --accept-data-loss")
            }
            Some(plan) => self.carry_out(&plan, &roll_call, &say).await.map(|()| bar.inc(1)).and(Ok(None)),
            None if names.is_empty() || is_just_reopened(row) => Ok(None),
            None if let Some(wait) = row.wait.as_ref().filter(|it| !matches!(it.trouble, Trouble::NoHolder(_))) => {
                bail!("disk {} is {}, which no reopen mends; {}", row.name, wait.cause(), wait.next_step(&row.name))
            }
            None => bail!("disk {} is not waiting and has lost nothing, so there is nothing to reopen", row.name),
        };
        let (mut damaged, mut results) = (Vec::new(), Vec::new());
        let mut reopens =
            stream::iter(Vec::from_iter(rows.iter().map(reopen_unless_damaged))).buffered(REOPENS_IN_FLIGHT);
        while let Some(result) = reopens.next().await {
            results.push(result.map(|plan| damaged.extend(plan)));
        }
        let code = code_of(&damaged);
        if accepted == Acceptance::Damage(code.clone()) {
            let reopens = Vec::from_iter(damaged.iter().map(|plan| self.carry_out(plan, &roll_call, &say)));
            results.extend(stream::iter(reopens).buffered(REOPENS_IN_FLIGHT).collect::<Vec<_>>().await);
        } else if !damaged.is_empty() {
            let names = some_of(&Vec::from_iter(damaged.iter().map(|plan| &*plan.row.name)));
            let refusal = anyhow!(
                "not reopened, since their files are damaged or old: {names}; put the right ones back, or give up what \
                 was just shown with --accept-data-loss --accept-damage {code}"
            );
            results.insert(0, Err(refusal));
        }
        if !unseen.is_empty() {
            results.push(Err(anyhow!(
                "the array was too slow to tell whether these disks need a reopen: {}; run this again",
                some_of(&unseen)
            )));
        }
        first_failure(results)
    }

    /// None if the disk needs no reopen.
    async fn plan_reopen<'a>(
        &self,
        row: &'a DiskRow,
        roll_call: &RollCall,
        say: &impl Fn(&str),
    ) -> Result<Option<Plan<'a>>> {
        let (disk, name) = (&row.record, &row.name);
        let host = self.host_to_reopen(row, roll_call).await?;
        let prospect = self.survey(disk, &host).await?;
        let newest = prospect.witnessed.as_ref().unwrap_or(&prospect.head);
        let (end, trouble) = (prospect.position, row.wait.as_ref().map(|wait| &wait.trouble));
        // The survey has just read the folder, so it overrules the listing, for which the array may have been silent.
        let is_rescued = end.is_rescue() && !end.is_spare() && end.epoch() == newest.epoch;
        // A host's earlier trouble with the folder may still hide that the holders are gone.
        let may_be_lost = (row.lacks_holders || matches!(trouble, Some(Trouble::Array(_))))
            && !is_rescued
            && !row.only_on.is_empty()
            && !row.only_on.iter().any(|holder| roll_call.has_answered(*holder));
        // A listing asks only members, so it has missed a holder that has joined again since.
        let is_held = row.only_on.contains(&host.member.id)
            && row.head.as_ref().is_some_and(|head| roll_call.has_log(host.member.id, disk.id, head))
            && !is_damaged(&prospect)
            && !matches!(trouble, Some(Trouble::Damaged(_) | Trouble::HomeDiffers(_)));
        let is_whole = is_rescued
            && !is_damaged(&prospect)
            && !matches!(trouble, Some(Trouble::Damaged(_) | Trouble::HomeDiffers(_) | Trouble::WentBack { .. }));
        let waits = row.state == DiskState::Waiting && !is_held && !is_whole;
        if prospect.lost.is_none() && prospect.witnessed.is_none() && !waits && !may_be_lost {
            return Ok(None);
        }
        // A power cut may come between a rename and its witness. The roll call says nothing of that head's holders.
        let roll_call = match row.head.as_ref() == Some(newest) {
            true => roll_call,
            false if newest.owner().is_none() && !is_damaged(&prospect) => return Ok(None),
            false => &self.call_roll(&Vec::from_iter(newest.holders())).await?,
        };
        let holders = Vec::from_iter(newest.holders().filter(|_| !is_rescued));
        // A holder that reopens the disk seals its own log, which stops the others as its death would (S5).
        if !holders.contains(&host.member.id) {
            roll_call.ensure_gone(&holders).with_context(|| format!("disk {name} need not lose data"))?;
        }
        let lost_image = self.lost_image(&prospect).await?;
        say(&format!("{name}: {}", describe(&prospect, !holders.is_empty(), lost_image.as_deref())));
        if let Some(owner) = newest.owner().filter(|_| newest.switches.makes_flushes_durable() && !is_rescued) {
            let has_holder = holders.iter().any(|holder| roll_call.has_answered(*holder));
            say(&format!("{name}: {}", self.witnesses_of_flushes(owner, has_holder).await?));
        }
        // A holder goes on from its own log, and so gives up nothing that it has failed to read.
        if is_damaged(&prospect) || !roll_call.has_log(host.member.id, disk.id, newest) {
            match Box::pin(self.second_look(disk, &host, &prospect, roll_call)).await? {
                SecondLook::Agrees => {}
                SecondLook::NoOtherPath if is_damaged(&prospect) => {
                    say(&format!("{name}: no second host could confirm that by a path of its own to the array"));
                }
                SecondLook::NoOtherPath => {}
                SecondLook::Differs(second) => {
                    // The owner of a damaged disk still changes its head, as when a peer falls silent.
                    ensure!(
                        self.survey(disk, &host).await?.head.supersedes(prospect.head.epoch),
                        "disk {name} is not reopened, since {} and {second} find different things in its folder; check \
                         their paths to the array",
                        host.name
                    );
                    return Box::pin(self.plan_reopen(row, roll_call, say)).await;
                }
            }
        }
        if self.loses_unchecked(disk, &prospect).await? {
            say(&format!(
                "{name}: that includes all of its adopted volume that had no fingerprints yet, since later writes there \
                 can't be told from its content; if the volume has gone back together with the folder, `blockpool disk \
                 restore {name} --from FOLDER --as NAME --allow-older` with the array's own folder keeps that part"
            ));
        }
        Ok(Some(Plan { row, host, prospect, lost_image }))
    }

    /// A flush that the array has lost, and that no witness has, leaves the same bytes as one that was never made.
    async fn witnesses_of_flushes(&self, owner: Incarnation, has_holder: bool) -> Result<String> {
        let entry = self.etcd.host(owner.host).await?;
        Ok(match entry {
            Some(absent) if absent.id == owner && !has_holder => format!(
                "its durable flushes are checked against its folder and etcd; only its owner {} can tell whether the \
                 array has kept the last ones; to have that checked, start that host before the reopen",
                absent.name
            ),
            _ => {
                "its durable flushes are checked against its folder, etcd and what its hosts have kept of them; if the \
                  array has lost a later one that none of those has, nobody can tell"
                    .into()
            }
        })
    }

    /// Where an adopted volume has no fingerprints, nothing tells a given-up write from the disk's content (D4).
    async fn loses_unchecked(&self, disk: &DiskRecord, prospect: &Prospect) -> Result<bool> {
        let is_behind = prospect.witnessed.as_ref().is_some_and(|witnessed| prospect.position < witnessed.base);
        if disk.home.is_none() || prospect.lost.is_none() && !is_behind {
            return Ok(false);
        }
        let storage = Storage::of(&self.array);
        let view = View::open(&blockpool_store::Salvage(&storage), &page_cache(), disk.id, prospect.position).await?;
        Ok(view.without_unchecked().is_some())
    }

    /// A folder that has gone back behind a reset may need an image that has been deleted since.
    async fn lost_image(&self, prospect: &Prospect) -> Result<Option<String>> {
        let Some(image) = prospect.origin.as_ref().filter(|_| is_damaged(prospect)) else { return Ok(None) };
        Ok(self.array.mishap(&image.volume).await?.map(|_| image.volume.to_string()))
    }

    async fn carry_out(&self, plan: &Plan<'_>, roll_call: &RollCall, say: &impl Fn(&str)) -> Result<()> {
        let Plan { row, host, prospect, .. } = plan;
        let (disk, name) = (&row.record, &row.name);
        let newest = prospect.witnessed.as_ref().unwrap_or(&prospect.head);
        // A VM with no connection has lost its writes already, and no host lets it in again (R34).
        if let InUse::Yes(user @ User::Connected { .. }) = self.in_use(name, newest, ANSWER_TO_START_WITHIN).await? {
            bail!("disk {name} is in use on {user}; stop its VM first");
        }
        let failed = || format!("can't reopen disk {name}");
        match self.command_at(Some(host), disk, Command::Reopen(prospect.clone().into())).await.with_context(failed)? {
            // The command is sent again if its answer is lost, so the change may be this very reopen.
            Err(CommandError::ProspectChanged) if self.head(disk).await?.content_since > newest.epoch.number => {}
            Err(CommandError::ProspectChanged) => {
                // The operator's code stands for the loss, whichever head it is found under (R28).
                let next = if is_damaged(prospect) { self.plan_reopen(row, roll_call, say).await? } else { None };
                let next = next
                    .filter(|next| next.prospect.head.supersedes(prospect.head.epoch) && loss_of(next) == loss_of(plan))
                    .with_context(|| format!("disk {name} has changed meanwhile; see `blockpool status`"))?;
                return Box::pin(self.carry_out(&next, roll_call, say)).await;
            }
            verdict => _ = verdict.with_context(failed)?,
        }
        // It may have gone back to before a reset or a growth.
        if let Err(error) = self.update_record(disk, None).await {
            say(&format!("{name}: reopened, but listings may not show its present size and image: {error:#}"));
        }
        // Unreadable blocks stop write-back (D13).
        if disk.home.is_some()
            && prospect.unreadable_blocks == 0
            && let Err(error) = self.drain_disk(disk).await
        {
            say(&format!("{name}: reopened, but its volume is not whole yet: {error:#}"));
        }
        Ok(())
    }

    /// A holder, if one answers.
    async fn host_to_reopen(&self, row: &DiskRow, roll_call: &RollCall) -> Result<LiveHost> {
        let (name, began) = (&row.name, Instant::now());
        ensure!(roll_call.has_any_answer(), "can't reopen disk {name}: no host is running; start the daemons first");
        // One stall of etcd ends all memberships, and the hosts then join again.
        loop {
            let mut members = (*self.contacts.members().await?).clone();
            members.retain(|id, _| roll_call.has_answered(*id));
            if let Some(host) = choose_host(row.record.id, row.head.as_ref(), &members, 0) {
                return Ok(host.clone());
            }
            ensure!(
                began.elapsed() < UNREACHABLE_FOR_GOOD,
                "can't reopen disk {name}: every running host is leaving or can't reach etcd; see `blockpool status`"
            );
            sleep(LOOK_EVERY).await;
        }
    }

    /// No host looks at a closed disk until it is used, so its head is read here. The array may have gone back, or a power
    /// cut may have come between the disk's opening and its witness. The row then gets the state that this head gives it.
    /// None if the array is silent.
    async fn waits_for_reopen(&self, glance: &Glance<'_>, row: &mut DiskRow) -> Result<Option<bool>> {
        if let Some(Trouble::NoHolder(_) | Trouble::WentBack { .. } | Trouble::Damaged(_) | Trouble::HomeDiffers(_)) =
            row.wait.as_ref().map(|wait| &wait.trouble)
        {
            return Ok(Some(true));
        }
        if row.lacks_holders {
            return Ok(Some(true));
        }
        let Some(witnessed) = &row.head else { return Ok(Some(false)) };
        let found = match glance.head(row.record.id).await {
            Some(Ok(found)) => found,
            // An owner would have told of its trouble.
            None if row.owner.is_none() => return Ok(None),
            _ => return Ok(Some(false)),
        };
        if witnessed.supersedes(found.epoch) {
            return Ok(Some(true));
        }
        let is_orphaned = found.epoch != witnessed.epoch
            && found.owner().is_some()
            && !self.is_any_running(&Vec::from_iter(found.holders())).await?
            && !glance.is_rescued(row.record.id, &found).await;
        if is_orphaned {
            row.state = DiskState::Waiting;
        }
        Ok(Some(is_orphaned))
    }
}

/// The command may be repeated until the disk is attached again.
fn is_just_reopened(row: &DiskRow) -> bool {
    row.head.as_ref().is_some_and(|head| head.attachments == Default::default() && head.attachments_since > 1)
}

/// It changes with the set of disks, and with what any of them would lose.
fn code_of(damaged: &[Plan]) -> String {
    let digests = Vec::from_iter(BTreeSet::from_iter(damaged.iter().map(loss_of)));
    blake3::hash(digests.as_flattened()).to_hex()[..CODE_DIGITS].into()
}

fn loss_of(Plan { row, prospect: it, lost_image, .. }: &Plan) -> [u8; blake3::OUT_LEN] {
    // A later epoch may have had writes that no position tells of.
    let newest = it.witnessed.as_ref().map(|head| head.epoch);
    let loss = (row.record.id, it.position, it.lost, newest, it.unreadable_blocks, it.is_salvaged);
    let loss = (loss, &it.damaged_snapshots, lost_image);
    *blake3::hash(&serde_json::to_vec(&loss).expect("it has a JSON form")).as_bytes()
}

fn describe(prospect: &Prospect, was_open: bool, lost_image: Option<&str>) -> String {
    let mut parts = vec![match (&prospect.witnessed, prospect.lost) {
        (Some(witnessed), None) if prospect.position >= witnessed.base && witnessed.base > prospect.head.base => {
            format!(
                "the array has gone back from its epoch {} to {}, but its folder has all that is known to have been logged, \
             so it returns to its last logged moment, or to a later one that a host still holds",
                witnessed.epoch.number, prospect.head.epoch.number
            )
        }
        (Some(witnessed), _) => format!(
            "the array has gone back from its epoch {} to {}, so it returns to an earlier state and loses all later \
             writes, even drained ones",
            witnessed.epoch.number, prospect.head.epoch.number
        ),
        (None, Some(lost)) => format!(
            "its folder ends at {:?} but has reached {lost:?} (epoch/segment/block), so it returns to an earlier state \
             and loses all later writes, even drained ones",
            prospect.position
        ),
        (None, None) if was_open => "it returns to its last logged moment, as after a power cut".into(),
        (None, None) => "it keeps its latest state".into(),
    }];
    if prospect.unreadable_blocks > 0 {
        let bytes = ByteSize(prospect.unreadable_blocks.saturating_mul(BLOCK_BYTES as u64));
        parts.push(format!("{bytes} of it is damaged, and stays unreadable until it is written again"));
    }
    if !prospect.damaged_snapshots.is_empty() {
        parts.push(format!("these snapshots of it are damaged: {}", some_of(&prospect.damaged_snapshots)));
    }
    if let Some(image) = lost_image {
        parts.push(format!("its image {image} is gone, so all that it had not written itself is unreadable"));
    }
    if prospect.is_salvaged {
        parts.push("reads that keep failing are taken for bad sectors, so wait if the array may only be unwell".into());
    }
    parts.join("; ")
}
