//! `desktops create`, `resize` and `delete`.
//!
//! The count is raised before a disk is made, and lowered after the disks are gone. So an interrupted command leaves no
//! disk outside its set. etcd checks both in the transactions that claim a name and lower the count, so neither do two
//! commands at once.

use crate::desktops::set::{Catalog, Run, Slot, check_count, check_set_name, image_is_gone, no_such_set};
use crate::disks::discard::Guard;
use crate::names::claims::busy;
use crate::names::places::{disk_name, overtaken};
use crate::{Force, Operator, Selection, first_failure, notice, some_of};
use anyhow::{Context, Result, bail, ensure};
use blockpool_block::{DiskId, Image};
use blockpool_cluster::etcd::{Claim, DesktopSet, Desktops, Named, Stage};
use futures::future::join_all;
use std::collections::BTreeSet;

impl Operator {
    pub async fn create_desktops(
        &self,
        name: &str,
        image: &str,
        count: u32,
        is_persistent: bool,
        run: Run,
    ) -> Result<()> {
        check_set_name(name)?;
        check_count(count)?;
        let ((old, catalog), image) = (self.set_and_catalog(name).await?, self.image_to_clone(image).await?);
        let wanted = Desktops { count, is_persistent, image: image.id, previous: None };
        let before = old.as_ref().and_then(|set| set.desktops);
        ensure!(
            before.is_none_or(|before| before == wanted),
            "there is a set named {name} already, and it is left as it is; choose another name, or change it with \
             `blockpool desktops resize` or `blockpool desktops push`"
        );
        let missing = missing(name, before.map_or(0, |it| it.count), count, &catalog)?;
        let kind = if is_persistent { "keep what they write" } else { "reset at each shutdown" };
        notice(&format!("{name} gets {} on {}, which {kind}", describe(&missing), image.volume));
        self.load_boot(&image, run).await;
        if run == Run::Dry {
            return Ok(());
        }
        self.ensure_enough_hosts().await?;
        let set = self.save_set(name, old.as_ref(), Some(wanted)).await?;
        self.fill(&set, &wanted, &missing, &image, &catalog).await
    }

    /// It also makes those anew that are missing below the count.
    pub async fn resize_desktops(&self, name: &str, count: u32, force: Force, run: Run) -> Result<()> {
        check_count(count)?;
        let (old, before, catalog) = self.existing_set(name).await?;
        let (after, missing) = (Desktops { count, ..before }, missing(name, before.count, count, &catalog)?);
        let surplus = Vec::from_iter(catalog.members(name, before.count).into_iter().filter(|it| it.number > count));
        let gone = || image_is_gone(name);
        let image =
            if missing.is_empty() { None } else { Some(self.image_with_id(before.image).await?.with_context(gone)?) };
        let image = image.as_ref();
        notice(&match image {
            Some(image) if surplus.is_empty() => format!("{name} gets {} on {}", describe(&missing), image.volume),
            Some(image) => {
                format!("{name} gets {} on {}, and loses {}", describe(&missing), image.volume, lost(&surplus))
            }
            None if surplus.is_empty() => format!("{name} has its {count} desktops already"),
            None => format!("{name} loses {}", lost(&surplus)),
        });
        self.ensure_may_go(&surplus, &before, force).await?;
        if run == Run::Dry {
            return Ok(());
        }
        self.delete_slots(&surplus, force).await?;
        let set = self.save_set(name, Some(&old), Some(after)).await?;
        let Some(image) = image else { return Ok(()) };
        self.fill(&set, &after, &missing, image, &catalog).await
    }

    pub async fn delete_desktops(&self, name: &str, force: Force, run: Run) -> Result<()> {
        let (old, catalog) = self.set_and_catalog(name).await?;
        let old = old.with_context(|| no_such_set(name))?;
        let members = catalog.members(name, old.desktops.map_or(0, |it| it.count));
        match &old.desktops {
            Some(before) => {
                notice(&format!("{name} goes, with {}", lost(&members)));
                self.ensure_may_go(&members, before, force).await?;
            }
            None => notice(&format!("{name} has been deleted already")),
        }
        if run == Run::Real {
            self.delete_slots(&members, force).await?;
            self.save_set(name, Some(&old), None).await?;
        }
        Ok(())
    }

