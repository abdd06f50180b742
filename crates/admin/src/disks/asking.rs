//! Has a host carry out a command on a disk, wherever the disk moves meanwhile.
//!
//! A host's commands wait for as long as their disk does. So this watches the disk's [`Trouble`], says what the command
//! waits for, and gives up on what only the operator can mend.

use crate::disks::waits::{patience, stops_disk};
use crate::hosts::contacts::LiveHosts;
use crate::{Operator, notice};
use anyhow::{Context, Result, bail};
use blockpool_block::{AttachmentChange, DiskId, DiskRecord, HostId, Incarnation, Token};
use blockpool_cluster::etcd::LiveHost;
use blockpool_cluster::links::{self, HostStatus};
use blockpool_disk::{Command, CommandError, DiskStatus, Head, Outcome, Trouble};
use std::collections::HashMap;
use std::io::IsTerminal;
use std::mem::{Discriminant, discriminant};
use std::time::{Duration, Instant};
use tokio::time::{sleep, timeout};

/// A host that takes this long to answer is asked what it waits for.
pub(crate) const LOOK_EVERY: Duration = Duration::from_millis(500);
/// Doubles up to [`LOOK_EVERY`], since all of a site's VMs may be waiting.
const FIRST_RETRY: Duration = Duration::from_millis(20);
/// A failover is over well within this, and needs no explanation.
const EXPLAIN_AFTER: Duration = Duration::from_secs(10);
/// Outlasts the restart of a daemon.
pub(crate) const UNREACHABLE_FOR_GOOD: Duration = Duration::from_secs(30);
/// A VM's manager must get an answer. This outlasts a restart of a daemon, an election in etcd and a takeover in a row.
/// It counts from the last [`Step`] that the takeover has reached, since on a busy array each takes many seconds.
const ATTACHED_WITHIN: Duration = Duration::from_secs(60);
/// This machine's mount may hang, and a host may start meanwhile.
const ALONE_WITHIN: Duration = Duration::from_secs(30);
/// About as many as a host has desktops.
const DISKS_IN_GROUP: usize = 32;

/// What a host has answered. It is never [`CommandError::OwnedBy`]. Only a `Delete` gets [`CommandError::Waits`], for a
/// disk that no host can take over.
pub(crate) type Verdict = Result<Outcome, CommandError>;

/// Why one attempt has got no verdict.
enum Setback {
    OwnedBy(Incarnation),
    Waits(Trouble),
    /// The command has reached no host.
    Unsent(String),
    /// It may have taken effect.
    Unanswered(String),
}

/// The kind of the latest trouble, and since when it has lasted.
#[derive(Default)]
struct Spell(Option<(Discriminant<Trouble>, Instant)>);

impl Spell {
    fn note(&mut self, trouble: &Trouble) -> Duration {
        let kind = discriminant(trouble);
        self.0.take_if(|(before, _)| *before != kind);
        self.0.get_or_insert((kind, Instant::now())).1.elapsed()
    }
}

/// How far a host has come with a takeover.
#[derive(Clone, Copy, Default, PartialEq, PartialOrd)]
enum Step {
    #[default]
    Looking,
    TakingLog,
    ChangingHead,
}

impl Step {
    fn of(disk: &DiskStatus) -> Step {
        match &disk.head {
            None => Step::Looking,
            Some(head) if disk.logs.iter().any(|log| log.epoch.number > head.epoch.number) => Step::ChangingHead,
            Some(_) => Step::TakingLog,
        }
    }
}

/// One command, through all its attempts.
struct Errand<'a> {
    operator: &'a Operator,
    disk: &'a DiskRecord,
    command: Command,
    only_host: Option<&'a LiveHost>,
    began: Instant,
    /// The furthest that was reached, and when.
    step: (Step, Instant),
    /// The trouble that hosts answer with, and the one that their status shows while they work.
    answered: Spell,
    watched: Spell,
    silent_since: Option<Instant>,
}

