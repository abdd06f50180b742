//! Plays a trial from its start.

use super::world::World;
use crate::trial::model::image::StoredImage;
use crate::trial::model::plan::{Fault, Scene};
use crate::trial::model::verdict::{Checked, Verdict};
use blockpool_block::{Token, Volume};
use blockpool_disk::Head;
use blockpool_host::Input;
use std::time::Duration;

impl World {
    pub fn play(&mut self) -> Checked {
        self.trace(|| format!("{:?}", self.plan));
        (0..self.nodes.len()).for_each(|host| self.start(host));
        self.keep_membership()?;
        // Enough for some rescues and checkpoints, and not for all.
        self.array.contents.set_reserve(4, 16 << 10);
        self.array.written = (self.plan.scene == Scene::GoingBack).then(Default::default);
        self.run_for(Duration::from_millis(200))?;
        if self.plan.scene != Scene::NoEtcd {
            self.soon(1.0, 4000.0, World::keep_causing_faults);
            self.soon(100.0, 1000.0, World::keep_managing);
        }
        self.plan.disks.clone().into_iter().try_for_each(|(kind, switches)| self.create(kind, switches))?;
        self.keep_checking_folders()?;
        self.import_images();
        self.keep_reading_images()?;
        match self.plan.scene {
            Scene::Chaos | Scene::SharedMount => {}
            Scene::Deposed => self.keep_deposing()?,
            Scene::GoingBack => self.go_back()?,
            Scene::NoEtcd => self.do_without_etcd()?,
            Scene::Shutdown => self.soon(1000.0, 8000.0, World::keep_shutting_down),
        }
        self.run_for(self.calm_from.since(self.now))?;
        self.end_trial()
    }

    fn import_images(&mut self) {
        // The clones' image is the first.
        for number in 2..2 + self.plan.images {
            let repaired_at = (self.now + Duration::from_secs(self.dice.one_of(&[2, 10, 30]))).min(self.calm_from);
            let image = StoredImage::draw(&mut self.dice, number, repaired_at);
            if self.dice.percent(50) {
                self.traces.insert(Volume::boot_trace(image.record.volume.id).id, image.made_up_trace(&mut self.dice));
            }
            self.images.push(image);
        }
    }

    fn keep_deposing(&mut self) -> Checked {
        if self.is_calm() {
            return Ok(());
        }
        self.soon(1500.0, 5000.0, World::keep_deposing);
        let Some(subject) = self.dice.any(self.live_subjects()) else { return Ok(()) };
        let Some(head) = self.head(subject) else { return Ok(()) };
        let Some(owner) = head.owner().map(|owner| owner.host.0 as usize) else {
            let host = self.any_host();
            self.add_reader(subject, host);
            return Ok(());
        };
        let taker = self.dice.any(head.peers()).filter(|_| self.dice.percent(50)).map(|peer| peer.host.0 as usize);
        let taker = taker.unwrap_or_else(|| self.any_host());
        if self.dice.percent(50) {
            self.stop_guests(subject);
        }
        self.add_reader(subject, owner);
        self.soon(200.0, 600.0, move |world| {
            let until = (world.now + world.dice.millis(1000.0, 4000.0)).min(world.calm_from);
            world.trace(|| format!("FAULT host {owner} is deposed by {taker}"));
            if world.dice.percent(50) {
                world.cut_off(owner, until);
            } else {
                let stays = |host: &usize| *host != taker && head.holders().any(|it| it.host.0 as usize == *host);
                let (near, far): (Vec<usize>, Vec<usize>) = (0..world.nodes.len()).partition(stays);
                let links = near.iter().flat_map(|near| far.iter().flat_map(|far| [(*near, *far), (*far, *near)]));
                world.cuts.extend(links.map(|link| (link, until)));
            }
            world.cuts.extend([((owner, taker), until), ((taker, owner), until)]);
            let deposed = world.nodes[owner].id;
            world.give(world.nodes[taker].id, Input::LinkDown { peer: deposed });
            world.start_vm(subject, taker);
            Ok(())
        });
        Ok(())
    }

    fn go_back(&mut self) -> Checked {
        let before = self.dice.millis(3000.0, 6000.0);
        self.run_for(before)?;
        let (earlier, disks) = (self.array.contents.fork(), self.subjects.len());
        let between = self.dice.millis(20.0, 3500.0);
        self.run_for(between)?;
        self.trace(|| "FAULT the array goes back".into());
        self.array.go_back_to(&earlier);
        for (index, subject) in self.subjects.iter_mut().enumerate() {
            subject.history.forget_durable(self.now);
            subject.snapshots.clear();
            // An attach may still be under way if its head is gone, etcd never had that, and no VM was given its token.
            let witnessed = self.etcd.get(&subject.id).map_or(0, |entry| entry.head.epoch.number);
            let restored = earlier.head(subject.id).and_then(|name| Head::try_from(name).ok());
            let known = restored.map_or(0, |head| head.epoch.number).max(witnessed);
            let is_given = |token: Token| self.guests.iter().any(|guest| guest.role.token() == Some(token));
            subject.tokens.retain(|token, since| *since <= known || is_given(*token));
            subject.is_deleted |= index >= disks;
        }
        self.steer_after_going_back();
        Ok(())
    }

    /// Each stage has something to show that needs no etcd (D7, D8).
    fn do_without_etcd(&mut self) -> Checked {
        self.run_for(Duration::from_secs(2))?;
        for (subject, host) in self.live_subjects().into_iter().zip(0..) {
            self.add_reader(subject, host % self.nodes.len());
        }
        self.run_for(Duration::from_secs(1))?;
        let layered = |world: &World| {
            let subjects = world.live_subjects().into_iter();
            let layered = subjects.filter(|it| world.subjects[*it].kind.description(0).home.is_none());
            layered.map(|subject| world.head(subject)).collect::<Vec<_>>()
        };
        let heads = layered(self);
        self.run_for(Duration::from_secs(3))?;
        Verdict::Restless.unless(heads == layered(self), || format!("{heads:?} have changed in a calm"))?;
        self.run_for(Duration::from_secs(4))?;

        self.lasting.insert(Fault::EtcdDown, self.calm_from);
        for host in 0..self.nodes.len() {
            self.nodes[host].paused_until = self.now + Duration::from_millis(1200);
            self.run_for(Duration::from_millis(1500))?;
        }
        self.run_for(Duration::from_secs(3))?;
        // A plain disk may yet have to name its home writer.
        if self.plan.disks.iter().all(|(kind, _)| kind.description(0).home.is_none()) {
            self.check_answered_within(Duration::from_millis(2500))?;
        }

        let Some(owner) = self.head(0).and_then(|head| head.owner()) else { return Ok(()) };
        self.crash(owner.host.0 as usize)?;
        self.run_for(Duration::from_secs(13))?;
        assert!(self.has(Fault::EtcdDown), "the trial is too short for this scene");
        self.check_reopen_would_lose_nothing(0)?;
        (0..self.nodes.len()).try_for_each(|host| self.crash(host))
    }

    fn keep_shutting_down(&mut self) -> Checked {
        if self.is_calm() {
            return Ok(());
        }
        self.soon(5000.0, 15000.0, World::keep_shutting_down);
        if self.dice.percent(50) {
            let fault = self.dice.one_of(&[Fault::EtcdDown, Fault::EtcdDown, Fault::ArraySlow, Fault::ArrayFull]);
            self.cause(fault, 0)?;
        }
        (0..self.nodes.len()).for_each(|host| self.soon(1.0, 1000.0, move |world| Ok(world.stop(host))));
        Ok(())
    }
}