    /// Refuses before any disk is deleted, since the set that was named by mistake is one whose desktops are in use.
    async fn ensure_may_go(&self, doomed: &[Slot<'_>], set: &Desktops, force: Force) -> Result<()> {
        ensure_is_meant(doomed, set, force)?;
        if doomed.is_empty() {
            return Ok(());
        }
        let disks = Vec::from_iter(doomed.iter().filter_map(Slot::disk));
        let guard = self.guard_of(doomed, force).await?;
        self.ensure_may_delete(&disks, &guard).await.context("nothing is deleted")
    }

    async fn guard_of(&self, slots: &[Slot<'_>], force: Force) -> Result<Guard<'_>> {
        self.array.probe().await?;
        let ids = slots.iter().map(|slot| DiskId(slot.name.named.identity().0)).collect();
        Ok(Guard::for_deleting(self, force, ids).of_desktops())
    }

    async fn delete_slots(&self, slots: &[Slot<'_>], force: Force) -> Result<()> {
        if slots.is_empty() {
            return Ok(());
        }
        let guard = self.guard_of(slots, force).await?;
        self.delete_found(slots.iter().map(|slot| slot.name.clone()).collect(), &guard).await
    }

    /// A desktop has its auto-reset from its first head on, so no interruption leaves one that keeps its data by mistake.
    async fn fill(
        &self,
        set: &DesktopSet,
        desktops: &Desktops,
        missing: &[String],
        image: &Image,
        catalog: &Catalog,
    ) -> Result<()> {
        self.settle_leftovers(&set.name, desktops, image, catalog).await?;
        let now = self.catalog(&set.name).await?;
        let members = now.members(&set.name, desktops.count);
        let whole = BTreeSet::from_iter(members.iter().filter_map(Slot::disk).map(|disk| &*disk.name));
        let clones = Vec::from_iter(
            missing.iter().filter(|it| !whole.contains(it.as_str())).map(|it| (it, &*image.volume.name)),
        );
        self.ensure_not_overtaken(set).await?;
        let cloned = self.clone_into_set(&clones, &set.name, desktops.is_persistent).await;
        // A push meanwhile has found only the desktops that were whole by then.
        if self.image_of_set(&set.name).await?.is_some_and(|now| now != image.id) {
            let now = self.follow_image(&set.name).await?;
            ensure!(now.count == desktops.count && !now.is_persistent && !desktops.is_persistent, overtaken(&set.name));
            return cloned;
        }
        cloned?;
        self.ensure_not_overtaken(set).await
    }

    /// Ends what interrupted commands on the set have half made or half deleted. Any other command keeps its claim, and
    /// the clone of that name is then refused.
    async fn settle_leftovers(&self, set: &str, desktops: &Desktops, image: &Image, catalog: &Catalog) -> Result<()> {
        let (mut half_made, mut half_deleted) = (Vec::new(), Vec::new());
        for slot in catalog.members(set, desktops.count) {
            match &slot.name.named {
                _ if slot.disk().is_some() || slot.foreign_claim(desktops).is_some() => {}
                Named::Claimed(claim @ Claim { stage: Stage::Making | Stage::Undoing, .. }) => {
                    half_made.push((slot.name, claim));
                }
                Named::Disk(_) | Named::Claimed(Claim { stage: Stage::RemovingDisk, .. }) => half_deleted.push(slot),
                _ => {}
            }
        }
        let claims = self.claims();
        let settled = join_all(Vec::from_iter(half_made.iter().map(|(name, claim)| claims.settle(name, claim)))).await;
        // A push since has passed over them, so those that were whole may be of an earlier image.
        let old = half_made.iter().map(|(_, claim)| claim).filter(|claim| claim.image != Some(image.id));
        let old = BTreeSet::from_iter(old.map(|claim| claim.volume));
        if !old.is_empty() {
            let now = self.catalog(set).await?;
            let members = now.members(set, desktops.count);
            let disks = members.iter().filter_map(Slot::disk).filter(|disk| old.contains(&disk.identity()));
            let selection = Selection::Desktops { set: set.into(), disks: disks.cloned().collect(), are_new: true };
            Box::pin(self.reset_disks(&selection, Some(&image.volume.name), Force::No)).await?;
        }
        first_failure(settled.into_iter().map(|it| it.map(drop)).collect())?;
        self.delete_slots(&half_deleted, Force::No).await
    }
}

/// The desktops that a set lacks, if it goes from one count to another. It never takes a disk in that it has not made.
fn missing(set: &str, before: u32, after: u32, catalog: &Catalog) -> Result<Vec<String>> {
    let slots = Vec::from_iter(catalog.slots(set).into_iter().filter(|slot| slot.number <= after));
    let is_other = |slot: &&Slot| slot.number > before || matches!(slot.name.named, Named::Image(_));
    let taken = Vec::from_iter(slots.iter().filter(is_other).map(|slot| &slot.name.name));
    ensure!(
        taken.is_empty(),
        "the set {set} would need names that other disks or images have ({}); delete those, or use a set of another name",
        some_of(&taken)
    );
    let whole = BTreeSet::from_iter(slots.iter().filter(|slot| slot.disk().is_some()).map(|slot| slot.number));
    Ok((1..=after).filter(|number| !whole.contains(number)).map(|number| disk_name(set, number)).collect())
}

fn ensure_is_meant(doomed: &[Slot], set: &Desktops, force: Force) -> Result<()> {
    let names = |is_meant: &dyn Fn(&Slot) -> bool| {
        Vec::from_iter(doomed.iter().filter(|it| is_meant(it)).map(|it| &it.name.name))
    };
    let (persistent, in_use) = (names(&|slot| slot.is_persistent(set)), names(&|slot| slot.awaits_shutdown()));
    let claimed = doomed.iter().find_map(|slot| Some((&slot.name.name, slot.foreign_claim(set)?)));
    if let Some((name, claim)) = claimed.filter(|_| force == Force::No) {
        bail!("nothing is deleted, since {}; to give that command's work up, add --force", busy(name, claim));
    }
    if force == Force::No && !persistent.is_empty() {
        bail!(
            "nothing is deleted, since persistent desktops would lose all their data ({}); if that is meant, add --force",
            some_of(&persistent)
        );
    }
    ensure!(
        force == Force::Yes || in_use.is_empty(),
        "nothing is deleted, since some desktops are running or saved ({}); shut their VMs down, or if those have \
         ended, add --force",
        some_of(&in_use)
    );
    Ok(())
}

fn lost(slots: &[Slot]) -> String {
    describe(&Vec::from_iter(slots.iter().map(|slot| slot.name.name.clone())))
}

/// As in "200 desktops (sales-0001 to sales-0200)".
fn describe(names: &[String]) -> String {
    match names {
        [] => "no desktops".into(),
        [only] => format!("1 desktop ({only})"),
        [first, .., last] => format!("{} desktops ({first} to {last})", names.len()),
    }
}
