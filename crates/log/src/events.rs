//! Hands each event to the part of the log that it is for.

use crate::interface::client::{ConnectionId, Request, RequestId};
use crate::interface::etcd::EtcdReply;
use crate::interface::io::{Caller, DestageOp};
use crate::interface::message::{AppendOutcome, Forwarded, Message};
use crate::log::Log;
use crate::safety::disk::{Disk, Ownership};
use crate::safety::metadata::record::Revised;
use blockpool_block::{ArrayError, ArrayResult, Block, DiskId, Incarnation, Members, SessionId};

impl Log {
    /// `known` is the record as the handshake saw it (R10).
    pub fn handle_connect(&mut self, connection: ConnectionId, known: &Revised) {
        self.connections.insert(connection, known.record.id);
        self.open(known).0.writes.connect(connection, known.record.first_writes.count);
    }

    pub fn handle_disconnect(&mut self, connection: ConnectionId) {
        if let Some((disk, _)) = self.connections.remove(&connection).and_then(|id| self.touch(id)) {
            disk.disconnect(connection);
        }
    }

    pub fn handle_request(&mut self, id: RequestId, request: Request) {
        if let Some((disk, cx)) = self.connections.get(&id.connection).copied().and_then(|disk| self.touch(disk)) {
            disk.handle_request(cx, id, request);
        }
    }

    pub fn handle_drain(&mut self, tag: u64, known: &Revised) {
        self.open(known).0.drain(tag);
    }

    pub fn handle_quiesce(&mut self, tag: u64, known: &Revised) {
        let (disk, cx) = self.open(known);
        disk.quiesce(cx, tag, known.record.epoch);
    }

    pub fn handle_leave(&mut self) {
        self.cx.leaving = true;
        self.cx.destage_wanted = true;
        self.touch_where(|_| true);
    }

    pub fn handle_members(&mut self, members: Members) {
        self.cx.failure_detector.handle_members(&mut self.cx.io, members);
        self.follow_liveness();
    }

    /// Acts on any change in who is alive.
    pub(crate) fn follow_liveness(&mut self) {
        if !std::mem::take(&mut self.cx.failure_detector.has_changed) {
            return;
        }
        self.cx.peers.set_members(self.new_members.insert(self.cx.failure_detector.members()));
        self.replicas.read_silent_records(&mut self.cx, true);
        self.touch_where(|_| true);
    }

    pub fn handle_link_down(&mut self, host: Incarnation) {
        self.cx.peers.link_down(self.cx.now, host);
        self.cx.failure_detector.handle_link_down(host);
        self.follow_liveness();
        self.touch_where(|disk| disk.owner().is_none_or(|owner| owner.heads().any(|(peer, _)| peer == host)));
    }

