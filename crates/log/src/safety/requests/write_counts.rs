//! Lets a host find out whether another host's clients have written to a disk between two times (R10).
//!
//! The record counts only first writes, so it doesn't show that a migration's source has been resumed.

use crate::interface::io::Io;
use crate::interface::message::Message;
use crate::interface::output::Output;
use crate::policy::members::hosts::Hosts;
use blockpool_block::{DiskId, Incarnation, Map};
use std::collections::BTreeMap;

/// How many ticks a host has to answer, and how many if it seems to be dead. Ticks stand still while this host is paused.
const PATIENCE: u8 = 100;
const PATIENCE_WITH_DEAD: u8 = 5;

#[derive(Default)]
pub(crate) struct WriteCounts {
    /// The writes that this host's clients have sent. A count outlasts its `Disk`, which is forgotten after a takeover.
    own: Map<DiskId, u64>,
    questions: BTreeMap<u64, Question>,
}

struct Question {
    host: Incarnation,
    disk: DiskId,
    ticks: u8,
}

impl WriteCounts {
    pub fn note_write(&mut self, disk: DiskId) {
        *self.own.entry(disk).or_default() += 1;
    }

    pub fn answer(&self, io: &mut Io, asker: Incarnation, tag: u64, disk: DiskId) {
        io.send(asker, Message::WriteCount { tag, count: self.own.get(&disk).copied().unwrap_or(0) });
    }

    /// This host's earlier runs have ended, and the driver sees its present clients' writes for itself.
    pub fn ask(&mut self, io: &mut Io, tag: u64, host: Incarnation, disk: DiskId) {
        if host.host == io.me().host {
            return io.output(Output::WriteCount { tag, count: None });
        }
        io.send(host, Message::AskWriteCount { tag, disk });
        self.questions.insert(tag, Question { host, disk, ticks: 0 });
    }

    pub fn handle_answer(&mut self, io: &mut Io, from: Incarnation, tag: u64, count: u64) {
        if self.questions.get(&tag).is_some_and(|question| question.host == from) {
            self.questions.remove(&tag);
            io.output(Output::WriteCount { tag, count: Some(count) });
        }
    }

    /// Repeats each question, or gives it up.
    pub fn tick(&mut self, io: &mut Io, hosts: &Hosts) {
        self.questions.retain(|&tag, Question { host, disk, ticks }| {
            let seems_alive = hosts.liveness(*host).seems_alive() && !hosts.is_link_down(io.now(), *host);
            *ticks += 1;
            let goes_on = *ticks <= if seems_alive { PATIENCE } else { PATIENCE_WITH_DEAD };
            match goes_on {
                true => io.send(*host, Message::AskWriteCount { tag, disk: *disk }),
                false => io.output(Output::WriteCount { tag, count: None }),
            }
            goes_on
        });
    }
}
