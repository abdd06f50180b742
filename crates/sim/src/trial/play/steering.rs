//! Steers a trial towards an ending that chance reaches too rarely for a test, and that the checks once misjudged.

use super::goals::Ending;
use super::world::World;
use crate::trial::model::plan::Fault;
use crate::trial::model::verdict::Checked;
use blockpool_block::{ArrayOp, FolderOp, Incarnation};
use blockpool_disk::{Head, Tenure};
use std::time::Duration;

/// A rename is held up only this late in the faults, so that no other is likely to overtake it.
const HOLD_RENAMES_FOR: Duration = Duration::from_secs(3);

impl World {
    /// The operator doesn't wait for the holders to die.
    pub fn steer_after_going_back(&mut self) {
        for subject in
            self.live_subjects().into_iter().filter(|_| self.goal == Some(Ending::KeptLog)).collect::<Vec<_>>()
        {
            self.soon(100.0, 5000.0, move |world| {
                if !world.has(Fault::ArrayFlaky) && !world.is_calm() {
                    let host = world.any_host();
                    world.reopen(subject, host);
                }
                Ok(())
            });
        }
    }

    /// Whether it has kept this op, to land after the faults. The holders that the new head names die meanwhile.
    pub fn steer_rename(&mut self, host: Incarnation, op: &FolderOp) -> Checked<bool> {
        let is_time = !self.is_calm() && self.now + HOLD_RENAMES_FOR > self.calm_from;
        let (FolderOp::SwapHead { from, to, .. }, Some(Ending::LateRename), true) = (op, self.goal, is_time) else {
            return Ok(false);
        };
        let [from, to] = [from, to].map(|name| Head::try_from(name.clone()).expect("hosts write only valid heads"));
        // The op gets no answer, so its sender must be among those that die. A helper is not.
        if from.tenure != Tenure::Closed || to.owner() != Some(host) {
            return Ok(false);
        }
        let (op, at) = (op.clone(), self.calm_from + self.dice.millis(10.0, 1500.0));
        self.at(at, move |world| world.apply_to_folder(host, op, false).map(drop));
        to.holders().try_for_each(|holder| self.crash(holder.host.0 as usize))?;
        Ok(true)
    }

    /// The other hosts close their disks with upkeep left to do, and the sessions of the one that will do it are fenced.
    pub fn steer_before_rest(&mut self) {
        if self.goal == Some(Ending::FencedUpkeep) {
            (1..self.nodes.len()).for_each(|host| self.stop(host));
            let id = self.nodes[0].id;
            // No request of the host's own has the tag 0.
            self.array
                .sessions_of(id)
                .into_iter()
                .for_each(|session| self.ask_volume(id, 0, ArrayOp::Fence { session }));
        }
    }
}
