//! Guests: they read, write, flush and reconnect, and every answer is checked against the disk's history.

use super::world::World;
use crate::trial::model::content::{CELL_BYTES, CELLS, Value, bytes_of, values_of};
use crate::trial::model::history::Source;
use crate::trial::model::plan::Scene;
use crate::trial::model::subject::{Asked, Connection, Guest, Role, Subject};
use crate::trial::model::switch::Switch;
use crate::trial::model::verdict::{Checked, Verdict};
use blockpool_block::{Standing, Time};
use blockpool_disk::{ConnectionId, Export, Head, Reply, Request, RequestId};
use blockpool_host::Input;
use std::ops::Range;
use std::time::Duration;

const QUEUE_DEPTH: usize = 6;

impl World {
    pub fn add_guest(&mut self, subject: usize, host: usize, role: Role, head: Head, stops_at: Time) -> usize {
        let guest = self.guests.len();
        self.trace(|| format!("guest {guest} of subject {subject} on host {host}: {role:?}"));
        self.guests.push(Guest { subject, host, role, head, connection: None, remembered: None, stops_at });
        self.soon(0.1, 50.0, move |world| world.keep_acting(guest));
        guest
    }

    fn keep_acting(&mut self, guest: usize) -> Checked {
        let Guest { subject, stops_at, connection, role, .. } = self.guests[guest];
        let connection = connection.filter(|connection| self.connections.contains_key(connection));
        if self.now >= stops_at || self.subjects[subject].is_deleted {
            connection.inspect(|connection| self.hang_up(*connection));
            return Ok(());
        }
        self.soon(self.plan.request_gap_millis / 20.0, self.plan.request_gap_millis * 5.0, move |world| {
            world.keep_acting(guest)
        });
        let Some(connection) = connection else {
            self.connect(guest);
            return Ok(());
        };
        let may_reconnect = matches!(role, Role::Vm { attachment, .. } if !attachment.multi_conn);
        if may_reconnect && !self.is_calm() && self.plan.scene != Scene::NoEtcd && self.dice.percent(2) {
            self.reconnect(guest, connection);
        } else if self.connections[&connection].open.len() < QUEUE_DEPTH {
            (0..self.dice.one_of(&[1, 1, 1, 3])).for_each(|_| self.ask_anything(connection));
        }
        Ok(())
    }

    pub fn connect(&mut self, guest: usize) -> Option<ConnectionId> {
        let Guest { subject, host, role, ref head, .. } = self.guests[guest];
        let (subject, host) = (&self.subjects[subject], self.nodes[host].id);
        let export = Export {
            disk: subject.id,
            head: head.clone(),
            token: role.token(),
            snapshot: None,
            guessed_size: None,
            is_outdated: false,
            guessed_content: None,
            pinned_version: None,
        };
        self.process(host)?;
        let connection = ConnectionId(self.serial());
        self.trace(|| format!("guest {guest} opens {connection:?}"));
        let hits = self.connect_to_host(host, connection, blockpool_host::Export::Disk(Box::new(export)));
        self.connections.insert(
            connection,
            Connection {
                guest,
                host,
                hits,
                next_arrival: self.now,
                last_write_asked_at: Time::default(),
                open: Default::default(),
            },
        );
        self.guests[guest].connection = Some(connection);
        Some(connection)
    }

    /// A relay holds the old connection's last write, and the host may never hear that it was given up.
    fn reconnect(&mut self, guest: usize, old: ConnectionId) {
        let delay = self.dice.millis(1.0, 3000.0);
        self.connections.entry(old).and_modify(|old| old.next_arrival = old.next_arrival.max(self.now) + delay);
        self.write(old);
        self.after(delay + Duration::from_secs(1), move |world| Ok(world.hang_up(old)));
        self.connect(guest);
    }

    pub fn hang_up(&mut self, connection: ConnectionId) {
        if let Some(Connection { host, next_arrival, .. }) = self.connections.remove(&connection) {
            self.give_at(next_arrival, host, Input::Disconnect { connection });
        }
    }

    fn ask_anything(&mut self, connection: ConnectionId) {
        let guest = &self.guests[self.connections[&connection].guest];
        let (subject, writes_percent) = (guest.subject, if guest.role == Role::Reader { 3 } else { 55 });
        if self.dice.percent(writes_percent) {
            self.write(connection);
        } else if self.dice.percent(15) {
            let floor = self.subjects[subject].history.floor(self.now);
            self.ask(connection, Request::Flush, Asked::Flush(floor));
        } else {
            let cells = if self.dice.percent(30) { 0..CELLS } else { self.some_cells() };
            self.read(connection, cells);
        }
    }

