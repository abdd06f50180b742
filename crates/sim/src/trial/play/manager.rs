//! A manager of VMs and an operator. Their commands overlap, and may be late or repeated.

use super::goals::Ending;
use super::world::{Finished, World};
use crate::trial::model::content::{BLOCKS, CELLS, Kind, Value, image, original};
use crate::trial::model::history::Source;
use crate::trial::model::plan::{Fault, Scene, draw_switches};
use crate::trial::model::subject::{Role, Subject};
use crate::trial::model::verdict::{Checked, Verdict};
use blockpool_block::{Attachment, AttachmentChange, BLOCK_BYTES, DiskId, Folder, HostId, Time, Token};
use blockpool_disk::{Command, Head, Outcome, Switches};
use blockpool_store::{Change, HomeOp, has_rescue};
use futures::executor::block_on;
use std::time::Duration;

const FOR_EVER: Time = Time { nanos: u64::MAX };

impl World {
    /// Tries new identities until one has worked, and then starts a VM.
    pub fn create(&mut self, kind: Kind, switches: Switches) -> Checked {
        let (id, host) = (DiskId(self.serial() + 1), self.any_host());
        let description = kind.description(id.0);
        if let Some(home) = description.home.as_ref().filter(|_| kind == Kind::Adopted) {
            self.array.contents.apply_home(&home.volume, HomeOp::Write(0, (0..BLOCKS).map(original).collect()));
            self.array.contents.apply_home(&home.volume, HomeOp::Flush);
        }
        self.command(host, id, Command::Create(description), move |world, finished| {
            let Some(Ok(_)) = finished else {
                world.soon(100.0, 1000.0, move |world| world.create(kind, switches));
                return Ok(());
            };
            world.subjects.push(Subject::new(id, kind, switches));
            let subject = world.subjects.len() - 1;
            let is_there = world.head(subject).is_some() || world.array.has_gone_back();
            Verdict::FalseReport.unless(is_there, || format!("{id:?} was created, and has no head"))?;
            world.subjects[subject].is_deleted = world.head(subject).is_none();
            world.check_folder(subject)?;
            if !world.is_calm() {
                let host = world.any_host();
                let seen = world.head(subject).map_or(0, |head| head.epoch.number);
                world.subjects[subject].switchings.push((switches, seen));
                world.command(host, id, Command::Switch { switches, seen }, move |world, _| {
                    if !world.is_calm() {
                        world.start_vm(subject, host);
                    }
                    Ok(())
                });
            }
            Ok(())
        });
        Ok(())
    }

    pub fn keep_managing(&mut self) -> Checked {
        if self.is_calm() {
            return Ok(());
        }
        self.soon(self.plan.command_gap_millis / 30.0, self.plan.command_gap_millis * 4.0, World::keep_managing);
        let Some((subject, head)) = self.dice.any(self.live_subjects()).and_then(|it| Some((it, self.head(it)?)))
        else {
            return Ok(());
        };
        let host = self.any_host();
        let at_owner = head.owner().filter(|_| self.dice.percent(80)).map_or(host, |owner| owner.host.0 as usize);
        // An impatient operator doesn't wait for holders that are only paused or cut off.
        let is_impatient = self.has_lost_a_holder(&head) && self.dice.percent(30);
        if (is_impatient || self.has_lost_its_holders(subject, &head)) && !self.has(Fault::ArrayFlaky) {
            self.reopen(subject, host);
        }
        match self.dice.within(0..112) {
            0..18 => self.start_vm(subject, host),
            18..33 => self.migrate(subject, host, &head),
            33..41 => {
                if let Some(attachment) = self.dice.any(head.attachments.iter()) {
                    self.change_attachments(subject, host, AttachmentChange::Detach(attachment.token), 0);
                }
            }
            41..53 => {
                if let Some((change, seen)) = self.dice.any(self.subjects[subject].changes.clone()) {
                    self.change_attachments(subject, host, change, seen);
                }
            }
            53..66 => self.add_reader(subject, host),
            66..73 => self.drain(subject, at_owner),
            73..81 => self.snapshot(subject, at_owner),
            81..89 => self.replace_content(subject, host),
            89..93 => self.alter_harmlessly(subject, at_owner),
            93..95 => self.stop_guests(subject),
            95..97 => _ = self.command(host, self.subjects[subject].id, Command::Tidy, |_, _| Ok(())),
            97..104 => {
                let switches = draw_switches(&mut self.dice);
                self.switch(subject, at_owner, switches, head.epoch.number);
            }
            104..109 => {
                if let Some((switches, seen)) = self.dice.any(self.subjects[subject].switchings.clone()) {
                    self.switch(subject, at_owner, switches, seen);
                }
            }
            _ if self.plan.scene == Scene::GoingBack => {}
            _ => self.delete(subject, host),
        }
        Ok(())
    }