impl Operator {
    /// Fails if no host gives a verdict, and then says what the disk waits for. The command may have taken effect.
    pub(crate) async fn command(&self, disk: &DiskRecord, command: Command) -> Result<Verdict> {
        self.command_at(None, disk, command).await
    }

    /// The same. If a host is given, no other is asked.
    pub(crate) async fn command_at(
        &self,
        host: Option<&LiveHost>,
        disk: &DiskRecord,
        command: Command,
    ) -> Result<Verdict> {
        let (answered, watched, silent_since) = Default::default();
        let alters = matches!(command, Command::Alter { .. });
        let errand = Errand {
            operator: self,
            disk,
            command,
            only_host: host,
            began: Instant::now(),
            step: (Step::default(), Instant::now()),
            answered,
            watched,
            silent_since,
        };
        match Box::pin(errand.run()).await {
            Err(error) if alters => bail!("{error:#}; the change is given up, but a last try may yet take effect"),
            verdict => verdict,
        }
    }

    /// For a command that gives [`Outcome::Done`]. Any other verdict is an error.
    pub(crate) async fn order(&self, disk: &DiskRecord, command: Command) -> Result<Head> {
        let verb = verb(&command);
        match self.command(disk, command).await?.with_context(|| format!("can't {verb} disk {}", disk.name))? {
            Outcome::Done(head) => Ok(head),
            _ => bail!("can't {verb} disk {}: a host has answered another question", disk.name),
        }
    }

    /// An order for a command on many disks. Each host gets several at a time, so that its requests to etcd go in batches.
    pub(crate) async fn grouped_by_host(&self, disks: Vec<DiskRecord>) -> Result<Vec<DiskRecord>> {
        if disks.len() <= DISKS_IN_GROUP {
            return Ok(disks);
        }
        let ids = Vec::from_iter(disks.iter().map(|disk| disk.id));
        let (witnesses, members) = (self.etcd.witnesses_of(&ids).await?, self.contacts.members().await?);
        let (mut disks, mut counts) = (disks, HashMap::<_, usize>::new());
        disks.sort_by_cached_key(|disk| {
            let head = witnesses.get(&disk.id).map(|witness| &witness.head);
            let host = choose_host(disk.id, head, &members, 0).map(|live| live.member.id);
            let count = counts.entry(host).or_default();
            (std::mem::replace(count, *count + 1) / DISKS_IN_GROUP, host)
        });
        Ok(disks)
    }

    /// The newest head that etcd has had. It may be out of date by the time that it is used.
    pub(crate) async fn head(&self, disk: &DiskRecord) -> Result<Head> {
        if let Some(head) = self.contacts.witnessed_head(disk.id).await? {
            return Ok(head);
        }
        // Detaching a token that the disk never had only looks at the head (A6). Unlike `LookUp` it needs no holder.
        let change = AttachmentChange::Detach(Token(rand::random()));
        self.order(disk, Command::ChangeAttachments { change, marks: Default::default(), seen: 0 }).await
    }
}

