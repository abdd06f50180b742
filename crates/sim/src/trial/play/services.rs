//! The way of a request to another host, the array or etcd, and of its answer. It may be slow, lost or late.

use super::world::World;
use crate::trial::model::plan::Fault;
use crate::trial::model::verdict::Checked;
use blockpool_block::{Cell, CellMembers, FolderError, FolderOp, FolderReply, FolderResult, Incarnation, Member, Time};
use blockpool_disk::Message::{Ask, Heartbeat, HeartbeatReply};
use blockpool_disk::message::{Errand, Question};
use blockpool_disk::{EtcdOp, EtcdReply};
use blockpool_host::{Input, Message};
use std::time::Duration;

const MEMBERSHIP_LEASE: Duration = Duration::from_secs(3);

/// What becomes of a request.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Fate {
    Works,
    Fails,
    /// It takes effect, and an error is reported.
    WorksUnheard,
    /// An error is reported, and it takes effect later.
    WorksLate,
}

impl World {
    pub fn send(&mut self, from: Incarnation, to: Incarnation, mut message: Message) {
        let link = (from.host.0 as usize, to.host.0 as usize);
        let is_beat = matches!(message, Message::Disk(Heartbeat(_) | HeartbeatReply(_)));
        if self.is_traced && !is_beat {
            self.trace(|| format!("{} -> {}: {:.300}", link.0, link.1, format!("{message:?}")));
        }
        if !self.is_running(to) || self.cuts.get(&link).is_some_and(|until| self.now < *until) {
            if self.dice.percent(20) {
                self.give(from, Input::LinkDown { peer: to });
            }
            return;
        }
        if let Message::Disk(Ask { question: Question::Errand(Errand::Folder(op)), .. }) = &message
            && !op.only_looks()
        {
            self.count("change sent through a helper");
            self.ambush_helper(to);
            if let FolderOp::SwapHead { to: head, .. } = op {
                self.authors.push((head.clone(), from));
            }
        }
        let encode = || {
            let mut wire = Vec::new();
            message.encode(&mut wire);
            wire
        };
        if let Some(wire) = self.tamperer.as_mut().and_then(|tamperer| tamperer.tamper(encode)) {
            let Ok(forged) = Message::decode(&wire) else { return };
            message = forged;
        } else if self.dice.percent(3) {
            message = Message::decode(&encode()).expect("it is decoded");
        }
        if self.has(Fault::LossyNetwork) && self.dice.percent(30) {
            for _ in 0..self.dice.within(0..3) {
                let (at, message) = (self.now + self.dice.millis(0.1, 4000.0), message.clone());
                self.give_at(at, to, Input::Message { from, message });
            }
            return;
        }
        let at = self.links.entry(link).or_default();
        *at = (self.now + self.dice.millis(0.05, 1.0)).max(*at);
        let at = *at;
        self.give_at(at, to, Input::Message { from, message });
    }

    /// When a request that is sent now reaches the array. A host's death doesn't stop it.
    pub fn array_arrival(&mut self, host: Incarnation, hang_percent: u64) -> Time {
        if self.has(Fault::ArrayHangs) && self.dice.percent(hang_percent) {
            return self.now + self.dice.millis(500.0, 10000.0);
        }
        let silent_until = self.lasting.get(&Fault::ArraySilent).copied().unwrap_or_default();
        let open_from = self.now.max(silent_until).max(self.nodes[host.host.0 as usize].array_cut_until);
        open_from + self.array_delay()
    }

    pub fn array_delay(&mut self) -> Duration {
        if self.has(Fault::ArraySlow) { self.dice.millis(2.0, 1500.0) } else { self.dice.millis(0.5, 3.0) }
    }

    pub(super) fn array_fate(&mut self) -> Fate {
        if !self.has(Fault::ArrayFlaky) || self.dice.percent(75) {
            return Fate::Works;
        }
        self.array_failed_at = Some(self.now);
        self.dice.one_of(&[Fate::Fails, Fate::WorksUnheard, Fate::WorksLate])
    }

    pub fn ask_folder(&mut self, host: Incarnation, tag: u64, op: FolderOp) -> Checked {
        if self.steer_rename(host, &op)? {
            return Ok(());
        }
        let arrival = self.array_arrival(host, if let FolderOp::SwapHead { .. } = op { 20 } else { 1 });
        self.ambush(&op);
        self.at(arrival, move |world| {
            let error = match op {
                FolderOp::SwapHead { .. } if world.dice.percent(50) => FolderError::Missing,
                _ => FolderError::Failed("injected".into()),
            };
            let result = match world.array_fate() {
                _ if !world.is_mounted(host) => {
                    world.array_failed_at = Some(world.now);
                    Err(FolderError::Failed("the marker is missing".into()))
                }
                _ if world.has(Fault::FoldersAway) => {
                    world.array_failed_at = Some(world.now);
                    Err(FolderError::Missing)
                }
                Fate::Works => world.apply_to_folder(host, op, true)?,
                Fate::Fails => Err(error),
                Fate::WorksUnheard => world.apply_to_folder(host, op, false)?.and(Err(error)),
                Fate::WorksLate => {
                    world.soon(1.0, 10000.0, move |world| world.apply_to_folder(host, op, false).map(drop));
                    Err(error)
                }
            };
            let at = world.now + world.array_delay();
            world.give_at(at, host, Input::Folder { tag, result });
            Ok(())
        });
        Ok(())
    }

