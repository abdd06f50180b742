//! The names of images and disks, and the count of each image's clones.
//!
//! A command first claims a name, then works on the array, then publishes the name or frees it. So a command that is
//! interrupted leaves a claim, and never an export that is half made.

use super::batches::Change;
use super::client::{count_all, decode, delete, encode, end_of, put, unchanged};
use super::{DesktopSet, Etcd, EtcdError, NamesThen, keys};
use blockpool_block::{DiskId, DiskRecord, Image, ImageId, Volume, VolumeId};
use etcd_client::{Compare, CompareOp, GetOptions, KeyValue, TxnOp};
use serde::{Deserialize, Serialize};
use std::sync::atomic::Ordering;

const NAMES_AT_ONCE: i64 = 32;

/// What a name stands for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Named {
    Image(Image),
    Disk(DiskRecord),
    Claimed(Claim),
}

impl Named {
    pub fn identity(&self) -> VolumeId {
        match self {
            Named::Image(image) => image.volume.id,
            Named::Disk(disk) => disk.identity(),
            Named::Claimed(claim) => claim.volume,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    /// Tells one command's claim from another's.
    token: u64,
    /// The command line that finishes the work, with `NAME` for the name.
    pub command: String,
    /// The only identity whose volume, folder and manifests may be touched under this claim. The array need not have
    /// them yet, or any more.
    pub volume: VolumeId,
    pub fate: Fate,
    pub stage: Stage,
    /// The image of the clone that is made or removed under this claim.
    pub image: Option<ImageId>,
}

/// What becomes of a claim's volume when the claim is cleared.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fate {
    Deleted,
    /// It stays under its name, and blockpool forgets it.
    Kept,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    /// Once it has a manifest it is whole, and whoever holds the claim publishes it.
    Making,
    /// It was never published, and never will be.
    Undoing,
    /// Nothing of the image has been removed, so whoever holds the claim may still give it its name back.
    Withdrawn(Image),
    RemovingImage,
    RemovingDisk,
}

impl Claim {
    /// For a command that makes a new volume or folder.
    pub fn to_make(command: String) -> Claim {
        let (token, volume) = (rand::random(), VolumeId(rand::random()));
        Claim { token, command, volume, fate: Fate::Deleted, stage: Stage::Making, image: None }
    }

    /// For a command that gives a new identity to a volume that exists.
    pub fn to_adopt(command: String) -> Claim {
        Claim { fate: Fate::Kept, ..Claim::to_make(command) }
    }

    pub fn command_line(&self, name: &str) -> String {
        format!("blockpool {}", self.command.replacen("NAME", name, 1))
    }

    fn to_remove(kind: &str, volume: VolumeId, fate: Fate, stage: Stage) -> Claim {
        let command = format!("{kind} {} NAME", if fate == Fate::Deleted { "delete" } else { "release" });
        Claim { volume, fate, stage, ..Claim::to_make(command) }
    }
}

/// What is remembered of the disk that last had a name, for as long as nothing else has it (R33).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FormerDisk {
    /// Its volume was kept.
    pub was_released: bool,
}

/// A name as it was read.
#[derive(Clone, Debug)]
pub struct Name {
    pub name: String,
    pub named: Named,
    revision: i64,
}

/// A name that this command holds.
#[derive(Clone, Debug)]
pub struct Claimed {
    pub name: String,
    pub claim: Claim,
}

impl Claimed {
    pub fn disk_id(&self) -> DiskId {
        DiskId(self.claim.volume.0)
    }

    pub fn volume(&self, size_bytes: u64) -> Volume {
        Volume::new(self.name.as_str(), self.claim.volume, size_bytes)
    }

    pub fn new_image_id(&self) -> ImageId {
        ImageId(rand::random())
    }

    fn value(&self) -> Vec<u8> {
        encode(&Named::Claimed(self.claim.clone()))
    }

    fn is_held(&self) -> Compare {
        Compare::value(keys::name(&self.name), CompareOp::Equal, self.value())
    }
}

impl Name {
    fn is_unchanged(&self) -> Compare {
        unchanged(&keys::name(&self.name), self.revision)
    }
}

fn is_published(image: &Image) -> Compare {
    Compare::value(keys::name(&image.volume.name), CompareOp::Equal, encode(&Named::Image(image.clone())))
}

impl Etcd {
    /// Whether this process may have.
    pub fn has_changed_names(&self) -> bool {
        self.has_changed_names.load(Ordering::Relaxed)
    }

    pub async fn former_disk(&self, name: &str) -> Result<Option<FormerDisk>, EtcdError> {
        self.value(&keys::former_disk(name)).await?.as_ref().map(decode).transpose()
    }

