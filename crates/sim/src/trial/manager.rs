//! The manager of the VMs, which attaches, hands over and detaches as it starts, migrates and stops them (A1 to A6).
//!
//! In a plan with mishaps its commands are late or repeated, migrations fail, and VMs run twice. The VM that was started
//! or migrated last must keep its disk through all that, and no other copy may write.

use super::faults::Fault;
use super::guest::{Open, Socket};
use super::{Checked, Phase, Step, Symptom, Trial};
use crate::cluster::machine_of;
use crate::history::{Life, Moment};
use crate::queue::{MICROSECOND, MILLISECOND, Nanos, SECOND};
use blockpool_block::AttachmentChange::{
    self, Attach, AttachIncoming, Detach, HandoverFrom, HandoverTo, Resume, Retire,
};
use blockpool_block::{Attachment, HostId, Incarnation, Refusal, Standing, Token};
use blockpool_host::{Export, Input};
use blockpool_log::{AttachError, Revised};

const MOST_GHOSTS: usize = 3;

/// A command that has not returned.
pub struct Command {
    pub disk: usize,
    change: AttachmentChange,
    /// None until it has been sent.
    host: Option<Incarnation>,
    read: Box<Revised>,
    resets: u32,
    pub began: Nanos,
}

impl Command {
    pub fn starts_vm(&self) -> bool {
        matches!(self.change, Attach(_))
    }

    /// The attachment that it adds.
    fn attachment(&self) -> Option<Attachment> {
        match self.change {
            Attach(attachment) | Resume { attachment, .. } | AttachIncoming { attachment, .. } => Some(attachment),
            Detach(_) | Retire(_) | HandoverFrom(_) | HandoverTo(_) => None,
        }
    }
}

/// What an attach has returned.
#[derive(Clone)]
pub struct Grant {
    attachment: Attachment,
    record: Box<Revised>,
    /// The disk's count when the command began.
    resets: u32,
}

pub struct Migration {
    grant: Grant,
    pub destination: Socket,
    /// The source has stopped, and waits for its last writes.
    pub is_switching: bool,
}

/// A copy of the VM beside the rightful one.
pub struct Ghost {
    grant: Grant,
    pub socket: Socket,
    fate: Fate,
}

#[derive(Clone, Copy, PartialEq)]
enum Fate {
    /// The VM is being started again, and this copy writes on in this life.
    Running(Life),
    /// The source of a migration that has succeeded. It only reads until it is revoked.
    Migrated,
    /// The destination of a migration whose source has been resumed.
    Twin,
    /// The command that has removed its token returned at this moment.
    Revoked(Moment),
}

impl Trial {
    pub(super) fn has_mishap(&mut self) -> bool {
        self.phase == Phase::Faults && self.cluster.dice.percent(self.plan.mishap_percent)
    }

    // Commands

    fn command(&mut self, disk: usize, change: AttachmentChange, delay: Nanos) {
        let (tag, read) = (self.next_moment(), self.cluster.etcd.get(self.disks[disk].id));
        let (resets, began) = (self.disks[disk].resets, self.cluster.now);
        self.cluster.note(format_args!("command #{tag} for disk {disk}: {change:?}"));
        self.commands.insert(tag, Command { disk, change, host: None, read, resets, began });
        self.after(delay, Step::SendCommand { tag });
    }

    /// Usually short, as the time that a hook takes to start.
    fn hook_delay(&mut self) -> Nanos {
        let longest = if self.has_mishap() { 3 * SECOND } else { MILLISECOND };
        self.cluster.dice.span(100 * MICROSECOND, longest)
    }

    pub(super) fn send_command(&mut self, tag: Moment) {
        let Some(&Command { disk, change, .. }) = self.commands.get(&tag) else { return };
        let record = self.record_of(disk);
        let usual = match change {
            Attach(attachment) => Some(attachment.host),
            HandoverFrom(_) | HandoverTo(_) => record.attachments.incoming.map(|incoming| incoming.host),
            _ => record.owner.map(|owner| owner.host),
        };
        let usual = usual.map(|host| host.0 as usize).filter(|machine| *machine < self.cluster.machines.len());
        let machine = match change {
            Attach(_) => usual.filter(|machine| self.cluster.machines[*machine].takes_clients()),
            _ => usual.filter(|machine| self.is_usable(*machine) && !self.has_mishap()).or_else(|| self.any_machine()),
        };
        let Some(host) = machine.and_then(|machine| self.cluster.machines[machine].incarnation()) else {
            return match change {
                Attach(_) => self.restart_guest(disk),
                _ => self.after(SECOND / 4, Step::SendCommand { tag }),
            };
        };
        let command = self.commands.get_mut(&tag).expect("it was just found");
        command.host = Some(host);
        let read = command.read.clone();
        if self.has_mishap() {
            let delay = self.cluster.dice.span(MILLISECOND, 4 * SECOND);
            self.after(delay, Step::RepeatCommand { host, read: read.clone(), change });
        }
        self.cluster.tell(host, Input::ChangeAttachments { tag, disk: read, change });
    }

