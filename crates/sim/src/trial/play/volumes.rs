//! The way of a request to a volume or about a session, and of its answer.

use super::mount::Request;
use super::services::Fate;
use super::world::World;
use crate::trial::model::content::original;
use crate::trial::model::plan::{Fault, Scene};
use crate::trial::model::verdict::Checked;
use blockpool_block::{ArrayError, ArrayOp, ArrayReply, ArrayResult, Incarnation, planted};
use blockpool_host::Input;
use std::rc::Rc;

impl World {
    pub fn ask_volume(&mut self, host: Incarnation, tag: u64, op: ArrayOp) {
        let request = match self.hand_to_writer(host, tag, &op) {
            Ok(request) => request,
            Err(error) => return self.answer_for_array(host, tag, Err(error)),
        };
        let mut arrival = self.array_arrival(host, if let ArrayOp::Write { .. } = op { 20 } else { 1 });
        if matches!(op, ArrayOp::Read { .. }) && !planted!(BareMountIsArray) {
            arrival = arrival.max(self.nodes[host.host.0 as usize].unmounted_until);
        }
        if let (Some(_), ArrayOp::Write { session, .. }) = (&request, &op) {
            self.ambush_write(host, *session, arrival);
        }
        self.at(arrival, move |world| world.reach_volume(host, tag, op, request));
    }

    pub fn answer_for_array(&mut self, host: Incarnation, tag: u64, result: ArrayResult) {
        let at = self.now + self.array_delay();
        self.give_at(at, host, Input::Array { tag, result });
    }

    fn reach_volume(&mut self, host: Incarnation, tag: u64, op: ArrayOp, request: Option<Rc<Request>>) -> Checked {
        self.trace(|| format!("{} volume: {op:?}", host.host.0));
        let result = if let Some(result) = self.answer_without_volume(host, &op) {
            result
        } else if let Some((result, took)) = self.apply_for_pool(&op) {
            let answer = Input::Array { tag, result };
            return Ok(match took {
                super::images::HANG => self.hung_answers.push((host, answer)),
                _ => self.give_at(self.now + took, host, answer),
            });
        } else if self.plan.scene == Scene::SharedMount && self.handle_on_mount(host, tag, &op) {
            return Ok(());
        } else {
            self.apply_with_fate(host, op)?
        };
        if request.is_none_or(|request| request.reply_to.take().is_some()) {
            self.answer_for_array(host, tag, result);
        }
        Ok(())
    }

    /// What a back end says if its mount is missing, or the volume's name has been given to another (R19).
    ///
    /// The real back ends don't run here, so R19's bugs are planted in this model of them. They show what the hosts would
    /// make of a back end that broke the rule, and that the checks would see it.
    fn answer_without_volume(&mut self, host: Incarnation, op: &ArrayOp) -> Option<ArrayResult> {
        let of_a_stranger = || match op {
            ArrayOp::Read { range, .. } => ArrayReply::Blocks(range.clone().map(|_| original(0)).collect()),
            _ => ArrayReply::Done,
        };
        let (is_unmounted, is_replaced) = (!self.is_mounted(host), self.has(Fault::NamesReused));
        let result = match op {
            ArrayOp::OpenSession | ArrayOp::Fence { .. } | ArrayOp::Close { .. } => return None,
            _ if is_unmounted && planted!(BareMountIsArray) => Ok(of_a_stranger()),
            _ if is_unmounted => Err(ArrayError::Failed("the marker is missing".into())),
            _ if is_replaced && planted!(VolumeKnownByName) => Ok(of_a_stranger()),
            _ if is_replaced => Err(ArrayError::Refused("the volume is gone".into())),
            _ => return None,
        };
        self.count(if is_unmounted { "request without a mount" } else { "request for a reused name" });
        self.array_failed_at = Some(self.now);
        Some(result)
    }

    fn apply_with_fate(&mut self, host: Incarnation, op: ArrayOp) -> Checked<ArrayResult> {
        let error = ArrayError::Failed("injected".into());
        let holder = if let ArrayOp::Fence { session } = op { self.array.holder_of(session) } else { None };
        holder.inspect(|_| self.count("session fenced"));
        Ok(match self.array_fate() {
            _ if holder.is_some_and(|holder| !self.is_running(holder)) && self.dice.percent(50) && !self.is_calm() => {
                Err(ArrayError::Silent)
            }
            Fate::Works => self.apply_to_home(host, op)?,
            Fate::Fails => Err(self.dice.one_of(&[error, ArrayError::Refused("injected".into())])),
            // On a mount, a call that has returned is over.
            Fate::WorksLate if self.plan.scene != Scene::SharedMount => {
                self.soon(1.0, 10000.0, move |world| world.apply_to_home(host, op).map(drop));
                Err(error)
            }
            Fate::WorksUnheard | Fate::WorksLate => self.apply_to_home(host, op)?.and(Err(error)),
        })
    }

    fn apply_to_home(&mut self, host: Incarnation, op: ArrayOp) -> Checked<ArrayResult> {
        if let ArrayOp::Write { session, volume, .. } | ArrayOp::Discard { session, volume, .. } = &op
            && self.array.holder_of(*session).is_some()
        {
            self.mount.check_fence(*session, volume.id)?;
        }
        Ok(self.array.apply_home(host, op))
    }
}