    /// The first few after this name, in alphabetical order. Empty only if there are no more.
    pub async fn export_names_after(&self, last: &str) -> Result<Vec<String>, EtcdError> {
        let mut last = last.to_owned();
        loop {
            let some = GetOptions::new().with_range(keys::END_OF_NAMES).with_limit(NAMES_AT_ONCE);
            let outcome = self.read(vec![TxnOp::get(keys::name(&last) + "\0", Some(some))]).await?;
            let mut exports = Vec::new();
            for stored in outcome.all(0) {
                let Name { name, named, .. } = decode_name(stored)?;
                exports.extend((!matches!(named, Named::Claimed(_))).then(|| name.clone()));
                last = name;
            }
            if !exports.is_empty() || outcome.all(0).is_empty() {
                return Ok(exports);
            }
        }
    }

    pub async fn name(&self, name: &str) -> Result<Option<Name>, EtcdError> {
        self.value(&keys::name(name)).await?.as_ref().map(decode_name).transpose()
    }

    /// In alphabetical order.
    pub async fn names(&self) -> Result<Vec<Name>, EtcdError> {
        self.list(keys::NAMES).await?.iter().map(decode_name).collect()
    }

    /// Those that begin with `prefix`, in alphabetical order.
    pub async fn names_from(&self, prefix: &str) -> Result<Vec<Name>, EtcdError> {
        Ok(self.names_now(prefix).await?.0)
    }

    /// The same, for a change that depends on no name's having been added since.
    pub async fn names_now(&self, prefix: &str) -> Result<(Vec<Name>, NamesThen), EtcdError> {
        let prefix = keys::name(prefix);
        let take = |names: &mut Vec<_>, stored| decode_name(&stored).map(|name| names.push(name));
        let (names, revision) = self.scan(prefix.clone().into(), end_of(&prefix), false, take).await?;
        Ok((names, NamesThen { prefix, revision }))
    }

    /// Those of these names that are in use, each as of some moment during the call.
    pub async fn names_among(&self, names: &[String]) -> Result<Vec<Name>, EtcdError> {
        self.values(&Vec::from_iter(names.iter().map(|name| keys::name(name)))).await?.iter().map(decode_name).collect()
    }

    /// In alphabetical order.
    pub async fn disks(&self) -> Result<Vec<DiskRecord>, EtcdError> {
        let names = self.names().await?.into_iter();
        Ok(names.filter_map(|name| if let Named::Disk(record) = name.named { Some(record) } else { None }).collect())
    }

    /// Those that are half made or half removed count too.
    pub async fn count_clones(&self, image: ImageId) -> Result<usize, EtcdError> {
        Ok(self.read(vec![count_all(&keys::clones_of(image))]).await?.count(0))
    }

    /// Gives `None` if the name is taken.
    pub async fn claim(&self, name: &str, claim: &Claim) -> Result<Option<Claimed>, EtcdError> {
        self.claim_when(name, claim.clone(), vec![unchanged(&keys::name(name), 0)], vec![]).await
    }

    /// Also keeps the image from being removed. Gives `None` if the name is taken, the image is gone, or the set that the
    /// clone is for has changed.
    pub async fn claim_clone(
        &self,
        name: &str,
        claim: &Claim,
        image: &Image,
        set: Option<&DesktopSet>,
    ) -> Result<Option<Claimed>, EtcdError> {
        let mut when = vec![unchanged(&keys::name(name), 0), is_published(image)];
        when.extend(set.map(DesktopSet::is_unchanged));
        let count_it = put(&keys::clone(image.id, claim.volume), Vec::new());
        self.claim_when(name, Claim { image: Some(image.id), ..claim.clone() }, when, vec![count_it]).await
    }

    /// Takes an image's name. Gives `None` if that has changed since it was read, or the image has a clone.
    pub async fn claim_image(&self, name: &Name, fate: Fate) -> Result<Option<Claimed>, EtcdError> {
        let Named::Image(image) = &name.named else { return Ok(None) };
        let claim = Claim::to_remove("image", image.volume.id, fate, Stage::Withdrawn(image.clone()));
        let has_no_clone = unchanged(&keys::clones_of(image.id), 0).with_prefix();
        self.claim_when(&name.name, claim, vec![name.is_unchanged(), has_no_clone], vec![]).await
    }

    /// Takes the name of a disk that has its last head (D11). Gives `None` if the name has changed since it was read.
    pub async fn claim_disk(&self, name: &Name, fate: Fate) -> Result<Option<Claimed>, EtcdError> {
        let Named::Disk(disk) = &name.named else { return Ok(None) };
        let image = disk.origin.as_ref().map(|image| image.id);
        let claim = Claim { image, ..Claim::to_remove("disk", disk.identity(), fate, Stage::RemovingDisk) };
        let remember = put(&keys::former_disk(&name.name), encode(&FormerDisk { was_released: fate == Fate::Kept }));
        self.claim_when(&name.name, claim, vec![name.is_unchanged()], vec![remember]).await
    }

    /// Comes before anything is removed, since nobody publishes the name afterwards. Gives `None` if another command has
    /// taken the claim.
    pub async fn make_irrevocable(&self, claimed: &Claimed) -> Result<Option<Claimed>, EtcdError> {
        let stage = match claimed.claim.stage {
            Stage::Making => Stage::Undoing,
            Stage::Withdrawn(_) => Stage::RemovingImage,
            _ => return Ok(self.still_holds(claimed).await?.then(|| claimed.clone())),
        };
        self.claim_when(&claimed.name, Claim { stage, ..claimed.claim.clone() }, vec![claimed.is_held()], vec![]).await
    }