impl Errand<'_> {
    async fn run(mut self) -> Result<Verdict> {
        let (mut hint, mut pause, mut turn) = (None, FIRST_RETRY, 0);
        loop {
            let host = match self.only_host {
                Some(host) => Ok(host.clone()),
                None => self.host_to_ask(hint.take(), turn).await?,
            };
            let setback = match host {
                Ok(host) => match self.attempt(&host).await? {
                    Ok(verdict) => return Ok(verdict),
                    Err(setback) => setback,
                },
                Err(why) => match self.try_without_host().await {
                    Ok(Some(head)) => return Ok(Ok(Outcome::Done(head))),
                    Ok(None) => Setback::Unsent(why),
                    Err(error) => Setback::Unsent(format!("{why}, and this machine can't do without one ({error:#})")),
                },
            };
            let (verb, name) = (verb(&self.command), &self.disk.name);
            match setback {
                Setback::OwnedBy(_) if self.is_overdue() => bail!("can't {verb} disk {name}: it keeps moving"),
                Setback::OwnedBy(owner) => (hint, self.answered) = (Some(owner), Spell::default()),
                Setback::Waits(trouble) if matches!(self.command, Command::Delete) && stops_disk(&trouble) => {
                    return Ok(Err(trouble.into()));
                }
                Setback::Waits(trouble) => {
                    self.silent_since = None;
                    let lasted = self.answered.note(&trouble);
                    self.bear(trouble, lasted).await?;
                }
                Setback::Unanswered(why) if matches!(self.command, Command::Create(_)) => {
                    bail!(
                        "it is not known whether the command on disk {name} has worked: {why}; see `blockpool status`"
                    )
                }
                Setback::Unsent(why) | Setback::Unanswered(why) => {
                    let silence = self.silent_since.get_or_insert_with(Instant::now).elapsed();
                    let has_deadline = matches!(self.command, Command::ChangeAttachments { .. });
                    if self.is_overdue() || !has_deadline && silence >= UNREACHABLE_FOR_GOOD {
                        bail!("can't {verb} disk {name}: {why}; see `blockpool status`, and run this again");
                    }
                }
            }
            sleep(pause).await;
            (pause, turn) = (LOOK_EVERY.min(2 * pause), turn + 1);
        }
    }

    async fn try_without_host(&self) -> Result<Option<Head>> {
        let _turn = self.operator.contacts.turn().await;
        timeout(ALONE_WITHIN, self.operator.without_host(self.disk, &self.command)).await.unwrap_or(Ok(None))
    }

    fn is_overdue(&self) -> bool {
        matches!(self.command, Command::ChangeAttachments { .. }) && self.step.1.elapsed() >= ATTACHED_WITHIN
    }

    /// Otherwise why there is none.
    ///
    /// The host of a new token is asked, so that it knows the token even if etcd fails before its VM connects (A3). So is
    /// that of a token that becomes current, which makes it the owner. Such commands are on the path of every VM's start,
    /// and so read the list of all members only if they must.
    async fn host_to_ask(&self, owner: Option<Incarnation>, turn: usize) -> Result<Result<LiveHost, String>> {
        let Operator { contacts, etcd, .. } = self.operator;
        let staying = async |host: HostId| anyhow::Ok(etcd.member(host).await?.filter(|live| !live.member.leaving));
        let change = if let Command::ChangeAttachments { change, .. } = self.command { Some(change) } else { None };
        if let Some(attachment) = change.and_then(AttachmentChange::addition) {
            return Ok(staying(attachment.host).await?.ok_or("the daemon of its new host isn't running".into()));
        }
        // An owner that is cut off from etcd is no member, but still serves its disks.
        if let Some(owner) = owner {
            let host = contacts.member(owner).await?;
            return Ok(host.ok_or("its owner runs, but is no member; check that host's way to etcd".into()));
        }
        let head = contacts.witnessed_head(self.disk.id).await?;
        if let Some((head, change)) = head.as_ref().zip(change) {
            let attached = head.attachments.current.filter(|_| turn == 0).map(|it| it.host);
            for host in heirs_host(head, change).into_iter().chain(head.owner().map(|owner| owner.host).or(attached)) {
                if let Some(host) = staying(host).await? {
                    return Ok(Ok(host));
                }
            }
        }
        if let Some(owner) = head.as_ref().and_then(Head::owner)
            && let Some(host) = contacts.member(owner).await?
        {
            return Ok(Ok(host));
        }
        let members = contacts.members().await?;
        Ok(choose_host(self.disk.id, head.as_ref(), &members, turn).cloned().ok_or("no host is running".into()))
    }

    async fn attempt(&mut self, host: &LiveHost) -> Result<Result<Verdict, Setback>> {
        let contacts = &self.operator.contacts;
        let silent = |why: String| format!("{} doesn't answer at {} ({why})", host.name, host.address);
        let client = tokio::select! {
            client = contacts.client(host.address) => client,
            why = self.watch(host) => Err(why?),
        };
        let client = match client {
            Ok(client) => client,
            Err(why) => return Ok(Err(Setback::Unsent(silent(why)))),
        };
        let answer = tokio::select! {
            answer = client.command(self.disk.id, self.command.clone()) => answer.map_err(|error| error.to_string()),
            why = self.watch(host) => Err(why?),
        };
        Ok(match answer {
            Ok(Err(CommandError::OwnedBy(owner))) => Err(Setback::OwnedBy(owner)),
            Ok(Err(CommandError::Waits(trouble))) => Err(Setback::Waits(trouble)),
            Ok(verdict) => Ok(verdict),
            Err(why) => {
                contacts.hang_up(host.address).await;
                Err(Setback::Unanswered(silent(why)))
            }
        })
    }

    /// A drain may take minutes, so it has no time limit. This gives the reason to stop waiting for this host.
    async fn watch(&mut self, host: &LiveHost) -> Result<String> {
        let contacts = &self.operator.contacts;
        loop {
            sleep(LOOK_EVERY).await;
            // Hanging up cancels the command, which gains nothing unless another host can take it on.
            if self.only_host.is_none() && contacts.member(host.member.id).await?.is_none() {
                return Ok("it is no longer a member".into());
            }
            let status = match contacts.status(host.address).await {
                Ok(status) => status,
                Err(why) => return Ok(why),
            };
            self.silent_since = None;
            let reported = status.host.disks.iter().find(|disk| disk.id == self.disk.id);
            if let Some(step) = reported.map(Step::of).filter(|step| *step > self.step.0) {
                self.step = (step, Instant::now());
            }
            let trouble = reported.and_then(|disk| disk.trouble.clone());
            match trouble.filter(|trouble| holds_up(trouble, &self.command)) {
                Some(trouble) => {
                    let lasted = self.watched.note(&trouble);
                    self.bear(trouble, lasted).await?;
                }
                None => self.watched = Spell::default(),
            }
            let of_array = array_trouble(&status, self.disk);
            if self.is_overdue() {
                let why = of_array.unwrap_or_else(|| format!("{} can't serve it yet", host.name));
                let (verb, name) = (verb(&self.command), &self.disk.name);
                bail!("can't {verb} disk {name}: {why}; see `blockpool status`, and run this again");
            }
            if self.is_better_drained_elsewhere(&status).await? {
                return Ok("it lacks the array".into());
            }
            of_array.into_iter().for_each(|why| self.explain(why));
        }
    }

    /// Any host can drain a disk that none holds.
    async fn is_better_drained_elsewhere(&self, asked: &HostStatus) -> Result<bool> {
        let is_holder = asked.host.disks.iter().any(|disk| disk.id == self.disk.id && !disk.logs.is_empty());
        if is_holder || asked.array.array.is_none() || !matches!(self.command, Command::Drain | Command::Flush) {
            return Ok(false);
        }
        let contacts = &self.operator.contacts;
        let members = contacts.members().await?;
        let staying = members.values().filter(|live| !live.member.leaving);
        for address in Vec::from_iter(staying.map(|live| live.address)) {
            if contacts.status(address).await.is_ok_and(|status| status.array.array.is_none()) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Fails once this kind of trouble has lasted for too long.
    async fn bear(&self, trouble: Trouble, lasted: Duration) -> Result<()> {
        let mut is_hopeless = patience(&trouble).is_some_and(|patience| lasted >= patience);
        // A holder that runs may only be overloaded, or be joining again.
        if let (Trouble::NoHolder(holders), true) = (&trouble, is_hopeless) {
            is_hopeless = lasted >= UNREACHABLE_FOR_GOOD || !self.operator.is_any_running(holders).await?;
        }
        let name = &self.disk.name;
        if is_hopeless || self.is_overdue() {
            let wait = self.operator.wait_for(trouble).await?;
            let is_reopen = matches!(self.command, Command::Survey | Command::Reopen(_));
            let next_step = if is_reopen { wait.next_step_after_reopen(name) } else { wait.next_step(name) };
            bail!("disk {name} is {}; {next_step}", wait.cause());
        }
        self.explain(format!("a disk waits because {trouble}"));
        Ok(())
    }

    /// Each reason is given once, since all of a host's disks may wait for the same. Scripts read what the other commands
    /// print, so only a drain tells them too.
    fn explain(&self, why: String) {
        let explained = &self.operator.explained_waits;
        if self.began.elapsed() < EXPLAIN_AFTER || !explained.lock().expect("not poisoned").insert(why.clone()) {
            return;
        }
        if let Command::Drain = self.command {
            notice(&format!("still draining, since {why}; see `blockpool status`"));
        } else if self.operator.bars == crate::Bars::Shown && std::io::stderr().is_terminal() {
            eprintln!("still waiting, since {why}; see `blockpool status`");
        }
    }
}

fn verb(command: &Command) -> &'static str {
    match command {
        Command::LookUp | Command::Guess | Command::Survey | Command::Learn(_) => "look at",
        Command::Create(_) => "create",
        Command::ChangeAttachments { .. } | Command::UseSaveUp(_) => "change the attachments of",
        Command::Switch { .. } | Command::Alter { .. } => "change",
        Command::Drain | Command::Flush => "drain",
        Command::Tidy => "open",
        Command::MakeRoom => "clean",
        Command::Delete => "delete",
        Command::Reopen(_) => "reopen",
    }
}