    pub fn handle_message(&mut self, from: Incarnation, message: Message) {
        self.cx.power_offs.heard_from(from);
        match message {
            // The process is about to end, so it must not be taken for a peer.
            _ if self.has_left => {}
            Message::Append { head, append, spent, entries } => {
                self.replicas.handle_append(&mut self.cx, from, head, append, spent, entries);
            }
            Message::Appended { disk, segment, append, outcome, credit } => {
                self.credit_granted(from, credit);
                let Some((disk, cx)) = self.touch(disk) else { return };
                if outcome == AppendOutcome::Refused {
                    disk.view.read_again();
                } else if let Some(owner) = disk.owner_mut() {
                    owner.handle_appended(cx, from, segment, append, outcome);
                }
            }
            Message::Heartbeat { asked_at, spent, segments, idle } => {
                self.cx.pacer.idle.hear(self.cx.now, idle);
                self.replicas.handle_heartbeat(&mut self.cx, from, asked_at, spent, segments);
            }
            Message::HeartbeatReply { asked_at, credit, room_bytes, leased, refused } => {
                let asked_at = if planted!(LeaseFromAnswer) { self.cx.now } else { asked_at.min(self.cx.now) };
                self.cx.peers.heartbeat_answered(self.cx.now, from, asked_at);
                self.cx.peers.link(from).room_bytes = Some(room_bytes);
                self.credit_granted(from, credit);
                for (disk, segment) in leased {
                    if let Some(owner) = self.touch(disk).and_then(|(disk, _)| disk.owner_mut()) {
                        owner.handle_lease(from, segment, asked_at);
                    }
                }
                for disk in refused {
                    self.touch(disk).map(|(disk, _)| disk.view.read_again());
                }
            }
            Message::Seal { record, source, cursor } => {
                self.observe(&record);
                self.replicas.handle_seal(&mut self.cx, from, &record.record, source, cursor);
            }
            Message::Sealed { disk, epoch, source, cursor, reply } => {
                if let Some((Disk { ownership: Ownership::Recovering(takeover), view, .. }, cx)) = self.touch(disk)
                    && takeover.epoch == epoch
                {
                    takeover.handle_sealed(cx, view, (from, source, cursor), reply);
                }
            }
            Message::Record(known) => self.observe(&known),
            Message::Adopt(_) if self.cx.leaving => {}
            Message::Adopt(known) => self.open(&known).0.invite(known.record.epoch),
            Message::Read { disk: id, tag, range } => {
                let refusal = self.touch(id).map(|(disk, _)| disk.handle_forwarded(from, tag, range));
                if let Some(reply) = refusal.unwrap_or(Some(Forwarded::NotOwner)) {
                    self.cx.io.send(from, Message::ReadReply { disk: id, tag, reply });
                }
            }
            Message::ReadReply { disk, tag, reply } => {
                if let Some((disk, cx)) = self.touch(disk) {
                    disk.handle_read_reply(cx, from, tag, reply);
                }
            }
            // If it is out of etcd it can't say that it is leaving, and must not be kept on as a peer.
            Message::Probe if self.cx.leaving => {}
            Message::Probe => self.cx.io.send(from, Message::ProbeReply),
            Message::RollCall { number } => self.cx.io.send(from, Message::RollCallReply { number }),
            Message::RollCallReply { number } => {
                self.cx.power_offs.handle_roll_call_reply(&mut self.cx.io, self.cx.now, from, number);
            }
            Message::ProbeReply => {
                self.cx.failure_detector.handle_probe_reply(from);
                self.follow_liveness();
            }
        }
    }

    fn credit_granted(&mut self, peer: Incarnation, credit: u64) {
        let link = self.cx.peers.link(peer);
        let was_short = link.spent >= link.credit;
        link.credit = link.credit.max(credit);
        if was_short {
            self.touch_where(|disk| !disk.writes.queue.is_empty());
        }
    }

    /// The pool's answer to `ReadImage` or `Fetch`.
    pub fn handle_found(&mut self, tag: u64, blocks: Vec<Option<Block>>) {
        if let Caller::Read(disk) = self.cx.io.answered(tag)
            && let Some((Disk { ownership: Ownership::Owner(owner), view, .. }, cx)) = self.touch(disk)
        {
            owner.handle_found(cx, view.record(), tag, blocks);
        }
    }

    pub fn handle_array(&mut self, tag: u64, result: ArrayResult) {
        let caller = self.cx.io.answered(tag);
        // What it says of the holder is news even if the takeover has been abandoned.
        if let Caller::Fence { host, .. } = caller {
            self.cx.power_offs.handle_fence_result(&mut self.cx.io, self.cx.now, host, &result);
        }
        match caller {
            Caller::Session => {
                self.cx.session.handle_array(result);
                self.touch_where(|disk| matches!(disk.ownership, Ownership::Recovering(_)));
            }
            Caller::Lingering(session) => self.cx.session.handle_lingering(&mut self.cx.io, session, result),
            Caller::Takeover(disk) | Caller::Fence { disk, .. } => {
                if let Some((Disk { ownership: Ownership::Recovering(takeover), view, .. }, cx)) = self.touch(disk) {
                    takeover.handle_array(cx, view.record(), tag, result);
                }
            }
            Caller::Read(disk) => {
                if let Some((Disk { ownership: Ownership::Owner(owner), view, .. }, cx)) = self.touch(disk) {
                    owner.handle_array_read(cx, view.record(), tag, result);
                }
            }
            Caller::Destage { disk, session, kind } => self.handle_destaged(disk, session, kind, tag, result),
            Caller::Nobody | Caller::FailureDetector(_) | Caller::Replicas(_) | Caller::Record(_) => {}
            Caller::PowerOff(_) | Caller::Orders => {}
        }
    }

