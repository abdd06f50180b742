//! What saved VMs read without a token (R35). etcd has the records, and the array a copy of each for a recovery (R27).

use crate::attachments::in_use::{ANSWER_TO_DISCARD_WITHIN, InUse};
use crate::{Operator, on_array};
use anyhow::{Context, Result, bail, ensure};
use blockpool_array::{Array, saves};
use blockpool_block::Token;
use blockpool_cluster::etcd::{Named, Saver, Versions};
use blockpool_cluster::pins::{is_plain, pinned_disk, version_of};
use blockpool_disk::Tenure;
use futures::{StreamExt, TryStreamExt, stream};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tokio::time::timeout;

/// A copy that stays behind only makes a recovered site ask for `--force`, so no VM waits long for its removal.
const REMOVED_WITHIN: Duration = Duration::from_secs(2);
/// Few enough that an array of 200 ops a second takes each in time.
const COPIES_IN_FLIGHT: usize = 16;

impl Operator {
    /// One version of all that a VM reads by these plain names. Its parts are noted with each of the VM's own disks.
    /// A name whose content the VM has an `outdated` view of gets a version that it will never have.
    pub async fn version_for_save(&self, own: &[&str], names: &BTreeSet<&str>, outdated: Vec<String>) -> Result<u64> {
        let mut versions = self.versions_of(names).await?;
        versions.extend(outdated.into_iter().map(|name| (name, rand::random())));
        for disk in own {
            if let Ok(record) = self.disk(disk).await {
                // A full etcd must not keep the restore from noticing a change.
                _ = self.etcd.note_versions_at_save(&Saver::Disk(record.id), &versions).await;
            }
        }
        Ok(sum(versions))
    }

    /// For a save that couldn't reach etcd. It does nothing if another has had the disk since.
    pub async fn note_late_versions(&self, disk: &str, token: Token, versions: &Versions) -> Result<()> {
        let head = self.head_of(disk).await?;
        if head.reserved().or(head.attachments.last_writer) == Some(token) {
            // A full etcd must not hold up the detach.
            _ = self.etcd.note_versions_at_save(&Saver::Disk(self.disk(disk).await?.id), versions).await;
        }
        Ok(())
    }

    /// What that was at the save of this disk, if none of these names has changed since: either they are all that the VM
    /// had, or it is restored without the others.
    pub async fn versions_for_restore(&self, disk: &str, names: &BTreeSet<&str>) -> Result<[u64; 4]> {
        let mut versions = self.versions_of(names).await?;
        let kept = sum(versions.clone());
        // Saves from before snapshots had versions count each as a name that means nothing.
        versions
            .iter_mut()
            .filter(|(name, _)| name.contains('/') && is_plain(name))
            .for_each(|(_, it)| *it = version_of([0; 3]));
        let mut dropped = self.etcd.versions_at_save(&Saver::Disk(self.disk(disk).await?.id)).await?;
        dropped.retain(|name, _| !names.contains(&**name));
        let (older, dropped) = (sum(versions), sum(dropped));
        Ok([kept, kept ^ dropped, older, older ^ dropped])
    }

    /// Fails if one of these saves can still be restored, and its VM reads this disk by its plain or its pinned name.
    pub(crate) async fn ensure_no_saved_reader(&self, name: &str, saves: &[(Saver, Versions)]) -> Result<()> {
        let reads = saves.iter().flat_map(|(own, versions)| versions.iter().map(move |read| (own, read)));
        let reads = reads.filter(|(_, (export, _))| *export == name || pinned_disk(export) == Some(name));
        let readers = Vec::from_iter(reads.map(|(own, (_, version))| (own, version)));
        if readers.is_empty() || self.is_of_former_image(name).await? {
            return Ok(());
        }
        let present = self.versions_of(&[name].into()).await?;
        for (saver, _) in readers.into_iter().filter(|(_, version)| present.get(name) == Some(version)) {
            let own = match saver {
                Saver::Disk(own) => *own,
                Saver::Vm(vm) => bail!(
                    "a saved VM reads {name}, and may need it as it is; start that VM ({vm}) and shut it down, or if its \
                     save is gone, add --force"
                ),
            };
            let head = self.contacts.witnessed_head(own).await?;
            let Some(head) = head.filter(|head| head.marks.saved && head.tenure != Tenure::Deleted) else { continue };
            // A VM that has been restored, and runs, is a reader like any other.
            ensure!(
                head.reserved().is_some()
                    && matches!(self.in_use(name, &head, ANSWER_TO_DISCARD_WITHIN).await?, InUse::Yes(_)),
                "a saved VM reads {name}, and may need it as it is; shut that VM down, or if its save is gone, add \
                 --force"
            );
        }
        Ok(())
    }

    /// For a VM with no disk of its own. It has been saved and reads these names, or with none it has started again.
    pub async fn note_save_of_vm(&self, vm: &str, names: &BTreeSet<&str>) -> Result<()> {
        let saver = Saver::Vm(vm.into());
        if names.is_empty() {
            return self.forget_save(&saver).await;
        }
        self.etcd.note_versions_at_save(&saver, &self.versions_of(names).await?).await?;
        self.copy_save_to_array(&saver).await
    }

    pub(super) async fn forget_save(&self, saver: &Saver) -> Result<()> {
        if !self.etcd.versions_at_save(saver).await?.is_empty() {
            self.etcd.forget_versions_at_save(saver).await?;
            _ = timeout(REMOVED_WITHIN, saves::remove(&self.array, &saver.to_string())).await;
        }
        Ok(())
    }

    pub(super) async fn copy_save_to_array(&self, saver: &Saver) -> Result<()> {
        let versions = self.etcd.versions_at_save(saver).await?;
        if versions.is_empty() { Ok(()) } else { keep_copy(&self.array, saver, &versions).await }
    }

    /// For the saves of 0.4.0, which has made no copies.
    pub(crate) async fn copy_all_saves_to_array(&self) -> Result<()> {
        let saves = self.etcd.versions_at_all_saves().await?;
        let copies = Vec::from_iter(saves.iter().map(|(saver, versions)| keep_copy(&self.array, saver, versions)));
        stream::iter(copies).buffer_unordered(COPIES_IN_FLIGHT).try_collect().await
    }

    /// Whether this is the pinned name of an image that is gone. Its version is that of any later image of its name.
    async fn is_of_former_image(&self, export: &str) -> Result<bool> {
        let Some((name, _)) = export.split_once('@').filter(|_| !export.contains('/')) else { return Ok(false) };
        let named = self.find_name(name).await?.map(|it| it.named);
        Ok(matches!(named, Some(Named::Image(image)) if image.pinned_name() != export))
    }
}

async fn keep_copy(array: &Array, saver: &Saver, versions: &Versions) -> Result<()> {
    let content = serde_json::to_vec(versions)?;
    let kept = on_array(saves::keep(array, &saver.to_string(), &content)).await;
    kept.context("can't note on the array what a saved VM reads")
}

/// A saver with two copies is taken to read what either says.
pub(crate) async fn saves_on_array(array: &Array) -> Result<Vec<(Saver, Versions)>> {
    let mut found = BTreeMap::<String, Versions>::new();
    for (saver, content) in saves::all(array).await? {
        found.entry(saver).or_default().extend(serde_json::from_slice::<Versions>(&content).unwrap_or_default());
    }
    Ok(found.into_iter().filter_map(|(saver, versions)| Some((Saver::parse(&saver)?, versions))).collect())
}

fn sum(versions: Versions) -> u64 {
    versions.into_values().fold(0, |sum, version| sum ^ version)
}
