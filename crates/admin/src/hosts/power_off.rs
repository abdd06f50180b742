//! What the operator is told about powering a host off. That destroys the logs in its memory, as a crash does.

use crate::disks::list::DiskRow;
use crate::hosts::contacts::Survey;
use crate::some_of;
use blockpool_block::{Incarnation, SessionId};

pub(crate) struct PowerOffAdvice<'a> {
    pub survey: &'a Survey,
    pub disks: &'a [DiskRow],
}

impl PowerOffAdvice<'_> {
    /// For a host that doesn't answer: what ending it would lose, if anything. No such host counts as a copy, so all
    /// those with nothing to lose may be powered off together.
    pub fn warning(&self, host: Incarnation) -> Option<String> {
        let at_risk = self.disks.iter().filter(|disk| disk.only_on.contains(&host));
        let disks = Vec::from_iter(at_risk.map(|disk| &disk.name));
        let name = self.survey.name(host);
        (!disks.is_empty()).then(|| {
            format!(
                "don't power off or restart {name} if it may still be running: that could lose the latest writes to {}, \
                 which no host that answers holds. Reconnect or resume it instead",
                some_of(&disks)
            )
        })
    }

    /// The next step for disks whose write-back waits until this host can't write any more. None if it is unknown.
    pub fn to_fence(&self, name: &str, session: SessionId) -> Option<String> {
        self.survey
            .hosts
            .values()
            .find(|entry| entry.name == name)
            .map(|entry| self.to_fence_known(entry.id, name, session))
    }

    fn to_fence_known(&self, host: Incarnation, name: &str, session: SessionId) -> String {
        let vouch = format!("`blockpool fence {name} --powered-off`");
        if self.survey.is_member(host) && !self.survey.has_answered(host) {
            format!(
                "{name} is still a member, but doesn't answer; look again in a few seconds, and check its daemon's log"
            )
        } else if self.survey.has_answered(host) {
            let after_reboot = format!(". If its machine has been rebooted since and this lasts, run {vouch}");
            format!(
                "{name} is alive, but some of its writes may still land: leave it running, and check its path to the \
                 array. If only a reboot can end them, migrate its VMs and run `blockpool evacuate {name}` first{}",
                if self.survey.answers().any(|daemon| daemon.has_opened(session)) { "" } else { &after_reboot }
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
