//! Once the faults have ended, everything must go on, and then come to rest.

use super::goals::Ending;
use super::world::World;
use crate::trial::model::content::{CELLS, Kind};
use crate::trial::model::subject::{Guest, Role};
use crate::trial::model::verdict::{Checked, Verdict};
use blockpool_block::{ArrayError, AttachmentChange};
use blockpool_disk::{Command, CommandError, Switches, Tenure, Trouble};
use std::time::Duration;

const STEP: Duration = Duration::from_millis(500);

impl World {
    pub fn end_trial(&mut self) -> Checked {
        self.trace(|| "CALM".into());
        if self.array.has_gone_back() {
            (0..self.nodes.len()).try_for_each(|host| self.crash(host))?;
            self.check_no_disk_is_ruined()?;
        }
        self.end_hosts_that_cannot_know()?;
        let is_up =
            |world: &World| world.nodes.iter().all(|node| node.process.as_ref().is_some_and(|it| !it.is_leaving));
        self.wait_until(30, "hosts to leave", is_up, |world| {
            (0..world.nodes.len()).for_each(|host| world.start(host))
        })?;
        self.wait_until(30, "reopens", |world| world.awaiting_reopen().is_empty(), World::reopen_all)?;
        let suspended = self.suspend_write_through()?;

        let calm = self.now;
        let is_answered = |world: &World| world.check_answered_within(world.now.since(calm)).is_ok();
        self.wait_until(30, "requests to be answered", is_answered, World::reopen_after_late_renames)
            .or_else(|_| self.check_answered_within(self.now.since(calm)))?;
        self.wait_until(30, "commands", |world| world.commands.is_empty(), |_| {})?;
        // Reads of an index go on failing and hanging.
        self.wait_until(300, "reads of images", |world| world.image_reads.is_empty(), |_| {})?;
        self.wait_until(20, "troubles to end", World::is_untroubled, World::reopen_after_late_renames)?;
        self.restore_write_through(suspended)?;
        self.live_subjects().into_iter().try_for_each(|subject| self.use_once_more(subject))?;
        self.come_to_rest()
    }

    /// An array that has gone back may have left damage for good.
    fn is_untroubled(&self) -> bool {
        let is_live = |id| self.subjects.iter().any(|subject| subject.id == id && !subject.is_deleted);
        let mut disks = self.nodes.iter().flat_map(|node| &node.process).flat_map(|it| it.host.status().disks);
        self.array.has_gone_back() || disks.all(|disk| disk.trouble.is_none() || !is_live(disk.id))
    }

    /// Write-through waits for a write-back, which unreadable blocks stop (D13). So after a rollback the operator
    /// switches it off. Returns those disks.
    fn suspend_write_through(&mut self) -> Checked<Vec<usize>> {
        let mut subjects = self.live_subjects();
        subjects.retain(|subject| self.array.has_gone_back() && self.subjects[*subject].kind == Kind::Plain);
        subjects.retain(|subject| self.head(*subject).is_some_and(|head| head.switches.write_through));
        subjects.iter().try_for_each(|subject| self.set_write_through(*subject, false))?;
        Ok(subjects)
    }

    /// Only a disk that is damaged has an excuse.
    fn restore_write_through(&mut self, suspended: Vec<usize>) -> Checked {
        for subject in suspended {
            if self.is_undamaged(subject) {
                self.set_write_through(subject, true)?;
                self.count("write-through after a rollback");
            }
        }
        Ok(())
    }

    fn set_write_through(&mut self, subject: usize, write_through: bool) -> Checked {
        let is_set =
            |world: &World| world.head(subject).is_some_and(|head| head.switches.write_through == write_through);
        self.wait_until(30, "a switch", is_set, |world| {
            if let Some(head) = world.head(subject) {
                let host = head.owner().map_or_else(|| world.any_host(), |owner| owner.host.0 as usize);
                world.switch(subject, host, Switches { write_through, ..head.switches }, head.epoch.number);
            }
        })
    }