    /// Call at every tick.
    pub(super) fn resend_commands_of_dead_hosts(&mut self) {
        for (tag, command) in &mut self.commands {
            if command.host.take_if(|host| !self.cluster.is_alive(*host)).is_some() {
                self.steps.push(self.cluster.now, Step::SendCommand { tag: *tag });
            }
        }
    }

    pub(super) fn handle_attachments_changed(&mut self, tag: Moment, result: Result<Box<Revised>, AttachError>) {
        if result == Err(AttachError::NotYet) {
            return self.send_command(tag);
        }
        let Some(command) = self.commands.remove(&tag) else { return };
        let (disk, resets) = (command.disk, command.resets);
        let removes_writer = match command.change {
            Detach(token) => command.read.record.attachments.standing(token) == Standing::Current,
            change => !matches!(change, AttachIncoming { .. }),
        };
        if let Ok(record) = result.as_ref().map(|record| &**record)
            && removes_writer
        {
            self.note_revoked_ghosts(disk, record);
        }
        match (command.change, result) {
            (Attach(attachment), Ok(record)) => self.boot(disk, Grant { attachment, record, resets }),
            (Attach(attachment), Err(AttachError::Overtaken)) => self.attach(disk, attachment.host.0 as usize),
            (AttachIncoming { attachment, .. }, Ok(record)) => {
                self.start_destination(disk, Grant { attachment, record, resets });
            }
            (_, Err(AttachError::Refused(Refusal::AlreadyIncoming(left)))) => self.detach(disk, left.token),
            _ => {}
        }
    }

    fn new_attachment(&mut self, machine: usize, multi_conn: bool) -> Attachment {
        Attachment { token: Token(self.next_moment()), host: HostId(machine as u32), name: None, multi_conn }
    }

    pub(super) fn detach(&mut self, disk: usize, token: Token) {
        let delay = self.hook_delay();
        self.command(disk, Detach(token), delay);
    }

    // Starts and stops

    /// Connects again with the token that the VM has, if that is of this machine. Otherwise starts it afresh.
    pub(super) fn start_vm(&mut self, disk: usize, machine: usize) {
        let attachments = self.record_of(disk).attachments;
        let may_reconnect = |grant: &Grant| {
            let Attachment { token, host, multi_conn, .. } = grant.attachment;
            host.0 as usize == machine && !multi_conn && attachments.standing(token) != Standing::Revoked
        };
        match self.guests[disk].grant.take().filter(may_reconnect).filter(|_| self.cluster.dice.percent(70)) {
            Some(grant) => self.open_sockets(disk, grant),
            None => self.attach(disk, machine),
        }
    }

    fn attach(&mut self, disk: usize, machine: usize) {
        let multi_conn = self.cluster.dice.percent(40);
        let attachment = self.new_attachment(machine, multi_conn);
        self.command(disk, Attach(attachment), 0);
    }

    pub(super) fn is_starting(&self, disk: usize) -> bool {
        self.commands.values().any(|command| command.disk == disk && command.starts_vm())
    }

    fn boot(&mut self, disk: usize, grant: Grant) {
        let (life, now) = (self.guests[disk].life + 1, self.next_moment());
        self.disks[disk].history.end_lives_before(life, now);
        if self.cluster.machines[grant.attachment.host.0 as usize].takes_clients() {
            self.open_sockets(disk, grant);
        }
        self.rouse(disk);
        if self.plan.reads_all_at_boot {
            self.read_everything(disk);
        }
        self.run_errands(disk);
    }