    /// A few cells are far busier than the rest.
    fn some_cells(&mut self) -> Range<usize> {
        let reach = self.dice.one_of(&[6, CELLS]);
        let (start, length) = (self.dice.index(reach), self.dice.one_of(&[1, 1, 2, 2, 3, 4, 8, 24]));
        let (start, length) = if self.dice.percent(60) { (start & !1, length + length % 2) } else { (start, length) };
        start..CELLS.min(start + length)
    }

    pub fn read(&mut self, connection: ConnectionId, cells: Range<usize>) {
        let subject = self.guests[self.connections[&connection].guest].subject;
        let request =
            Request::Read { offset: (cells.start * CELL_BYTES) as u64, length: (cells.len() * CELL_BYTES) as u32 };
        let floor = self.subjects[subject].history.floor(self.now);
        self.ask(connection, request, Asked::Read { floor, cells });
    }

    pub fn write(&mut self, connection: ConnectionId) {
        let Guest { subject, role, remembered, .. } = self.guests[self.connections[&connection].guest];
        let (serial, cells, style) = (self.serial(), self.some_cells(), self.dice.within(0..10));
        let was_incoming = matches!(role, Role::Vm { was_incoming: true, .. });
        let (start, values): (usize, Vec<Value>) = match (style, remembered) {
            (0, _) => (cells.start, vec![0; cells.len()]),
            (1..=3, Some((cell, value))) if was_incoming => (cell, vec![value]),
            // Equal blocks are mirrored by their fingerprints.
            (4, _) => (cells.start, vec![serial << 8; cells.len()]),
            _ => (cells.start, cells.map(|cell| serial << 8 | cell as u64).collect()),
        };
        let (offset, is_new) = ((start * CELL_BYTES) as u64, values[0] >> 8 == serial);
        let request = match style {
            0 => Request::Zero { offset, length: (values.len() * CELL_BYTES) as u32 },
            _ => Request::write(offset, bytes_of(&values).into()),
        };
        let Role::Vm { attachment, .. } = role else { return self.ask(connection, request, Asked::Forbidden) };
        let source = Source::Guest { token: attachment.token, connection: connection.0, serial };
        self.trace(|| format!("{connection:?} writes {serial:x} ({serial}) at {start}: {values:x?}"));
        let history = &mut self.subjects[subject].history;
        history.invoke(self.now, source, start, values.iter().copied().map(Some));
        let asked = match was_incoming && !is_new {
            true => Asked::Rewrite { floor: history.floor(self.now), start, values },
            false => Asked::Write { source, cells: start..start + values.len() },
        };
        self.ask(connection, request, asked);
    }

    fn ask(&mut self, connection: ConnectionId, request: Request, asked: Asked) {
        let (id, earliest) = (RequestId { connection, cookie: self.serial() }, self.now + self.dice.millis(0.02, 0.5));
        self.trace(|| format!("{id:?}: {:.60}", format!("{request:?}")));
        let link = self.connections.get_mut(&connection).expect("the connection is open");
        link.open.insert(id.cookie, (self.now, asked));
        link.next_arrival = link.next_arrival.max(earliest);
        let (at, host, hits) = (link.next_arrival, link.host, link.hits.clone());
        self.request_at(at, host, hits, id, request);
    }