    /// If etcd has lost a deleted disk's last head, a host that missed the delete can't tell that from a folder that is
    /// away. It rightly keeps its log, until the operator ends it.
    fn end_hosts_that_cannot_know(&mut self) -> Checked {
        let is_unknowable = |id| {
            let is_deleted = self.subjects.iter().any(|subject| subject.id == id && subject.is_deleted);
            is_deleted && self.etcd.get(&id).is_none_or(|entry| entry.head.tenure != Tenure::Deleted)
        };
        let cannot_know = |host: &usize| {
            let mut disks = self.nodes[*host].process.iter().flat_map(|process| process.host.status().disks);
            disks.any(|disk| !disk.logs.is_empty() && is_unknowable(disk.id))
        };
        let hosts: Vec<usize> = (0..self.nodes.len()).filter(cannot_know).collect();
        hosts.into_iter().try_for_each(|host| self.crash(host))
    }

    /// `nudge` is repeated meanwhile.
    fn wait_until(
        &mut self,
        seconds: u64,
        what: &str,
        is_done: impl Fn(&World) -> bool,
        mut nudge: impl FnMut(&mut World),
    ) -> Checked {
        let deadline = self.now + Duration::from_secs(seconds);
        while !is_done(self) {
            Verdict::Stuck.unless(self.now < deadline, || format!("waiting for {what}. {}", self.describe()))?;
            nudge(self);
            self.run_for(STEP)?;
        }
        Ok(())
    }

    fn awaiting_reopen(&self) -> Vec<usize> {
        let needs_one = |subject: &usize| match self.array.has_gone_back() {
            true => self.subjects[*subject].reopened_at.is_none_or(|at| at < self.calm_from),
            false => self.head(*subject).is_some_and(|head| self.has_lost_its_holders(*subject, &head)),
        };
        self.live_subjects().into_iter().filter(needs_one).collect()
    }

    fn reopen_all(&mut self) {
        self.reopen_each(self.awaiting_reopen());
    }

    /// A dead host's rename may land after the other reopens, and name holders that have all ended.
    fn reopen_after_late_renames(&mut self) {
        let mut subjects = self.awaiting_reopen();
        subjects.retain(|subject| self.head(*subject).is_some_and(|head| self.late_heads.contains(&head.name())));
        if !subjects.is_empty() {
            self.count(Ending::LateRename.name());
        }
        self.reopen_each(subjects);
    }

    fn reopen_each(&mut self, subjects: Vec<usize>) {
        for subject in subjects.into_iter().filter(|_| self.commands.is_empty()).collect::<Vec<_>>() {
            let host = self.any_host();
            self.reopen(subject, host);
        }
    }

    /// A new VM reads all of it, and writes.
    fn use_once_more(&mut self, subject: usize) -> Checked {
        let first = self.guests.len();
        let is_new = move |(index, guest): &(usize, &Guest)| {
            *index >= first && guest.subject == subject && matches!(guest.role, Role::Vm { was_incoming: false, .. })
        };
        let connection =
            |world: &World| world.guests.iter().enumerate().rfind(is_new).and_then(|(_, guest)| guest.connection);
        let attach = |world: &mut World| {
            world.reopen_after_late_renames();
            let host = world.any_host();
            if world.commands.is_empty() && world.guests.iter().enumerate().rfind(is_new).is_none() {
                world.start_vm(subject, host);
            }
        };
        self.wait_until(
            30,
            "an attach",
            |world| connection(world).is_some() || world.subjects[subject].is_deleted,
            attach,
        )?;
        if let Some(connection) = connection(self).filter(|connection| self.connections.contains_key(connection)) {
            self.read(connection, 0..CELLS);
            self.write(connection);
        }
        let asked = self.now;
        self.wait_until(
            30,
            "the last VM",
            |world| world.now > asked && world.check_answered_within(world.now.since(asked) - STEP / 2).is_ok(),
            |_| {},
        )
    }