    fn open_sockets(&mut self, disk: usize, grant: Grant) {
        let count = if grant.attachment.multi_conn { self.cluster.dice.between(2, 3) } else { 1 };
        let sockets = (0..count).map(|_| self.connect_with(disk, &grant)).collect();
        let guest = &mut self.guests[disk];
        (guest.sockets, guest.machine, guest.life) = (sockets, grant.attachment.host.0 as usize, guest.life + 1);
        guest.grant = Some(grant);
    }

    fn connect_with(&mut self, disk: usize, grant: &Grant) -> Socket {
        let Attachment { token, host, .. } = grant.attachment;
        let host = self.cluster.machines[host.0 as usize].incarnation().expect("the machine takes clients");
        let record =
            if self.has_old_handshake() { grant.record.clone() } else { self.cluster.etcd.get(self.disks[disk].id) };
        let connection = self.cluster.connect(host, Export::Disk(record), Some(token));
        Socket { host, connection, is_to_image: false }
    }

    /// Gives up the VM's start or its migration. Their attaches may land all the same.
    pub(super) fn abandon_commands(&mut self, disk: usize) {
        self.commands.retain(|_, command| command.disk != disk || command.attachment().is_none());
        if let Some(migration) = self.guests[disk].migration.take() {
            self.hang_up(migration.destination);
            self.detach(disk, migration.grant.attachment.token);
        }
    }

    /// The manager takes the VM for dead, and it isn't. Its hook may run as well.
    pub(super) fn lose_sight_of_vm(&mut self, disk: usize) {
        let Some(grant) = self.guests[disk].grant.take() else { return };
        for socket in std::mem::take(&mut self.guests[disk].sockets) {
            let errands = self.open.values_mut().filter(|open| open.socket == socket).filter_map(|it| it.errand.take());
            self.guests[disk].errands.extend(errands);
            self.add_ghost(disk, Ghost { grant: grant.clone(), socket, fate: Fate::Running(self.guests[disk].life) });
        }
        if self.has_mishap() {
            self.detach(disk, grant.attachment.token);
        }
    }

    /// As the hook of a VM that has stopped.
    pub(super) fn detach_vm(&mut self, disk: usize) {
        if let Some(grant) = self.guests[disk].grant.take() {
            self.detach(disk, grant.attachment.token);
        }
    }

    // Migrations

    pub(super) fn begin_migration(&mut self, disk: usize) {
        let (guest, is_busy) = (&self.guests[disk], self.commands.values().any(|command| command.disk == disk));
        // A VM that has reconnected would first repeat the writes that it had open.
        let is_settled = self.disks[disk].history.has_ended_lives_before(guest.life) && guest.migration.is_none();
        if guest.sockets.is_empty() || is_busy || !is_settled {
            return self.rouse(disk);
        }
        let from = Some(HostId(guest.machine as u32));
        if let Some(machine) = self.any_machine() {
            let attachment = self.new_attachment(machine, false);
            self.command(disk, AttachIncoming { attachment, from }, 0);
        }
    }

    fn start_destination(&mut self, disk: usize, grant: Grant) {
        if !self.cluster.machines[grant.attachment.host.0 as usize].takes_clients() {
            return self.detach(disk, grant.attachment.token);
        }
        let destination = self.connect_with(disk, &grant);
        self.guests[disk].migration = Some(Migration { grant, destination, is_switching: false });
        let copying = self.cluster.dice.span(MILLISECOND, SECOND / 2);
        self.after(copying, Step::Switch { disk });
    }

    pub(super) fn begin_switch(&mut self, disk: usize) {
        self.guests[disk].migration.iter_mut().for_each(|migration| migration.is_switching = true);
        self.try_switch(disk);
    }