    pub fn handle_reply(&mut self, id: RequestId, reply: Reply) -> Checked {
        if let Some(read) = self.image_reads.remove(&id.connection) {
            return self.check_image_reply(id.connection, read, reply);
        }
        let Some(connection) = self.connections.get_mut(&id.connection) else { return Ok(()) };
        let Some((asked_at, asked)) = connection.open.remove(&id.cookie) else {
            return Verdict::FalseReport.because(format!("{id:?} is answered twice"));
        };
        if let (Asked::Write { .. }, Reply::Written) = (&asked, &reply) {
            connection.last_write_asked_at = connection.last_write_asked_at.max(asked_at);
        }
        let Connection { guest, last_write_asked_at, .. } = *connection;
        self.trace(|| format!("{id:?} gets {:.200}", format!("{reply:?}")));
        let (subject, role) = (self.guests[guest].subject, self.guests[guest].role);
        match reply {
            Reply::Revoked if !matches!(asked, Asked::Forbidden) => self.check_revoked(guest)?,
            Reply::Failed if self.is_content_replaced(guest) => self.count("request for replaced content"),
            Reply::Failed => self.check_failed(subject, asked_at)?,
            _ => {}
        }
        let Subject { durable_flush, write_through, ref mut history, .. } = self.subjects[subject];
        let binds_flush =
            |switch: Switch| switch.binds_flush(self.guests[guest].head.epoch.number, last_write_asked_at);
        match (asked, reply) {
            (Asked::Read { floor, cells }, Reply::Blocks(blocks)) => {
                let values = values_of(&blocks);
                let is_whole = values.len() == cells.end.next_multiple_of(2) - (cells.start & !1);
                Verdict::NeverHad.unless(is_whole, || format!("a read of {cells:?} gives {} blocks", blocks.len()))?;
                history.observe(&floor, cells.start & !1, &values)?;
                self.guests[guest].remembered = Some((cells.start & !1, values[0]));
                self.count("read");
            }
            (Asked::Write { source, cells }, Reply::Written) => {
                match write_through.binds_write(asked_at) {
                    true => history.acknowledge_durably(source, cells)?,
                    false => history.acknowledge(source, cells)?,
                }
                self.count("write");
            }
            (Asked::Write { source, cells }, Reply::Revoked) => {
                history.refuse(source, cells)?;
                self.count("write refused");
            }
            (Asked::Rewrite { floor, start, values }, Reply::Written) => {
                history.observe(&floor, start, &values)?;
                self.count("rewrite under an incoming token");
            }
            (Asked::Flush(floor), Reply::Written) if binds_flush(durable_flush) || binds_flush(write_through) => {
                history.report_durable(&floor, 0..CELLS);
                self.count("durable flush");
                if self.dice.percent(10) {
                    self.check_folder(subject)?;
                }
            }
            (Asked::Forbidden, Reply::Written) => {
                return Verdict::RevokedWrites.because(format!("{role:?} has written"));
            }
            (Asked::Flush(_), Reply::Revoked)
            | (Asked::Read { .. }, Reply::Written)
            | (_, Reply::Survey(_) | Reply::Surveys(_)) => {
                return Verdict::FalseReport.because(format!("{id:?} has the wrong kind of answer"));
            }
            _ => {}
        }
        Ok(())
    }

    /// Such a guest lingers for a while, and goes on trying.
    fn check_revoked(&mut self, guest: usize) -> Checked {
        let Guest { subject, role, stops_at, .. } = self.guests[guest];
        self.guests[guest].stops_at = stops_at.min(self.now + Duration::from_secs(1));
        let is_rightful = match role {
            Role::Reader => true,
            Role::Intruder(_) => false,
            Role::Vm { .. } if self.array.has_gone_back() => false,
            Role::Vm { attachment, .. } => {
                self.head(subject).is_some_and(|head| head.attachments.standing(attachment.token) != Standing::Revoked)
            }
        };
        Verdict::VmDetached.unless(!is_rightful, || format!("{role:?} is refused"))
    }

    /// D16.
    fn is_content_replaced(&self, guest: usize) -> bool {
        let Guest { subject, ref head, .. } = self.guests[guest];
        self.head(subject).is_some_and(|now| now.content_since > head.content_since)
    }

    fn check_failed(&mut self, subject: usize, asked_at: Time) -> Checked {
        self.count("request failed");
        let has_cause = self.has_array_failed_around(asked_at);
        let is_excused = has_cause || self.array.has_gone_back() || self.subjects[subject].is_deleted;
        Verdict::NeededMissing.unless(is_excused, || format!("a request to subject {subject} fails on a sound array"))
    }

    /// No request has waited for longer than this, unless it waits for a handover.
    pub fn check_answered_within(&self, patience: Duration) -> Checked {
        for (id, connection) in &self.connections {
            let Guest { subject, role, .. } = self.guests[connection.guest];
            let standing = role.token().zip(self.head(subject)).map(|(token, head)| head.attachments.standing(token));
            for (cookie, (asked_at, asked)) in &connection.open {
                let may_wait = standing == Some(Standing::Incoming)
                    && matches!(asked, Asked::Write { .. } | Asked::Rewrite { .. });
                let is_fine = may_wait || self.now.since(*asked_at) <= patience;
                Verdict::Stuck
                    .unless(is_fine, || format!("request {cookie} of {id:?}, {role:?}, waits. {}", self.describe()))?;
            }
        }
        Ok(())
    }
}
