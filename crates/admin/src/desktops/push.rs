//! `desktops push` and `rollback`: the set gets the image, and then each desktop that resets does.

use crate::desktops::list::{SetRow, row};
use crate::desktops::set::{Catalog, Run, Slot, image_is_gone};
use crate::names::places::overtaken;
use crate::{Force, Operator, Selection, notice};
use anyhow::{Context, Result, ensure};
use blockpool_block::Image;
use blockpool_cluster::etcd::{DesktopSet, Desktops};

impl Operator {
    pub async fn push_desktops(&self, name: &str, image: &str, run: Run) -> Result<()> {
        let (set, before, catalog) = self.existing_set(name).await?;
        let image = self.image_to_clone(image).await?;
        let previous = if image.id == before.image { before.previous } else { Some(before.image) };
        self.take_to(&set, Desktops { image: image.id, previous, ..before }, &image, &catalog, run).await
    }

    pub async fn roll_back_desktops(&self, name: &str, run: Run) -> Result<()> {
        let (set, before, catalog) = self.existing_set(name).await?;
        let instead = format!("choose one with `blockpool desktops push {name} --image IMAGE`");
        let previous = before.previous.with_context(|| format!("the set {name} has had no other image; {instead}"))?;
        let gone = || format!("the image that the set {name} had before its last push has been deleted; {instead}");
        let image = self.image_to_clone(&self.image_with_id(previous).await?.with_context(gone)?.volume.name).await?;
        self.take_to(&set, Desktops { image: previous, ..before }, &image, &catalog, run).await
    }

    async fn take_to(
        &self,
        set: &DesktopSet,
        after: Desktops,
        image: &Image,
        catalog: &Catalog,
        run: Run,
    ) -> Result<()> {
        let (name, members) = (&set.name, catalog.members(&set.name, after.count));
        // The set changes before anything is announced or slow, so a rollback from then on undoes this very push.
        if run == Run::Real {
            self.save_set(name, Some(set), Some(after)).await?;
        }
        notice(&format!("{name} goes to {}: {}", image.volume, forecast(&members, &after)));
        self.load_boot(image, run).await;
        if run == Run::Dry {
            return Ok(());
        }
        let now = self.follow_image(name).await?;
        ensure!(now.image == after.image, overtaken(name));
        let SetRow { disks, at_shutdown, kept, behind, .. } = row(name, &now, &self.catalog(name).await?);
        let (done, all) = (disks.len() - at_shutdown - kept - behind, disks.len());
        let rest =
            if behind > 0 { format!("; {behind} are behind, so see `blockpool desktops list`") } else { "".into() };
        notice(&format!("{name}: {done} of {all} are on {}, and {at_shutdown} follow at shutdown{rest}", image.volume));
        Ok(())
    }

    /// Takes the desktops that reset to the image that their set has, and gives the set as it is then.
    ///
    /// A later command may have passed a desktop that this one had yet to change. So it goes on until the set is at rest.
    pub(super) async fn follow_image(&self, name: &str) -> Result<Desktops> {
        loop {
            let (set, desktops, catalog) = self.existing_set(name).await?;
            let image = self.image_with_id(desktops.image).await?.with_context(|| image_is_gone(name))?;
            let members = catalog.members(name, desktops.count);
            let resetting = members.iter().filter(|slot| !slot.is_persistent(&desktops)).filter_map(Slot::disk);
            let selection =
                Selection::Desktops { set: name.into(), disks: resetting.cloned().collect(), are_new: false };
            let outcome = self.reset_disks(&selection, Some(&image.volume.name), Force::No).await;
            if self.etcd.desktop_set(name).await? == Some(set) {
                return outcome.map(|()| desktops);
            }
        }
    }

    /// Desktops work without it, so whatever fails here is only a warning.
    pub(super) async fn load_boot(&self, image: &Image, run: Run) {
        let name = &image.volume;
        let load = async {
            if run == Run::Real {
                self.prepare_for_clones(image).await;
            }
            ensure!(
                self.has_boot(image).await?,
                "it has no boot trace; run `blockpool image rehearse {name}` on a host before they start"
            );
            if run == Run::Real {
                notice(&self.warm_image(&name.name).await?.describe(&name.name));
            }
            Ok(())
        };
        if let Err(why) = load.await {
            notice(&format!("Warning: the first desktops of {name} will boot slowly: {why:#}"));
        }
    }
}

/// As in "5 now, 150 at shutdown".
fn forecast(members: &[Slot], set: &Desktops) -> String {
    let [mut now, mut later, mut already, mut persistent] = [0; 4];
    for (slot, disk) in members.iter().filter_map(|slot| Some((slot, slot.disk()?))) {
        *match disk.origin.as_ref().is_some_and(|origin| origin.id == set.image) {
            _ if slot.is_persistent(set) => &mut persistent,
            true if disk.next_origin.is_none() || slot.awaits_shutdown() => &mut already,
            _ if slot.awaits_shutdown() => &mut later,
            _ => &mut now,
        } += 1;
    }
    let others = [(already, "on it already"), (persistent, "persistent and left alone")];
    let others =
        String::from_iter(others.iter().filter(|it| it.0 > 0).map(|(count, what)| format!(", {count} {what}")));
    let note = if set.is_persistent { ", so only new desktops get it" } else { "" };
    format!("{now} now, {later} at shutdown{others}{note}")
}