/// A disk's trouble may be that of work which the command doesn't need, or one that it is about to end.
fn holds_up(trouble: &Trouble, command: &Command) -> bool {
    match command {
        Command::Drain => true,
        Command::Survey | Command::Reopen(_) => false,
        Command::Flush => !matches!(trouble, Trouble::Unfenced(_) | Trouble::HomeDiffers(_)),
        Command::Delete => matches!(trouble, Trouble::Unfenced(_) | Trouble::NoHolder(_)),
        _ => !matches!(trouble, Trouble::Unfenced(_)),
    }
}

/// That of the incoming attachment, if this change makes it the current one.
fn heirs_host(head: &Head, change: AttachmentChange) -> Option<HostId> {
    let current = head.attachments.after(change).ok()?.current;
    current.filter(|_| current == head.attachments.incoming).map(|heir| heir.host)
}

/// The owner; or a host that holds the log already; or the one where the disk is attached; or any, spread by the disk's id.
/// Each `turn` gives another of the last kind, so that one host's bad path to the array fails no command.
pub(crate) fn choose_host<'a>(
    disk: DiskId,
    head: Option<&Head>,
    members: &'a LiveHosts,
    turn: usize,
) -> Option<&'a LiveHost> {
    let staying = || members.values().filter(|live| !live.member.leaving);
    let owner = head.and_then(Head::owner).and_then(|owner| members.get(&owner));
    let peer = || head?.peers().iter().filter_map(|peer| members.get(peer)).find(|live| !live.member.leaving);
    let attached = || {
        let host = head.filter(|_| turn == 0)?.attachments.current?.host;
        staying().find(|live| live.member.id.host == host)
    };
    let any = || staying().nth((disk.0 as usize).wrapping_add(turn) % staying().count().max(1));
    owner.or_else(peer).or_else(attached).or_else(any)
}

/// What this host finds wrong with the array, or with the disk's files there.
fn array_trouble(host: &HostStatus, disk: &DiskRecord) -> Option<String> {
    let of_disk = || {
        let of_volume = host.array.volumes.get(&*disk.name).map(|trouble| ("volume", trouble));
        let (part, trouble) = of_volume.or(host.array.folders.get(&disk.id).map(|trouble| ("folder", trouble)))?;
        Some((format!("the {part} of disk {}", disk.name), trouble))
    };
    let (subject, trouble) =
        host.array.array.as_ref().map(|trouble| ("the array".to_owned(), trouble)).or_else(of_disk)?;
    let what = match trouble {
        links::Trouble::Hung => "doesn't answer",
        links::Trouble::Missing(_) => "is missing on",
        links::Trouble::Failing(_) => "fails on",
        links::Trouble::WriteLost => "may still get a write of",
    };
    Some(format!("{subject} {what} {}", host.name))
}
