//! What the operator is told about powering a host off. That destroys the logs in its memory, as a crash does.

use super::contacts::Survey;
use super::{Operator, some_of};
use anyhow::Result;
use blockpool_block::{HostId, Incarnation};
use blockpool_log::Record;

pub(super) struct PowerOffAdvice<'a> {
    survey: &'a Survey,
    records: Vec<Record>,
}

impl Operator {
    pub(super) async fn power_off_advice<'a>(&self, survey: &'a Survey) -> Result<PowerOffAdvice<'a>> {
        let all_answer = survey.hosts.values().all(|entry| survey.has_answered(entry.id));
        let stored = if all_answer { Vec::new() } else { self.etcd.records().await? };
        let records = stored.into_iter().map(|stored| stored.record).collect();
        Ok(PowerOffAdvice { survey, records })
    }
}

impl PowerOffAdvice<'_> {
    /// The latest incarnation, the only one that anything relies on.
    fn latest(&self, host: HostId) -> Option<Incarnation> {
        self.survey.hosts.get(&host).map(|entry| entry.id)
    }

    /// For a host that doesn't answer: what ending it would lose, if anything. No such host counts as a copy, so all
    /// those with nothing to lose may be powered off together.
    pub fn warning(&self, host: Incarnation) -> Option<String> {
        let is_copy = |other| self.survey.has_answered(other);
        let at_risk = self.records.iter().filter(|record| record.is_lost_without(host, is_copy));
        let mut disks: Vec<&str> = at_risk.map(|record| &*record.volume.name).collect();
        disks.sort_unstable();
        let name = self.survey.name(host);
        (!disks.is_empty()).then(|| {
            format!(
                "don't power off or restart {name} if it may still be running: that could lose the latest writes to {}, \
                 which no host that answers holds. Reconnect or resume it instead",
                some_of(&disks)
            )
        })
    }

    /// The next step for disks that wait until these former owners can't write any more.
    pub fn to_fence(&self, former_owners: &[Incarnation]) -> String {
        let mut steps: Vec<String> = former_owners.iter().map(|former| self.to_fence_one(*former)).collect();
        steps.dedup();
        steps.join(". Also: ")
    }

    fn to_fence_one(&self, former: Incarnation) -> String {
        let (host, name) = (self.latest(former.host).unwrap_or(former), self.survey.name(former));
        let vouch = format!("`blockpool fence {name} --powered-off`");
        if self.survey.is_member(host) && !self.survey.has_answered(host) {
            format!(
                "{name} is still a member, but doesn't answer; look again in a few seconds, and check its daemon's log"
            )
        } else if self.survey.is_member(host) {
            let after_reboot = format!(". If its machine has been rebooted since and this lasts, run {vouch}");
            format!(
                "{name} is alive, but some of its writes may still land: leave it running, and check its path to the \
                 array. If only a reboot can end them, migrate its VMs and run `blockpool evacuate {name}` first{}",
                if host == former { "" } else { &after_reboot }
            )
        } else if let Some(warning) = self.warning(host) {
            format!("{warning}. Only if it has lost its power already, run {vouch}")
        } else {
            format!(
                "hosts that answer hold all the writes that {name} holds; bring it back, or make sure that it is off and \
                 then run {vouch}"
            )
        }
    }
}