    /// Goes on only if the command is done.
    fn order(
        &mut self,
        subject: usize,
        host: usize,
        command: Command,
        then: impl FnOnce(&mut World, Head) -> Checked + 'static,
    ) -> Option<u64> {
        self.command(host, self.subjects[subject].id, command, move |world, finished: Finished| {
            let Some(Ok(Outcome::Done(head) | Outcome::Found(head, _))) = finished else { return Ok(()) };
            world.subjects[subject].command_returned(world.now, &head);
            then(world, head)
        })
    }

    fn new_attachment(&mut self, host: usize) -> Attachment {
        Attachment {
            token: Token(self.serial()),
            host: HostId(host as u32),
            name: None,
            multi_conn: self.dice.percent(10),
        }
    }

    pub fn start_vm(&mut self, subject: usize, host: usize) {
        let (attachment, seen) =
            (self.new_attachment(host), self.head(subject).map_or(0, |head| head.attachments_since));
        let mut change = AttachmentChange::Attach(attachment);
        if let Some(after) =
            self.head(subject).and_then(|head| head.attachments.last_writer).filter(|_| self.dice.percent(10))
        {
            change = AttachmentChange::Resume { attachment, after };
        }
        self.subjects[subject].changes.push((change, seen));
        self.order(
            subject,
            host,
            Command::ChangeAttachments { change, marks: Default::default(), seen },
            move |world, head| {
                world.count("attach");
                if world.nodes.len() > 1 && world.dice.percent(10) {
                    let (other, stops_at) = ((host + 1) % world.nodes.len(), world.now + Duration::from_secs(2));
                    world.add_guest(subject, other, Role::Intruder(attachment.token), head.clone(), stops_at);
                }
                world.add_guest(subject, host, Role::Vm { attachment, was_incoming: false }, head, FOR_EVER);
                Ok(())
            },
        );
    }

    fn migrate(&mut self, subject: usize, host: usize, head: &Head) {
        let (attachment, seen, source) = (self.new_attachment(host), head.attachments_since, head.attachments.current);
        let (change, asked) = (AttachmentChange::AttachIncoming { attachment, from: None }, self.any_host());
        self.subjects[subject].changes.push((change, seen));
        self.order(
            subject,
            asked,
            Command::ChangeAttachments { change, marks: Default::default(), seen },
            move |world, head| {
                world.add_guest(subject, host, Role::Vm { attachment, was_incoming: true }, head, FOR_EVER);
                world.soon(20.0, 3000.0, move |world| {
                    let from = source
                        .filter(|_| world.dice.percent(70))
                        .map(|source| AttachmentChange::HandoverFrom(source.token));
                    let asked = if world.dice.percent(80) { host } else { world.any_host() };
                    world.change_attachments(
                        subject,
                        asked,
                        from.unwrap_or(AttachmentChange::HandoverTo(attachment.token)),
                        0,
                    );
                    world.count("handover");
                    Ok(())
                });
                Ok(())
            },
        );
    }

    pub fn change_attachments(&mut self, subject: usize, host: usize, change: AttachmentChange, seen: u32) {
        self.subjects[subject].changes.push((change, seen));
        self.order(
            subject,
            host,
            Command::ChangeAttachments { change, marks: Default::default(), seen },
            |_, _| Ok(()),
        );
    }

    pub fn switch(&mut self, subject: usize, host: usize, switches: Switches, seen: u32) {
        self.subjects[subject].switchings.push((switches, seen));
        self.order(subject, host, Command::Switch { switches, seen }, move |world, head| {
            world.count("switch");
            Verdict::FalseReport.unless(head.switches == switches, || format!("{switches:?} are done under {head:?}"))
        });
    }

    pub fn add_reader(&mut self, subject: usize, host: usize) {
        self.order(subject, host, Command::LookUp, move |world, head| {
            let stops_at = world.now + world.dice.millis(3000.0, 20000.0);
            world.add_guest(subject, host, Role::Reader, head, stops_at);
            Ok(())
        });
    }

    pub fn stop_guests(&mut self, subject: usize) {
        self.guests.iter_mut().filter(|guest| guest.subject == subject).for_each(|guest| guest.stops_at = self.now);
    }

    fn drain(&mut self, subject: usize, host: usize) {
        let floor = self.subjects[subject].history.floor(self.now);
        self.order(subject, host, Command::Drain, move |world, _| {
            world.count("drain");
            world.subjects[subject].history.report_durable(&floor, 0..CELLS);
            world.check_home(subject, &floor)?;
            world.check_folder(subject)
        });
    }

    fn snapshot(&mut self, subject: usize, host: usize) {
        let (name, floor) = (self.serial().to_string(), self.subjects[subject].history.floor(self.now));
        let change = Change::Snapshot { name: name.clone(), id: 0, unix_seconds: 0 };
        if self.subjects[subject].snapshots.len() < 3 {
            let seen = self.head(subject).map_or(0, |head| head.attachments_since);
            self.order(subject, host, Command::Alter { change, seen }, move |world, _| {
                world.check_new_snapshot(subject, name, &floor)
            });
        }
    }

