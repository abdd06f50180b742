//! What holds of a disk's state between any two events. Tests and the simulator check it after each one.
//!
//! A broken rule mostly does harm only if a fault comes at the right moment. These checks need no such luck.

use super::connection::Access;
use super::disk::State;
use super::mirror::Rescue;
use super::owner::Owner;
use crate::interface::message::Holding;
use blockpool_block::{Incarnation, Invariant, Standing, require};

impl State {
    pub fn check_invariants(&self, me: Incarnation) -> Invariant {
        for epoch in self.epochs() {
            require(self.epochs().filter(|other| *other == epoch).count() == 1, "a host has one role in an epoch")?;
            require(self.head().is_none_or(|head| !head.supersedes(epoch)), "S8: a later head drops a log")?;
        }
        if let Some(owner) = &self.owner {
            require(owner.head.owner() == Some(me), "only the host that a head names is its owner")?;
            owner.check_invariants()?;
        }
        if let Some(owner) = self.serving() {
            require(self.head() == Some(&owner.head), "S6: an owner serves only the witnessed head")?;
            require(owner.stream.committed() >= owner.stream.inherited(), "S6: the log is copied before the rename")?;
        }
        for mirror in self.mirrors.values() {
            if let Holding::Through { sequence, .. } = mirror.holding() {
                mirror.log.check_invariants(0, sequence)?;
            }
        }
        for sealed in self.sealed.values().filter(|it| matches!(it.rescue, Rescue::Done | Rescue::Interim { .. })) {
            require(sealed.pieces.is_empty(), "S9: a rescue takes the place of the whole log")?;
        }
        for connection in self.connections.values() {
            if let Access::Token(token, standing @ (Standing::Current | Standing::Incoming)) = connection.access {
                let is_right = self.head().is_some_and(|head| head.attachments.standing(token) == standing);
                require(is_right, "A4: a connection's right to write follows the head")?;
            }
        }
        if let Some(publication) = self.owner.as_ref().and_then(|owner| owner.publication.as_ref()) {
            let is_readable = self.serving().and_then(Owner::view).is_some() && !self.awaits_replacement();
            require(is_readable, "S17: only a disk that may be read is published")?;
            for connection in self.connections.values() {
                let is_subscribed = connection.subscription.as_ref().is_some_and(|it| publication.is_read_by(it));
                let may_read = connection.may_be_served() && !connection.is(Standing::Revoked);
                require(may_read || !is_subscribed, "S17: only a connection that may read has hits")?;
            }
        }
        require(self.home_waiters <= self.waiters, "whoever waits for a write-back waits for the array")
    }
}

impl Owner {
    fn check_invariants(&self) -> Invariant {
        self.stream.check_invariants()?;
        let Some(marks) = &self.marks else { return self.log.check_invariants(0, self.stream.committed()) };
        marks.check_invariants()?;
        let (logged, counted) = (marks.newest().through, marks.counted().position());
        require(logged <= self.stream.committed(), "S3: only committed writes are logged")?;
        require(
            counted == self.head.base || self.stream.all_have_mark(counted),
            "S4: what counts is every peer's mark",
        )?;
        require(marks.recorded() >= self.head.base, "no mark is before the base")?;
        self.log.check_invariants(logged, self.stream.committed())
    }
}
