//! The names of images and disks, and what depends on them: an image's clones, and a disk's drafts.
//!
//! A command first claims a name, then works on the array, then publishes the name or frees it. So a command that is
//! interrupted leaves a claim, and never an export that is half made.

use super::client::{count_all, decode, delete, delete_all, encode, get, get_all, put, unchanged};
use super::{Etcd, EtcdError, keys};
use blockpool_block::{DiskId, DiskRecord, Image, ImageId, Volume, VolumeId};
use etcd_client::{Compare, CompareOp, GetOptions, KeyValue, TxnOp};
use serde::{Deserialize, Serialize};

const NAMES_AT_ONCE: i64 = 32;

/// What a name stands for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Named {
    Image(Image),
    Disk(DiskRecord),
    Claimed(Claim),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    /// Tells one command's claim from another's.
    token: u64,
    /// The command line that finishes the work, with `NAME` for the name.
    pub command: String,
    /// The size of the image or disk that is being removed. None for one that is being made.
    pub published_bytes: Option<u64>,
    /// The only volume that may be touched under this claim. The array need not have it yet, or any more.
    pub volume: VolumeId,
    /// The volume is half made or condemned, so whoever clears the claim deletes it.
    pub delete_volume: bool,
    /// The redo log that is made or removed under this claim. Whoever clears the claim deletes it.
    #[serde(default)]
    pub redo_log: Option<VolumeId>,
    /// The image of the clone that is made or removed under this claim.
    pub image: Option<ImageId>,
    /// The draft that holds the whole disk. Whoever clears the claim puts it in the volume's place.
    pub filled_draft: Option<VolumeId>,
    /// No command has begun to remove the image, so whoever holds the claim may still give it its name back.
    #[serde(default)]
    pub is_revocable: bool,
}

impl Claim {
    /// For a command that makes a new volume.
    pub fn to_make(command: String) -> Claim {
        Claim { delete_volume: true, ..Claim::to_adopt(command) }
    }

    /// For a command that gives a new identity to a volume that exists.
    pub fn to_adopt(command: String) -> Claim {
        let (token, volume, redo_log) = (rand::random(), VolumeId(rand::random()), Some(VolumeId(rand::random())));
        let (published_bytes, image, filled_draft) = (None, None, None);
        let (delete_volume, is_revocable) = (false, false);
        Claim { token, command, published_bytes, volume, delete_volume, redo_log, image, filled_draft, is_revocable }
    }

    pub fn command_line(&self, name: &str) -> String {
        format!("blockpool {}", self.command.replacen("NAME", name, 1))
    }

    /// Only an image has no redo log.
    pub fn removes_image(&self) -> bool {
        self.redo_log.is_none()
    }

    fn to_remove(kind: &str, volume: &Volume, delete_volume: bool) -> Claim {
        let command = format!("{kind} {} NAME", if delete_volume { "delete" } else { "release" });
        let published_bytes = Some(volume.size_bytes);
        Claim { published_bytes, volume: volume.id, delete_volume, redo_log: None, ..Claim::to_adopt(command) }
    }
}

/// What becomes of the volume of a disk that is removed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Fate {
    Deleted,
    Kept,
    /// It is kept with the content of this draft.
    Replaced {
        draft: VolumeId,
    },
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
    pub async fn former_disk(&self, name: &str) -> Result<Option<FormerDisk>, EtcdError> {
        self.read(vec![get(&keys::former_disk(name))]).await?.first(0).map(decode).transpose()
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
        self.read(vec![get(&keys::name(name))]).await?.first(0).map(decode_name).transpose()
    }

    /// In alphabetical order.
    pub async fn names(&self) -> Result<Vec<Name>, EtcdError> {
        self.list(keys::NAMES).await?.iter().map(decode_name).collect()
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

    /// Every draft of this volume that has been begun. The array need not have them.
    pub async fn drafts_of(&self, volume: VolumeId) -> Result<Vec<VolumeId>, EtcdError> {
        self.read(vec![get_all(&keys::drafts_of(volume))]).await?.all(0).iter().map(decode).collect()
    }

    /// Gives `None` if the name is taken.
    pub async fn claim(&self, name: &str, claim: &Claim) -> Result<Option<Claimed>, EtcdError> {
        self.claim_when(name, claim.clone(), vec![unchanged(&keys::name(name), 0)], vec![]).await
    }

    /// Also keeps the image from being removed. Gives `None` if the name is taken, or the image is gone.
    pub async fn claim_clone(&self, name: &str, claim: &Claim, image: &Image) -> Result<Option<Claimed>, EtcdError> {
        let when = vec![unchanged(&keys::name(name), 0), is_published(image)];
        let count_it = put(&keys::clone(image.id, claim.volume), Vec::new());
        self.claim_when(name, Claim { image: Some(image.id), ..claim.clone() }, when, vec![count_it]).await
    }

    /// Takes an image's name. Gives `None` if that has changed since it was read, or the image has a clone.
    pub async fn claim_image(&self, name: &Name, delete_volume: bool) -> Result<Option<Claimed>, EtcdError> {
        let Named::Image(image) = &name.named else { return Ok(None) };
        let claim = Claim { is_revocable: true, ..Claim::to_remove("image", &image.volume, delete_volume) };
        let has_no_clone = unchanged(&keys::clones_of(image.id), 0).with_prefix();
        self.claim_when(&name.name, claim, vec![name.is_unchanged(), has_no_clone], vec![]).await
    }

    /// Comes before anything of an image is removed. Gives `None` if another command has taken the claim.
    pub async fn make_irrevocable(&self, claimed: &Claimed) -> Result<Option<Claimed>, EtcdError> {
        let claim = Claim { is_revocable: false, ..claimed.claim.clone() };
        self.claim_when(&claimed.name, claim, vec![claimed.is_held()], vec![]).await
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

    pub async fn still_holds(&self, claimed: &Claimed) -> Result<bool, EtcdError> {
        Ok(self.txn(vec![claimed.is_held()], vec![], vec![]).await?.held)
    }

    /// Frees the name, if the claim still stands.
    pub async fn free(&self, claimed: &Claimed) -> Result<(), EtcdError> {
        let Claimed { name, claim } = claimed;
        let mut deletes = vec![delete(&keys::name(name)), delete_all(&keys::drafts_of(claim.volume))];
        deletes.extend(claim.image.map(|image| delete(&keys::clone(image, claim.volume))));
        self.txn(vec![claimed.is_held()], deletes, vec![]).await.map(drop)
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
        let outcome = self.txn(when, also, vec![get(&key)]).await?;
        Ok(outcome.held || outcome.first(0).is_some_and(|stored| stored.value() == value))
    }
}

fn decode_name(stored: &KeyValue) -> Result<Name, EtcdError> {
    let name = String::from_utf8_lossy(stored.key().get(keys::NAMES.len()..).unwrap_or_default()).into_owned();
    Ok(Name { name, named: decode(stored)?, revision: stored.mod_revision() })
}