    /// Takes another command's claim. Gives `None` if it has changed since it was read.
    pub async fn reclaim(&self, name: &Name, left: &Claim) -> Result<Option<Claimed>, EtcdError> {
        let claim = Claim { token: rand::random(), ..left.clone() };
        self.claim_when(&name.name, claim, vec![name.is_unchanged()], vec![]).await
    }

    /// Whether the claim still stood.
    pub async fn publish_image(&self, claimed: &Claimed, image: Image) -> Result<bool, EtcdError> {
        let forget = delete(&keys::former_disk(&claimed.name));
        self.set_name(&claimed.name, Named::Image(image), vec![claimed.is_held()], vec![forget]).await
    }

    /// Whether the name still stood for `old`, or stands for `new` already.
    pub async fn replace_image(&self, old: &Image, new: Image) -> Result<bool, EtcdError> {
        self.set_name(&old.volume.name, Named::Image(new), vec![is_published(old)], vec![]).await
    }

    /// Whether the claim still stood.
    pub async fn publish_disk(&self, claimed: &Claimed, record: DiskRecord) -> Result<bool, EtcdError> {
        let forget = delete(&keys::former_disk(&claimed.name));
        self.set_name(&claimed.name, Named::Disk(record), vec![claimed.is_held()], vec![forget]).await
    }

    /// Whether the name still stood for `old` and the image `added` was still published, or it stands for `new` already.
    pub async fn replace_disk(&self, old: &Name, new: DiskRecord, added: Option<&Image>) -> Result<bool, EtcdError> {
        let Named::Disk(before) = &old.named else { return Ok(false) };
        let key_of = |disk: &DiskRecord| disk.origin.as_ref().map(|image| keys::clone(image.id, disk.identity()));
        let recount = match (key_of(before), key_of(&new)) {
            (from, to) if from == to => Vec::new(),
            (from, to) => from.map(|it| delete(&it)).into_iter().chain(to.map(|it| put(&it, Vec::new()))).collect(),
        };
        let when = [old.is_unchanged()].into_iter().chain(added.map(is_published)).collect();
        self.set_name(&old.name, Named::Disk(new), when, recount).await
    }

    pub async fn still_holds(&self, claimed: &Claimed) -> Result<bool, EtcdError> {
        Ok(self.value(&keys::name(&claimed.name)).await?.is_some_and(|stored| stored.value() == claimed.value()))
    }

    /// Like [`Etcd::still_holds`], at whichever stage the claim is now.
    pub async fn has_token(&self, claimed: &Claimed) -> Result<bool, EtcdError> {
        let named = self.name(&claimed.name).await?.map(|found| found.named);
        Ok(matches!(named, Some(Named::Claimed(now)) if now.token == claimed.claim.token))
    }

    /// Frees the name, if the claim still stands.
    pub async fn free(&self, claimed: &Claimed) -> Result<(), EtcdError> {
        let Claimed { name, claim } = claimed;
        let mut deletes = vec![delete(&keys::name(name))];
        deletes.extend(claim.image.map(|image| delete(&keys::clone(image, claim.volume))));
        self.change(Change { key: keys::name(name), when: vec![claimed.is_held()], then: deletes }).await.map(drop)
    }

    async fn claim_when(
        &self,
        name: &str,
        claim: Claim,
        when: Vec<Compare>,
        also: Vec<TxnOp>,
    ) -> Result<Option<Claimed>, EtcdError> {
        let claimed = self.set_name(name, Named::Claimed(claim.clone()), when, also).await?;
        Ok(claimed.then(|| Claimed { name: name.into(), claim }))
    }

    /// Whether the name now has this value, by this attempt or by an earlier one whose answer was lost.
    async fn set_name(
        &self,
        name: &str,
        named: Named,
        when: Vec<Compare>,
        mut also: Vec<TxnOp>,
    ) -> Result<bool, EtcdError> {
        let (key, value) = (keys::name(name), encode(&named));
        also.push(put(&key, value.clone()));
        self.has_changed_names.store(true, Ordering::Relaxed);
        let change = Change { key, when, then: also };
        // The conditions of other changes test images' names.
        let outcome = match named {
            Named::Image(_) | Named::Claimed(Claim { stage: Stage::Withdrawn(_), .. }) => {
                self.change_alone(change).await?
            }
            _ => self.change(change).await?,
        };
        Ok(outcome.map_or_else(|found| found.is_some_and(|stored| stored.value() == value), |_| true))
    }
}

pub(super) fn name_in(stored: &KeyValue) -> String {
    String::from_utf8_lossy(stored.key().get(keys::NAMES.len()..).unwrap_or_default()).into_owned()
}

pub(super) fn decode_name(stored: &KeyValue) -> Result<Name, EtcdError> {
    Ok(Name { name: name_in(stored), named: decode(stored)?, revision: stored.mod_revision() })
}