    /// The fence agent has ended, and has either said that the host is off or not.
    pub fn handle_agent(&mut self, tag: u64, is_off: bool) {
        if let Caller::PowerOff(host) = self.cx.io.answered(tag) {
            self.cx.power_offs.handle_agent(&mut self.cx.io, self.cx.now, host, is_off);
        }
    }

    /// The session and the pacer must hear of it even if the disk has another owner by now.
    fn handle_destaged(&mut self, disk: DiskId, session: SessionId, kind: DestageOp, tag: u64, result: ArrayResult) {
        let (cx, succeeded) = (&mut self.cx, result.is_ok());
        match &result {
            Ok(_) => {}
            Err(ArrayError::Refused(_)) if !matches!(kind, DestageOp::Flush) => {}
            Err(_) => cx.session.outcome_unknown(disk, session),
        }
        if matches!(result, Err(ArrayError::Fenced)) {
            cx.session.give_up(session);
        }
        if let DestageOp::Extent { sent_at, bytes } = kind {
            cx.pacer.answered(cx.now, sent_at, succeeded);
            cx.throttle.destaged(if succeeded { bytes } else { 0 });
        }
        cx.destage_wanted = true;
        if matches!(kind, DestageOp::Flush) {
            self.touch_where(|disk| !disk.writes.queue.is_empty());
        } else {
            cx.session.write_ended(disk);
        }
        if let Some((Disk { ownership: Ownership::Owner(owner), view, .. }, cx)) = self.touch(disk) {
            owner.handle_destaged(cx, view.record(), tag, result);
        }
    }

    pub fn handle_etcd(&mut self, tag: u64, reply: EtcdReply) {
        let caller = self.cx.io.answered(tag);
        if self.cx.power_offs.observe(&reply) {
            self.cx.peers.set_under_order(self.cx.power_offs.orders());
            self.touch_where(|_| true);
        }
        let found = match (&reply, caller) {
            (EtcdReply::Record(found), Caller::Record(disk) | Caller::Replicas(disk)) if found.record.id == disk => {
                self.observe(found);
                Some(&**found)
            }
            _ => None,
        };
        match caller {
            Caller::Session => {
                if self.cx.session.handle_etcd(&reply) {
                    self.cx.stats.sessions_opened += 1;
                    self.cx.destage_wanted = true;
                    self.touch_where(|disk| matches!(disk.ownership, Ownership::Recovering(_)));
                }
            }
            Caller::Record(disk) => {
                if let Some((disk, cx)) = self.touch(disk) {
                    disk.view.handle_etcd(cx.now, tag, found);
                    cx.destage_wanted = true;
                }
            }
            Caller::FailureDetector(host) => {
                self.cx.failure_detector.handle_etcd(&mut self.cx.io, self.cx.now, host, &reply);
                self.follow_liveness();
            }
            Caller::PowerOff(host) => self.cx.power_offs.handle_etcd(&mut self.cx.io, self.cx.now, host, reply),
            Caller::Orders => self.cx.power_offs.orders_were_read(self.cx.now),
            Caller::Replicas(disk) => {
                let is_silent = self.replicas.record_was_read(self.cx.now, disk);
                if let Some(found) = found.filter(|_| is_silent) {
                    self.adopt_if_orphaned(found);
                }
            }
            Caller::Takeover(disk) => {
                if let Some((Disk { ownership: Ownership::Recovering(takeover), .. }, cx)) = self.touch(disk) {
                    takeover.handle_etcd(cx, tag, reply);
                }
            }
            Caller::Nobody | Caller::Lingering(_) | Caller::Fence { .. } | Caller::Read(_) | Caller::Destage { .. } => {
            }
        }
    }

    /// Dirty data must reach the array even if its desktop never comes back. This is only for a silent log: an owner
    /// that is cut off only from etcd still sends heartbeats, and is left alone.
    fn adopt_if_orphaned(&mut self, known: &Revised) {
        let cx = &mut self.cx;
        if let Some(owner) = known.record.owner {
            cx.failure_detector.look_up(&mut cx.io, cx.now, owner);
            if cx.failure_detector.liveness(owner).seems_alive() {
                return;
            }
        }
        self.open(known).0.invite(known.record.epoch);
    }
}
