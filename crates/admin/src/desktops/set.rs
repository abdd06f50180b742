//! A set with its desktops as etcd has them, and how a command changes it.

use crate::Operator;
use crate::desktops::copies;
use crate::names::claims::is_layered_clone;
use crate::names::limits::check_name;
use crate::names::places::{number_of, overtaken};
use anyhow::{Context, Result, ensure};
use blockpool_block::{DiskId, DiskRecord, Image, ImageId};
use blockpool_cluster::etcd::{Claim, DesktopSet, Desktops, Name, Named, NamesThen, Stage};
use blockpool_disk::{Head, Tenure, Witness};
use std::collections::{BTreeMap, HashMap};
use std::ops::RangeInclusive;

/// Leaves room for the rest in the name of a notice on the array.
const LONGEST_NAME: usize = 100;
/// More than any site has, so that a slip of the finger doesn't fill etcd and the array.
const MOST_DESKTOPS: u32 = 20_000;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Run {
    /// Says what the command would do, and changes nothing.
    Dry,
    Real,
}

/// The names and heads that a set may have, as of one version of it. The heads may be behind the array's, so they serve only for telling.
pub(super) struct Catalog {
    names: BTreeMap<String, Name>,
    witnesses: HashMap<DiskId, Witness>,
}

/// A name of a set's, whatever it stands for now.
pub(super) struct Slot<'a> {
    pub number: u32,
    pub name: &'a Name,
    pub head: Option<&'a Head>,
}

impl Catalog {
    fn of(names: Vec<Name>, witnesses: HashMap<DiskId, Witness>) -> Catalog {
        Catalog { names: names.into_iter().map(|name| (name.name.clone(), name)).collect(), witnesses }
    }

    /// In order. Those beyond the set's count are none of its desktops.
    pub fn slots(&self, set: &str) -> Vec<Slot<'_>> {
        let prefix = format!("{set}-");
        let named = self.names.range(prefix.clone()..).take_while(|(name, _)| name.starts_with(&prefix));
        let mut slots = Vec::from_iter(named.filter_map(|(text, name)| {
            let head = self.witnesses.get(&DiskId(name.named.identity().0)).map(|witness| &witness.head);
            Some(Slot { number: number_of(set, text)?, name, head })
        }));
        slots.sort_by_key(|slot| slot.number);
        slots
    }

    pub fn members(&self, set: &str, count: u32) -> Vec<Slot<'_>> {
        let is_member = |slot: &Slot| slot.number <= count && !matches!(slot.name.named, Named::Image(_));
        self.slots(set).into_iter().filter(is_member).collect()
    }

    /// None if it has been deleted, even if another has its name now.
    pub fn image(&self, id: ImageId) -> Option<&Image> {
        self.names.values().find_map(|name| match &name.named {
            Named::Image(image) if image.id == id => Some(image),
            _ => None,
        })
    }
}

impl Slot<'_> {
    /// None while it is half made or half deleted.
    pub fn disk(&self) -> Option<&DiskRecord> {
        let Named::Disk(disk) = &self.name.named else { return None };
        self.head.is_none_or(|head| head.tenure != Tenure::Deleted).then_some(disk)
    }

    /// The claim of a restore, an import or any other command that may be making more than a set's blank clone.
    pub fn foreign_claim(&self, set: &Desktops) -> Option<&Claim> {
        let Named::Claimed(claim) = &self.name.named else { return None };
        (claim.stage == Stage::Making && !is_layered_clone(claim, !set.is_persistent)).then_some(claim)
    }

    pub fn is_attached(&self) -> bool {
        self.head.is_some_and(|head| !head.attachments.is_empty())
    }

    /// Its VM runs or is saved, or an overlay rests on it.
    pub fn awaits_shutdown(&self) -> bool {
        self.is_attached() || self.head.is_some_and(|head| head.marks.is_kept())
    }

    /// Any desktop of a persistent set, and one of another set whose auto-reset has been switched off.
    pub fn is_persistent(&self, set: &Desktops) -> bool {
        self.disk().is_some() && (set.is_persistent || self.head.is_some_and(|head| !head.switches.auto_reset))
    }
}

/// Its desktops' names become VMs' names, so none may look like an option or need quoting in a shell or in XML.
pub(super) fn check_set_name(name: &str) -> Result<()> {
    ensure!(
        name.starts_with(|first: char| first.is_ascii_alphanumeric())
            && name.len() <= LONGEST_NAME
            && check_name(name).is_ok(),
        "{name:?} can't be a set's name: use up to {LONGEST_NAME} ASCII letters, digits, '-', '_' and '.', and begin with \
         a letter or a digit"
    );
    Ok(())
}