    pub(super) fn try_switch(&mut self, disk: usize) {
        let guest = &mut self.guests[disk];
        let is_writing = || self.open.values().any(|open| open.write.is_some() && guest.sockets.contains(&open.socket));
        if !guest.migration.as_ref().is_some_and(|migration| migration.is_switching) || is_writing() {
            return;
        }
        let Migration { grant, destination, .. } = guest.migration.take().expect("it is switching");
        let incoming = grant.attachment.token;
        self.rouse(disk);
        if self.has_mishap() {
            self.cluster.note(format_args!("guest {disk} is resumed at its source"));
            self.add_ghost(disk, Ghost { grant, socket: destination, fate: Fate::Twin });
            let noticed_after = self.cluster.dice.span(10 * MILLISECOND, 4 * SECOND);
            if self.has_mishap() {
                self.after(noticed_after / 2, Step::Strike { fault: Fault::StopGuest, disk });
            }
            return self.command(disk, Detach(incoming), noticed_after);
        }
        self.cluster.note(format_args!("guest {disk} has migrated to {destination:?}"));
        let guest = &mut self.guests[disk];
        (guest.machine, guest.life) = (machine_of(destination.host), guest.life + 1);
        let source = guest.grant.replace(grant).expect("a VM that migrates has an attachment");
        for socket in std::mem::replace(&mut guest.sockets, vec![destination]) {
            self.add_ghost(disk, Ghost { grant: source.clone(), socket, fate: Fate::Migrated });
        }
        let (delay, source) = (self.hook_delay(), source.attachment.token);
        let handover = self.cluster.dice.pick(&[HandoverFrom(source), HandoverFrom(source), HandoverTo(incoming)]);
        self.command(disk, handover, delay);
    }

    // Ghosts

    fn add_ghost(&mut self, disk: usize, ghost: Ghost) {
        self.guests[disk].ghosts.push(ghost);
        if self.guests[disk].ghosts.len() > MOST_GHOSTS {
            let oldest = self.guests[disk].ghosts.remove(0);
            self.hang_up(oldest.socket);
        }
    }

    fn note_revoked_ghosts(&mut self, disk: usize, returned: &Revised) {
        let (now, resets) = (self.next_moment(), self.disks[disk].resets);
        for Ghost { grant, fate, .. } in &mut self.guests[disk].ghosts {
            let is_gone = returned.record.attachments.standing(grant.attachment.token) == Standing::Revoked
                && returned.revision > grant.record.revision;
            if is_gone && grant.resets == resets && matches!(fate, Fate::Running(_) | Fate::Migrated) {
                *fate = Fate::Revoked(now);
            }
        }
    }

    fn fate_of(&self, disk: usize, socket: Socket) -> Option<Fate> {
        self.guests[disk].ghosts.iter().find(|ghost| ghost.socket == socket).map(|ghost| ghost.fate)
    }

    pub(super) fn tries_to_write(&self, disk: usize, socket: Socket) -> bool {
        let guest = &self.guests[disk];
        let is_running = !guest.migration.as_ref().is_some_and(|migration| migration.is_switching);
        self.fate_of(disk, socket).map_or(guest.sockets.contains(&socket) && is_running, |it| it != Fate::Migrated)
    }

    /// The life that a write by this socket belongs to. None if it must never land.
    pub(super) fn life_of(&self, disk: usize, socket: Socket) -> Option<Life> {
        match self.fate_of(disk, socket) {
            None => Some(self.guests[disk].life),
            Some(Fate::Running(life)) => Some(life),
            Some(Fate::Migrated | Fate::Twin | Fate::Revoked(_)) => None,
        }
    }

    // Checks

    /// For a read that has succeeded.
    pub(super) fn check_not_revoked(&self, open: &Open) -> Checked {
        match self.fate_of(open.disk, open.socket) {
            Some(Fate::Revoked(at)) if at < open.sent => Err(Symptom::WrongRead.because("a revoked token has read")),
            _ => Ok(()),
        }
    }

    /// For a request that has got `Reply::Revoked`.
    pub(super) fn check_revoked(&mut self, open: &Open) -> Checked {
        let (disk, guest) = (&mut self.disks[open.disk], &mut self.guests[open.disk]);
        for cell in open.cells.clone().filter(|_| open.write.as_ref().is_some_and(|write| write.life.is_some())) {
            disk.history.retract(cell, open.sent).map_err(|why| Symptom::GhostWrite.because(why))?;
        }
        guest.errands.extend(open.errand.clone());
        if guest.ghosts.iter().any(|ghost| ghost.socket == open.socket) {
            return Ok(());
        }
        let migration = guest.migration.as_ref().filter(|migration| migration.destination == open.socket);
        let grant =
            migration.map(|it| &it.grant).or(guest.grant.as_ref().filter(|_| guest.sockets.contains(&open.socket)));
        if grant.is_none_or(|grant| grant.resets == disk.resets) {
            return Err(Symptom::LostAttachment.because(format!("{:?} is revoked", open.socket)));
        }
        self.restart_guest(open.disk);
        Ok(())
    }
}