    pub(super) fn apply_to_folder(&mut self, host: Incarnation, op: FolderOp, is_heard: bool) -> Checked<FolderResult> {
        let described = self.is_traced.then(|| format!("{:.150}", format!("{op:?}")));
        let swap = if let FolderOp::SwapHead { disk, from, to } = &op {
            Some((*disk, from.clone(), to.clone()))
        } else {
            None
        };
        let is_read = matches!(op, FolderOp::Read { .. });
        if self.array.is_copy(host, &op) {
            self.count("change landed by a second path");
        }
        let mut result = {
            let is_heard = is_heard && self.is_running(host);
            self.array.apply(&mut self.dice, host, op, is_heard)
        };
        self.trace(|| {
            format!("{} array: {} = {:.60}", host.host.0, described.unwrap_or_default(), format!("{result:?}"))
        });
        match (&mut result, swap) {
            (Ok(_), Some((disk, from, to))) => {
                if !is_heard || !self.is_running(host) {
                    self.count("rename landed unheard");
                }
                let author = self.authors.iter().find(|(head, _)| *head == to).map_or(host, |(_, author)| *author);
                if self.is_calm() && !(self.is_running(host) && self.is_running(author)) {
                    self.late_heads.push(to.clone());
                }
                self.head_changed(disk, from, to)?;
            }
            (Ok(FolderReply::Bytes(bytes)), _) if is_read && self.has(Fault::ArrayFlaky) && self.dice.percent(5) => {
                self.array_failed_at = Some(self.now);
                *bytes = bytes.iter().map(|byte| byte ^ 1).collect();
            }
            (Err(FolderError::Full), _) => self.count("write to a full array"),
            _ => {}
        }
        Ok(result)
    }

    fn reaches_etcd(&self, host: usize) -> bool {
        !self.has(Fault::EtcdDown) && self.now >= self.nodes[host].etcd_cut_until
    }

    pub fn ask_etcd(&mut self, host: Incarnation, tag: u64, op: EtcdOp) {
        if !self.reaches_etcd(host.host.0 as usize) {
            if self.dice.percent(30) {
                self.soon(1.0, 10000.0, |world| Ok(drop(world.apply_to_etcd(op))));
            }
            let at = self.now + self.dice.millis(10.0, 2000.0);
            return self.give_at(at, host, Input::Etcd { tag, reply: EtcdReply::Unknown });
        }
        self.soon(0.3, 10.0, move |world| {
            let (reply, at) = (world.apply_to_etcd(op), world.now + world.dice.millis(0.3, 10.0));
            world.give_at(at, host, Input::Etcd { tag, reply });
            Ok(())
        });
    }

    fn apply_to_etcd(&mut self, op: EtcdOp) -> EtcdReply {
        let disk = op.disk();
        self.etcd.extend(op.apply(self.etcd.get(&disk)).map(|entry| (disk, entry)));
        EtcdReply::Entry(self.etcd.get(&disk).cloned().map(Box::new))
    }

    /// Hosts renew their leases, and those that reach etcd hear of changes.
    pub fn keep_membership(&mut self) -> Checked {
        let (now, mut list) = (self.now, Vec::new());
        let reachable: Vec<usize> = (0..self.nodes.len()).filter(|host| self.reaches_etcd(*host)).collect();
        for (host, node) in self.nodes.iter_mut().enumerate() {
            let Some(process) = &mut node.process else { continue };
            if reachable.contains(&host) && now >= node.paused_until {
                process.renewed_at = Some(now);
            }
            if process.renewed_at.is_some_and(|at| now.since(at) < MEMBERSHIP_LEASE) {
                let (domain, leaving) = (format!("rack-{}", host % 3), process.is_leaving);
                list.push(Member {
                    id: node.id,
                    domain,
                    memory_bytes: self.plan.memory_bytes as u64,
                    leaving,
                    unshared: false,
                });
            }
        }
        self.lingering.retain(|(_, since)| now.since(*since) < MEMBERSHIP_LEASE);
        let is_replaced = |old: &Member, list: &[Member]| list.iter().any(|member| member.id.host == old.id.host);
        let lingering: Vec<Member> =
            self.lingering.iter().map(|it| it.0.clone()).filter(|it| !is_replaced(it, &list)).collect();
        list.extend(lingering);
        list.sort_by_key(|member| member.id);
        for id in reachable.into_iter().map(|host| self.nodes[host].id).collect::<Vec<_>>() {
            let cell = Cell::of(id.host, self.plan.splits);
            let list: Vec<Member> = list.iter().filter(|member| cell.contains(member.id.host)).cloned().collect();
            if let Some(process) = self.process(id).filter(|process| process.members != list) {
                process.members.clone_from(&list);
                let members = CellMembers { cell, list };
                self.give(id, Input::Members(members));
            }
        }
        self.after(Duration::from_millis(250), World::keep_membership);
        Ok(())
    }
}
