//! An owner's side of heartbeats. They carry the watermarks to the peers (R2), and bring back read leases (R9) and credit.

use super::disks::Disks;
use crate::interface::ids::SegmentId;
use crate::interface::message::{Message, SegmentHead};
use crate::policy::members::peers::PeerSet;
use crate::safety::disk::Disk;
use crate::shared::Shared;
use blockpool_block::{DiskId, IDLE_TICKS, Incarnation, Time};
use std::collections::BTreeMap;

/// Sends the regular heartbeats, if they are due at this tick. A host with no segments sends them less often, to keep
/// links and credit ready. It takes 15 late ones to tell a slow peer, and the operator is to hear of that within 15 s.
pub(crate) fn tick(shared: &mut Shared, disks: &Disks, ticks: u64) {
    let is_in_use = disks.iter().any(|disk| !disk.is_dispensable() || disk.connections().clients() > 0);
    if is_in_use || ticks.is_multiple_of(IDLE_TICKS) {
        let sent_to = send(shared, disks);
        shared.hosts.heartbeats_sent(shared.io.now(), &sent_to);
    }
}

/// Sends one to every peer and spare, and returns those hosts.
pub(crate) fn send(shared: &mut Shared, disks: &Disks) -> Vec<Incarnation> {
    let (io, peers) = (&mut shared.io, &mut shared.hosts.peers);
    peers.beat_wanted = false;
    let mut heads: BTreeMap<Incarnation, Vec<SegmentHead>> = peers.watched().map(|peer| (peer, vec![])).collect();
    for (peer, head) in disks.owners().flat_map(|owner| owner.heads(io.now())) {
        heads.entry(peer).or_default().push(head);
    }
    let sent_to = heads.keys().copied().collect();
    let pacer = &shared.array.pacer;
    let (idle, since_contention) = (pacer.idle.to_tell(), pacer.contention.age(io.now()));
    for (peer, segments) in heads {
        let spent = peers.link(peer).spent();
        io.send(peer, Message::Heartbeat { asked_at: io.now(), spent, segments, idle, since_contention });
    }
    sent_to
}

/// The fields of [`Message::HeartbeatReply`].
pub(crate) struct HeartbeatReply {
    pub asked_at: Time,
    pub credit: u64,
    pub room_bytes: u64,
    pub leased: Vec<(DiskId, SegmentId)>,
    pub refused: Vec<DiskId>,
}

pub(crate) fn handle_reply(
    now: Time,
    peers: &mut PeerSet,
    disks: &mut Disks,
    peer: Incarnation,
    reply: HeartbeatReply,
) {
    let mut asked_at = reply.asked_at.min(now);
    if planted!(LeaseFromAnswer) {
        asked_at = now;
    }
    peers.heartbeat_answered(now, peer, asked_at, reply.room_bytes);
    handle_credit(peers, disks, peer, reply.credit);
    for (disk, segment) in reply.leased {
        if let Some((owner, _)) = disks.touch(disk).and_then(Disk::as_owner) {
            owner.handle_lease(peer, segment, asked_at);
        }
    }
    for disk in reply.refused {
        disks.touch(disk).map(|disk| disk.view_mut().read_again());
    }
}

/// Wakes the writers that may have been waiting for it.
pub(crate) fn handle_credit(peers: &mut PeerSet, disks: &mut Disks, peer: Incarnation, credit: u64) {
    let link = peers.link(peer);
    let was_short = !link.has_credit();
    link.handle_credit(credit);
    if was_short {
        disks.touch_where(|disk| disk.writes().has_queued());
    }
}