    fn alter_harmlessly(&mut self, subject: usize, host: usize) {
        let size_bytes = (BLOCKS + self.dice.within(0..8)) * BLOCK_BYTES as u64 + self.dice.one_of(&[0, 512]);
        let change = match self.subjects[subject].snapshots.pop_first() {
            Some((name, _)) => Change::DeleteSnapshot { name },
            None => Change::Grow { size_bytes },
        };
        self.order(subject, host, Command::Alter { change, seen: 0 }, |world, _| {
            Ok(world.count("snapshot deleted or disk grown"))
        });
    }

    fn replace_content(&mut self, subject: usize, host: usize) {
        let (change, values): (Change, Vec<Value>) = match self.dice.any(self.subjects[subject].snapshots.clone()) {
            Some((name, values)) => (Change::Revert { name }, values),
            None if self.dice.percent(50) => (Change::Reset { origin: None }, Kind::Blank.first_values()),
            None => (Change::Reset { origin: Some(image()) }, Kind::Clone.first_values()),
        };
        let earlier: Vec<Token> = self.subjects[subject].tokens.keys().copied().collect();
        let seen = self.head(subject).map_or(0, |head| head.attachments_since);
        let tag = self.order(subject, host, Command::Alter { change, seen }, move |world, head| {
            world.count("reset or revert");
            let history = &mut world.subjects[subject].history;
            earlier.into_iter().for_each(|token| history.revoke(token, world.now));
            history.acknowledge_durably(Source::Whole(head.epoch.number), 0..CELLS)?;
            world.check_folder(subject)
        });
        self.subjects[subject].replacements.extend(tag.map(|tag| (tag, values)));
        self.subjects[subject].may_be_cleared = true;
        // A manager that doesn't wait for the answer.
        let other = self.any_host();
        self.soon(5.0, 1000.0, move |world| Ok(world.start_vm(subject, other)));
    }

    fn delete(&mut self, subject: usize, host: usize) {
        let attached =
            self.head(subject).into_iter().flat_map(|head| [head.attachments.current, head.attachments.incoming]);
        for attachment in attached.flatten().filter(|_| self.dice.percent(70)).collect::<Vec<_>>() {
            self.change_attachments(subject, host, AttachmentChange::Detach(attachment.token), 0);
        }
        self.soon(10.0, 1000.0, move |world| {
            world.order(subject, host, Command::Delete, move |world, _| {
                world.count("delete");
                let Subject { id, is_deleted, .. } = world.subjects[subject];
                let is_gone = is_deleted
                    && world.head(subject).is_none()
                    && world.array.contents.files(Folder::Disk(id)).is_empty();
                Verdict::FalseReport.unless(is_gone, || format!("{id:?} was deleted, and is still there"))
            });
            Ok(())
        });
    }

    fn has_lost_a_holder(&self, head: &Head) -> bool {
        head.holders().any(|holder| self.crashed.contains(&holder))
    }

    /// A holder that has left in good order has a rescue file to stand in for it. Only an owner with one more peer may
    /// leave none.
    pub fn has_lost_its_holders(&self, subject: usize, head: &Head) -> bool {
        let Some(owner) = head.owner() else { return false };
        let has_handed_over = || {
            head.peers().len() > self.plan.replicas
                && !self.is_running(owner)
                && block_on(has_rescue(&self.array.contents, self.subjects[subject].id, head.epoch)) != Ok(true)
        };
        head.peers().iter().all(|peer| self.crashed.contains(peer))
            && (self.crashed.contains(&owner) || has_handed_over())
    }

    pub fn reopen(&mut self, subject: usize, host: usize) {
        self.command(host, self.subjects[subject].id, Command::Survey, move |world, finished| {
            let Some(Ok(Outcome::Prospect(prospect))) = finished else { return Ok(()) };

            let is_urged = world.is_calm() || world.goal == Some(Ending::KeptLog) && prospect.witnessed.is_some();
            let is_needed = world.has_lost_a_holder(&prospect.head) || world.array.has_gone_back() && is_urged;
            // An operator who is shown a loss asks again later, unless there is a reason for it.
            let is_acceptable = prospect.lost.is_none() || world.array.has_gone_back();
            if is_needed && is_acceptable {
                let earlier: Vec<Token> = world.subjects[subject].tokens.keys().copied().collect();
                world.subjects[subject].prospects.push((*prospect).clone());
                world.order(subject, host, Command::Reopen(prospect), move |world, _| {
                    earlier.into_iter().for_each(|token| world.subjects[subject].history.revoke(token, world.now));
                    world.subjects[subject].reopened_at = Some(world.now);
                    Ok(())
                });
            }
            Ok(())
        });
    }
}