    /// Disks are logged, cleaned and closed, and then hosts let go of all that they had.
    fn come_to_rest(&mut self) -> Checked {
        let is_at_rest = |world: &World| {
            let is_closed = |subject| {
                world.head(subject).is_some_and(|it| it.tenure == Tenure::Closed && it.attachments.is_empty())
            };
            world.connections.is_empty()
                && world.commands.is_empty()
                && world.live_subjects().into_iter().all(is_closed)
        };
        let detach_all = |world: &mut World| {
            (0..world.subjects.len()).for_each(|subject| world.stop_guests(subject));
            for subject in world.live_subjects().into_iter().filter(|_| world.commands.is_empty()).collect::<Vec<_>>() {
                if let Some(attachment) = world.head(subject).and_then(|head| head.attachments.iter().next().copied()) {
                    let host = world.any_host();
                    world.change_attachments(subject, host, AttachmentChange::Detach(attachment.token), 0);
                }
            }
        };
        if self.array.has_gone_back() {
            // A plain disk whose volume has gone back can't finish its write-back (D13).
            return Ok(());
        }
        self.steer_before_rest();
        self.wait_until(40, "disks to close", is_at_rest, detach_all)?;
        for subject in self.live_subjects() {
            let id = self.subjects[subject].id;
            self.command(0, id, Command::Tidy, move |world, finished| {
                // Only a write shows a host that its session has been fenced. A daemon's sweeper tries again too.
                if let Some(Err(CommandError::Waits(Trouble::Array(why)))) = finished
                    && why.ends_with(&ArrayError::Fenced.to_string())
                {
                    world.count(Ending::FencedUpkeep.name());
                    world.command(0, id, Command::Tidy, |_, _| Ok(()));
                }
                Ok(())
            });
        }
        self.wait_until(40, "disks to be tidied", is_at_rest, detach_all)?;
        for subject in self.live_subjects() {
            self.check_all_is_logged(subject)?;
            self.check_home(subject, &self.subjects[subject].history.floor(self.now))?;
            self.check_space(subject)?;
        }
        if self.dice.percent(30) {
            self.wait_for_hosts_to_let_go().or_else(|stuck| Verdict::Unbounded.because(stuck.detail))?;
        }
        Ok(())
    }

    /// A read of an index that still hangs may keep its task, and nothing else.
    fn wait_for_hosts_to_let_go(&mut self) -> Checked {
        let is_idle = |world: &World, may_have_tasks: bool| {
            let mut stats = world.nodes.iter().flat_map(|node| &node.process).map(|process| process.host.status().log);
            stats.all(|stats| {
                stats.dirty_bytes + stats.mirrored_bytes + stats.inherited_bytes + stats.pinned_bytes == 0
                    && (may_have_tasks || stats.tasks == 0)
            })
        };
        let (seconds, began) = (90, self.now);
        self.wait_until(seconds, "hosts to let go", |world| is_idle(world, true), |_| {})?;
        self.mend_indexes();
        let left = seconds.saturating_sub(self.now.since(began).as_secs());
        self.wait_until(left, "hosts to end their tasks", |world| is_idle(world, false), |_| {})
    }

    pub fn describe(&self) -> String {
        let heads = self
            .live_subjects()
            .into_iter()
            .map(|subject| format!("\n  {:?} {:?}", self.subjects[subject].id, self.head(subject)));
        let hosts = self.nodes.iter().filter_map(|node| Some((node.id, node.process.as_ref()?)));
        let disks = hosts.flat_map(|(id, process)| process.host.status().disks.into_iter().map(move |disk| (id, disk)));
        let disks = disks.map(|(id, disk)| {
            let (epoch, logs) = (
                disk.head.map(|head| head.epoch.number),
                disk.logs.iter().map(|it| (it.epoch.number, it.role, it.unlogged_bytes)),
            );
            let state = (disk.id, epoch, logs.collect::<Vec<_>>(), disk.connections, disk.throttled, disk.trouble);
            format!("\n  {}.{}: {state:?}", id.host.0, id.run)
        });
        heads.chain(disks).collect()
    }
}
