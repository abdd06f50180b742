//! Has a second host read a folder before a reopen goes on from it (R28).
//!
//! A path that garbles reads makes sound blocks look damaged. It also makes the last batches look torn, which shows as no
//! damage at all.

use crate::Operator;
use crate::disks::asking::LOOK_EVERY;
use crate::hosts::roll_call::{RollCall, SILENT_AFTER};
use anyhow::{Context, Result, bail};
use blockpool_block::{DiskRecord, Incarnation};
use blockpool_cluster::etcd::LiveHost;
use blockpool_disk::{Command, Outcome, Prospect};
use std::time::Instant;
use tokio::time::sleep;

/// A look may go through the first host, or meet trouble of its own. Each may read the whole disk.
const MOST_LOOKS: usize = 3;

pub(super) enum SecondLook {
    /// By paths that the first has not used.
    Agrees,
    /// With that host's name.
    Differs(String),
    /// As on a site of one host.
    NoOtherPath,
}

impl Operator {
    pub(super) async fn survey(&self, disk: &DiskRecord, host: &LiveHost) -> Result<Prospect> {
        let verdict = self.command_at(Some(host), disk, Command::Survey).await?;
        match verdict.with_context(|| format!("can't reopen disk {}", disk.name))? {
            Outcome::Prospect(prospect) => Ok(*prospect),
            _ => bail!("can't reopen disk {}: {} has answered another question", disk.name, host.name),
        }
    }

    /// Fails if there are other hosts, and none gives an answer.
    pub(super) async fn second_look(
        &self,
        disk: &DiskRecord,
        first: &LiveHost,
        prospect: &Prospect,
        roll_call: &RollCall,
    ) -> Result<SecondLook> {
        let first_paths = paths_of(first, prospect);
        let mut others = self.other_hosts(first, roll_call).await?;
        let spread = disk.id.0 as usize % others.len().max(1);
        others.rotate_left(spread);
        others.sort_by_key(|host| (first_paths.contains(&host.member.id), host.member.leaving));
        let (mut outcome, mut failure) = (None, None);
        for (turn, host) in others.iter().cycle().take(MOST_LOOKS).enumerate() {
            if turn >= others.len() && failure.is_some() {
                break;
            }
            match self.survey(disk, host).await {
                Ok(found) if !found.agrees_with(prospect) => {
                    outcome = Some(SecondLook::Differs(host.name.clone()));
                    // What the first has found sound has matched its checksums, so this host may be the one at fault.
                    if is_damaged(prospect) || found.position > prospect.position {
                        break;
                    }
                }
                Ok(found) if paths_of(host, &found).iter().any(|path| first_paths.contains(path)) => {
                    outcome.get_or_insert(SecondLook::NoOtherPath);
                }
                Ok(_) => return Ok(SecondLook::Agrees),
                Err(error) => failure = Some(error),
            }
        }
        outcome.map(Ok).or(failure.map(Err)).unwrap_or(Ok(SecondLook::NoOtherPath))
    }

    /// One stall of etcd ends all memberships, so hosts that have answered the roll call get time to join again.
    async fn other_hosts(&self, first: &LiveHost, roll_call: &RollCall) -> Result<Vec<LiveHost>> {
        let (began, is_other) = (Instant::now(), |host: Incarnation| host.host != first.member.id.host);
        loop {
            let members = self.contacts.members().await?;
            let others = Vec::from_iter(members.values().filter(|live| is_other(live.member.id)).cloned());
            if !others.is_empty() || !roll_call.answered().any(is_other) || began.elapsed() >= SILENT_AFTER {
                let (answered, silent): (Vec<_>, _) =
                    others.into_iter().partition(|live| roll_call.has_answered(live.member.id));
                return Ok(if answered.is_empty() { silent } else { answered });
            }
            sleep(LOOK_EVERY).await;
        }
    }
}

fn paths_of(host: &LiveHost, prospect: &Prospect) -> Vec<Incarnation> {
    [&[host.member.id][..], &prospect.helpers].concat()
}

pub(super) fn is_damaged(prospect: &Prospect) -> bool {
    let is_unreadable = prospect.unreadable_blocks > 0 || !prospect.damaged_snapshots.is_empty();
    prospect.lost.is_some() || prospect.witnessed.is_some() || is_unreadable || prospect.is_salvaged
}