pub(super) fn check_count(count: u32) -> Result<()> {
    ensure!(count <= MOST_DESKTOPS, "a set has at most {MOST_DESKTOPS} desktops, and not {count}; make several sets");
    Ok(())
}

pub(super) fn no_such_set(name: &str) -> String {
    format!("there is no set of desktops named {name:?}; see `blockpool desktops list`")
}

pub(super) fn image_is_gone(name: &str) -> String {
    format!("the image of the set {name} has been deleted; choose one with `blockpool desktops push`")
}

impl Operator {
    pub(super) async fn whole_catalog(&self) -> Result<Catalog> {
        let (names, witnesses) = tokio::try_join!(self.etcd.names(), self.etcd.witnesses())?;
        Ok(Catalog::of(names, witnesses))
    }

    /// It costs by the size of this set alone, and has no images.
    pub(super) async fn catalog(&self, set: &str) -> Result<Catalog> {
        let names = self.etcd.names_from(&format!("{set}-")).await?;
        let ids = Vec::from_iter(names.iter().map(|name| DiskId(name.named.identity().0)));
        Ok(Catalog::of(names, self.etcd.witnesses_of(&ids).await?))
    }

    /// None if it has been deleted, even if another has its name now.
    pub(super) async fn image_with_id(&self, id: ImageId) -> Result<Option<Image>> {
        let among = |names: Vec<Name>| Catalog::of(names, HashMap::new()).image(id).cloned();
        match among(self.etcd.names_among(&self.array.list().await?).await?) {
            // Only its volume may be missing.
            None => Ok(among(self.etcd.names().await?)),
            found => Ok(found),
        }
    }

    /// The set is read before and after the names, so none of those is a later set's of the same name.
    pub(super) async fn set_and_catalog(&self, name: &str) -> Result<(Option<DesktopSet>, Catalog)> {
        loop {
            let (set, catalog) = (self.etcd.desktop_set(name).await?, self.catalog(name).await?);
            if self.etcd.desktop_set(name).await? == set {
                return Ok((set, catalog));
            }
        }
    }

    pub(super) async fn existing_set(&self, name: &str) -> Result<(DesktopSet, Desktops, Catalog)> {
        let (set, catalog) = self.set_and_catalog(name).await?;
        set.and_then(|set| set.desktops.map(|desktops| (set, desktops, catalog))).with_context(|| no_such_set(name))
    }

    /// The array gets its copy even if nothing changes, since an interrupted run may have left that out.
    pub(super) async fn save_set(
        &self,
        name: &str,
        old: Option<&DesktopSet>,
        desktops: Option<Desktops>,
    ) -> Result<DesktopSet> {
        self.array.probe().await?;
        let version = old.map_or(1, |old| old.version.saturating_add(u64::from(old.desktops != desktops)));
        let new = DesktopSet { name: name.into(), version, desktops };
        let count_of = |set: &DesktopSet| set.desktops.map_or(0, |it| it.count);
        let dropped = count_of(&new) + 1..=old.map_or(0, count_of);
        loop {
            let seen = if dropped.is_empty() { None } else { Some(self.names_without(name, &dropped).await?) };
            if self.etcd.replace_desktop_set(old, &new, seen.as_ref()).await? {
                break;
            }
            ensure!(self.etcd.desktop_set(name).await?.as_ref() == old, overtaken(name));
        }
        let unsaved = || format!("only etcd knows of this change to the set {name}, so run this again");
        copies::keep(&self.array, &new).await.with_context(unsaved)?;
        Ok(new)
    }

    /// Another command may have been making desktops of these numbers, and a lower count would leave those in no set.
    async fn names_without(&self, set: &str, numbers: &RangeInclusive<u32>) -> Result<NamesThen> {
        let (names, seen) = self.etcd.names_now(&format!("{set}-")).await?;
        let disks = names.iter().filter(|it| !matches!(it.named, Named::Image(_)));
        ensure!(!disks.filter_map(|it| number_of(set, &it.name)).any(|it| numbers.contains(&it)), overtaken(set));
        Ok(seen)
    }

    pub(super) async fn ensure_not_overtaken(&self, set: &DesktopSet) -> Result<()> {
        ensure!(self.etcd.desktop_set(&set.name).await?.as_ref() == Some(set), overtaken(&set.name));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_that_would_need_quoting_is_refused() {
        for name in ["", "-rf", "_own", ".a", "a b", "a/b", "a@b", "<a>", "a'b", "$(a)", "é", &"a".repeat(101)] {
            assert!(check_set_name(name).is_err(), "{name}");
        }
        ["sales", "7", "EU.sales_2-b"].into_iter().for_each(|name| check_set_name(name).unwrap());
    }
}
