//! A name's claim from start to end: taking it, taking it over from an interrupted run, and clearing it (R26).
//!
//! A claim records its command, and the identity of what the command makes or removes. Running the same command again
//! takes the claim with a new token, so the first run can publish nothing if it was only paused. A command that makes
//! something then clears the claim and starts afresh with a new identity, which the first run can't reach.

use crate::names::places::Place;
use crate::notice;
use anyhow::{Result, anyhow, bail, ensure};
use blockpool_array::manifests::{self, Manifest, Newest};
use blockpool_array::{Array, former_names, identity_link};
use blockpool_block::{DiskId, Folder, FolderError, FolderOp, Image, Volume, VolumeId};
use blockpool_cluster::etcd::{Claim, Claimed, Etcd, Fate, Name, Named, Stage};
use blockpool_pool::index;
use std::fmt;
use std::path::Path;

#[derive(Clone, Copy)]
pub(crate) struct Claims<'a> {
    pub etcd: &'a Etcd,
    pub array: &'a Array,
    pub name_reuse: crate::NameReuse,
}

const REUSE_NAME: &str = " --reuse-name";

/// Whether one repeats the other. A run that was refused for its name is repeated with `--reuse-name`.
pub(crate) fn is_same_command(one: &str, other: &str) -> bool {
    // Earlier versions' claims have no quotes.
    let bare = |command: &str| command.trim_end_matches(REUSE_NAME).replace(['\'', '"', '\\'], "");
    bare(one) == bare(other)
}

/// Whether its command is `disk clone`, with no option but perhaps this one.
pub(crate) fn is_layered_clone(claim: &Claim, has_auto_reset: bool) -> bool {
    let words = Vec::from_iter(claim.command.trim_end_matches(REUSE_NAME).split(' '));
    let options: &[&str] = if has_auto_reset { &["--auto-reset"] } else { &[] };
    matches!(&words[..], ["disk", "clone", "NAME", "--from", _, rest @ ..] if rest == options)
}

/// As it is typed into a shell, in any folder.
pub(crate) fn path_in_command(path: &Path) -> Result<String> {
    Ok(shlex::try_quote(&std::path::absolute(path)?.to_string_lossy())?.into())
}

/// An image or a disk has the name that a command was to make. This is a failure even if an earlier run of the command
/// made it, since nothing shows that, and it may hold another VM's data by now.
#[derive(Debug)]
pub(crate) struct AlreadyExists {
    kind: &'static str,
    name: String,
}

impl fmt::Display for AlreadyExists {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let AlreadyExists { kind, name } = self;
        write!(formatter, "{kind} named {name} already exists, and is left as it is; ")?;
        write!(formatter, "if you are repeating an interrupted command, that has finished; else choose another name")
    }
}

impl std::error::Error for AlreadyExists {}

/// Another command holds the name's claim.
#[derive(Debug)]
pub(crate) struct Contested(String);

impl fmt::Display for Contested {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&self.0)
    }
}

/// Whether a command has made nothing only because another has the name.
pub fn is_lost_name(error: &anyhow::Error) -> bool {
    error.is::<AlreadyExists>() || error.is::<Contested>()
}

/// What has become of the claim that another run had left.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Settled {
    Freed,
    Published,
    /// A third command has come first.
    Overtaken,
}

impl Claims<'_> {
    pub async fn take(&self, name: &str, claim: &Claim) -> Result<Claimed> {
        // Without the array the claim could not be cleared again.
        self.array.probe().await?;
        loop {
            match self.etcd.claim(name, &self.with_options(claim)).await? {
                Some(claimed) => return self.reserve(claimed).await,
                None => self.make_way(name, claim).await?,
            }
        }
    }

    /// Like [`Claims::take`], for a disk whose origin is this image. The image can't be removed from then on.
    pub async fn take_for_clone(
        &self,
        name: &str,
        claim: &Claim,
        image: &Image,
        place: Option<Place<'_>>,
    ) -> Result<Claimed> {
        loop {
            let set = if let Some(place) = place { Some(place.in_present_set(self.etcd).await?) } else { None };
            if let Some(claimed) = self.etcd.claim_clone(name, &self.with_options(claim), image, set.as_ref()).await? {
                return self.reserve(claimed).await;
            }
            self.make_way(name, claim).await?;
            let now = self.etcd.name(&image.volume.name).await?.map(|found| found.named);
            ensure!(
                now == Some(Named::Image(image.clone())),
                "image {} has just been removed or indexed",
                image.volume
            );
        }
    }

    fn with_options(&self, claim: &Claim) -> Claim {
        let mut claim = claim.clone();
        claim.command.extend((self.name_reuse == crate::NameReuse::Allow).then_some(REUSE_NAME));
        claim
    }

    /// Begins the claim's identity on the array. Whoever takes the claim later ends that for good, so nothing depends on
    /// this command's living to clear up.
    async fn reserve(&self, claimed: Claimed) -> Result<Claimed> {
        let reserve = async {
            self.array.reserve(&claimed.name, claimed.claim.volume).await?;
            self.ensure_held(&claimed).await
        };
        self.or_undo(&claimed, reserve).await?;
        Ok(claimed)
    }

    /// Fails if the name is in use, unless by an earlier run of the same command, whose work it then undoes.
    pub async fn make_way(&self, name: &str, claim: &Claim) -> Result<()> {
        while let Some(found) = self.etcd.name(name).await? {
            match &found.named {
                Named::Image(_) => bail!(AlreadyExists { kind: "an image", name: name.into() }),
                Named::Disk(_) => bail!(AlreadyExists { kind: "a disk", name: name.into() }),
                Named::Claimed(left) if !is_same_command(&left.command, &claim.command) => {
                    return Err(busy(name, left));
                }
                Named::Claimed(left) => self.settle(&found, left).await?,
            };
        }
        Ok(())
    }

    /// Like [`Claims::make_way`], for an image or a disk with new content. A volume of its name would pass for it.
    pub async fn make_way_for_volume(&self, name: &str, claim: &Claim) -> Result<()> {
        self.make_way(name, claim).await?;
        if self.array.has(name).await? && self.etcd.name(name).await?.is_none() {
            if let Some(id) = self.array.unfilled_identity(name).await? {
                bail!("{}, and run this again", unfilled(name, id));
            }
            bail!(
                "a volume named {name} already exists on the array; adopt it, or choose another name, or move that file away and run this again"
            );
        }
        Ok(())
    }

    /// Takes over the claim that another run has left, and publishes or clears it.
    ///
    /// What has a manifest is never cleared as half made. It is whole, and if etcd has gone back it may be in use.
    pub async fn settle(&self, found: &Name, left: &Claim) -> Result<Settled> {
        let Some(claimed) = self.etcd.reclaim(found, left).await? else { return Ok(Settled::Overtaken) };
        let whole = match &left.stage {
            Stage::Withdrawn(image) if !self.is_removed(image).await? => Some(Manifest::Image(image.clone())),
            Stage::Making => match manifests::newest(self.array, left.volume).await? {
                Some(Newest { name, content: Err(why) }) => {
                    bail!("{name} {why}; put it back, or if {} is not wanted, remove that file", found.name)
                }
                // Its writer may have been killed before the flush, which this question makes.
                Some(_) if !manifests::is_durable(self.array, left.volume).await? => None,
                newest => newest.and_then(|newest| newest.content.ok()),
            },
            _ => None,
        };
        match whole {
            Some(manifest) => self.publish(&claimed, manifest).await.map(|()| Settled::Published),
            None => self.clear(&claimed).await.map(|()| Settled::Freed),
        }
    }

    /// An etcd that has gone back may not know.
    async fn is_removed(&self, Image { volume, .. }: &Image) -> Result<bool> {
        Ok(manifests::is_retired(self.array, volume.id).await? && self.array.mishap(volume).await?.is_some())
    }

    /// The last step of making an image or a disk. All that the manifest describes must have been flushed.
    pub async fn finish(&self, claimed: &Claimed, manifest: Manifest) -> Result<()> {
        assert_eq!((manifest.identity(), manifest.name()), (claimed.claim.volume, &*claimed.name));
        // Whoever clears the claim after the check retires the identity, and then the manifest can't be written.
        let write = async {
            let name = manifests::prepare_first(self.array, claimed.claim.volume).await?;
            self.ensure_held(claimed).await?;
            ensure!(manifests::write(self.array, name, &manifest).await?, "{name} exists already");
            // `blockpool recover` may have listed the manifests meanwhile, and the old etcd may still answer (R27).
            Ok(self.array.probe().await?)
        };
        self.or_undo(claimed, write).await?;
        let Err(error) = self.publish(claimed, manifest).await else { return Ok(()) };
        // Another run publishes what has a manifest, and then says that it exists already. So this one is its maker.
        if self.is_published_anyway(claimed).await.unwrap_or(false) { Ok(()) } else { Err(error) }
    }

    async fn is_published_anyway(&self, Claimed { name, claim }: &Claimed) -> Result<bool> {
        while let Some(found) = self.etcd.name(name).await?.filter(|it| it.named.identity() == claim.volume) {
            match &found.named {
                Named::Claimed(now) if now.stage == Stage::Making => _ = self.settle(&found, now).await?,
                Named::Claimed(_) => break,
                Named::Image(_) | Named::Disk(_) => return Ok(true),
            }
        }
        Ok(false)
    }

    async fn publish(&self, claimed: &Claimed, manifest: Manifest) -> Result<()> {
        let is_published = match manifest {
            Manifest::Image(image) => self.etcd.publish_image(claimed, image).await?,
            Manifest::Disk(record) => self.etcd.publish_disk(claimed, record).await?,
        };
        if is_published { Ok(()) } else { Err(taken_over(claimed)) }
    }

    /// Makes the claim's volume, which reads as zeros.
    pub async fn make_volume(&self, claimed: &Claimed, size_bytes: u64) -> Result<Volume> {
        let volume = claimed.volume(size_bytes);
        self.array.create_unnamed(&volume, None).await?;
        self.give_name(claimed, &volume).await.map(|()| volume)
    }

    /// Makes the claim's volume as a copy of an image, which is thin if the storage can clone.
    pub async fn make_copy(&self, claimed: &Claimed, size_bytes: u64, image: &Image) -> Result<Volume> {
        let volume = claimed.volume(size_bytes);
        self.array.create_unnamed(&volume, Some(&image.volume)).await?;
        self.give_name(claimed, &volume).await.map(|()| volume)
    }

    /// Makes a volume that the command has yet to fill. Until [`Claims::finish_filling`] the array says so too, since the
    /// claim may be lost with etcd.
    pub async fn make_unfilled(&self, claimed: &Claimed, size_bytes: u64) -> Result<Volume> {
        let volume = claimed.volume(size_bytes);
        self.array.create_unnamed(&volume, None).await?;
        self.array.mark_unfilled(&volume, true).await?;
        self.give_name(claimed, &volume).await.map(|()| volume)
    }

    /// The volume must have been flushed.
    pub async fn finish_filling(&self, volume: &Volume) -> Result<()> {
        Ok(self.array.mark_unfilled(volume, false).await?)
    }

    /// A volume gets its name only if the claim still stands once the volume has its identity. Whoever takes the claim
    /// later therefore finds the volume, and none is left in the name's way.
    async fn give_name(&self, claimed: &Claimed, volume: &Volume) -> Result<()> {
        self.ensure_held(claimed).await?;
        Ok(self.array.give_name(volume).await?)
    }

    pub async fn ensure_held(&self, claimed: &Claimed) -> Result<()> {
        ensure!(self.etcd.still_holds(claimed).await?, taken_over(claimed));
        Ok(())
    }

    /// Gives the name back if `work` fails. If that fails too, the claim stays for the command's next run.
    pub async fn or_undo<T>(&self, claimed: &Claimed, work: impl Future<Output = Result<T>>) -> Result<T> {
        let result = work.await;
        if result.is_err() && self.clear(claimed).await.is_err() && !self.etcd.has_token(claimed).await? {
            // The command that has taken the claim can't have cleared what this one has made since.
            if self.is_abandoned(claimed).await.unwrap_or(false) {
                _ = self.clear_on_array(claimed).await;
            }
            return Err(taken_over(claimed));
        }
        result
    }

    /// Whether nobody has published the identity of a claim that this command has lost, and nobody will.
    async fn is_abandoned(&self, Claimed { name, claim }: &Claimed) -> Result<bool> {
        if manifests::newest(self.array, claim.volume).await?.is_some() {
            return Ok(false);
        }
        Ok(match self.etcd.name(name).await?.map(|found| found.named) {
            Some(Named::Claimed(Claim { stage: Stage::Making | Stage::Undoing, .. })) | None => true,
            Some(named) => named.identity() != claim.volume,
        })
    }

    /// Removes what a claim stands for, and frees the name.
    pub async fn clear(&self, claimed: &Claimed) -> Result<()> {
        let claimed = &self.etcd.make_irrevocable(claimed).await?.ok_or_else(|| taken_over(claimed))?;
        self.remember_name(claimed).await;
        let kept_as = self.clear_on_array(claimed).await?;
        self.etcd.free(claimed).await?;
        if let Some(kept_as) = kept_as {
            let name = &claimed.name;
            bail!("{name} is released, but another file has taken its name; its content is in {kept_as} on the array");
        }
        Ok(())
    }

    /// Comes before a disk's manifest is retired (R33). A full array must not stop a delete, and etcd has the name too.
    async fn remember_name(&self, Claimed { name, claim }: &Claimed) {
        if claim.stage == Stage::RemovingDisk
            && let Err(why) = former_names::remember(self.array, name, claim.fate == Fate::Kept).await
        {
            notice(&format!("only etcd will remember that a disk was named {name}: {why}"));
        }
        // A repeated run may find the identity ended. Without the note, an adoption only needs the operator's word.
        if (&claim.stage, claim.fate) == (&Stage::RemovingDisk, Fate::Kept) {
            _ = former_names::remember_heir(self.array, name, claim.volume).await;
        }
    }

    /// Touches only what has the claim's identity, so it does no harm however late it comes (R19).
    /// Gives the name of a released volume that could not keep its own.
    async fn clear_on_array(&self, claimed: &Claimed) -> Result<Option<String>> {
        let Claimed { name, claim } = claimed;
        self.retire(claim.volume).await?;
        // The draft goes first, since its maker may still rename it to the disk's folder.
        if claim.stage != Stage::RemovingDisk {
            self.array.folder(FolderOp::RemoveFolder { folder: Folder::Draft(claimed.disk_id()) }).await?;
            self.remove_hints(claim.volume).await?;
        }
        self.remove_folder(claimed.disk_id()).await?;
        self.tell_of_given_up(claimed).await;
        if claim.fate == Fate::Deleted {
            return Ok(self.array.delete(name, claim.volume).await.map(|()| None)?);
        }
        for draft in self.array.list_drafts().await?.into_iter().filter(|draft| draft.of == claim.volume) {
            self.array.delete(&draft.to_string(), draft.id).await?;
        }
        Ok(self.array.release(name, claim.volume).await?)
    }

    /// It may have the last copy of some writes, so only the operator deletes it.
    async fn tell_of_given_up(&self, claimed: &Claimed) {
        let folder = Folder::GivenUp(claimed.disk_id());
        if claimed.claim.stage == Stage::RemovingDisk && self.array.folder(FolderOp::ListFiles { folder }).await.is_ok()
        {
            notice(&format!(
                "data of {} that a reopen has given up stays on the array until you delete _blockpool-disks/{}.given-up",
                claimed.name, claimed.claim.volume
            ));
        }
    }

    /// NFS keeps a folder while this machine has one of its files open. Once its head is gone it is no disk (D11).
    async fn remove_folder(&self, disk: DiskId) -> Result<()> {
        let remove = || self.array.folder(FolderOp::RemoveFolder { folder: Folder::Disk(disk) });
        // An error that only passes must not leave the folder behind.
        if remove().await.is_ok() {
            return Ok(());
        }
        match remove().await {
            Err(_) if self.array.folder(FolderOp::ReadHead { disk }).await == Err(FolderError::Missing) => Ok(()),
            removed => Ok(removed.map(drop)?),
        }
    }

    /// Comes before anything of the identity is removed. `blockpool recover` takes the marker before it lists the
    /// manifests. So either it does not bring this identity back, or this fails.
    pub async fn retire(&self, volume: VolumeId) -> Result<()> {
        self.array.probe().await?;
        manifests::retire(self.array, volume).await?;
        Ok(self.array.probe().await?)
    }

    /// Removes the index and the trace of the image with this volume, if it has any.
    pub async fn remove_hints(&self, image: VolumeId) -> Result<()> {
        let ((index, id), trace) = (index::volume_of(image), Volume::boot_trace(image));
        self.array.delete(&index, id).await?;
        Ok(self.array.delete(&trace.name, trace.id).await?)
    }
}

/// The refusal for a name that another command holds. Repeating that command destroys nothing that it had not named.
pub(crate) fn busy(name: &str, claim: &Claim) -> anyhow::Error {
    let command = claim.command_line(name);
    anyhow!(Contested(format!(
        "another command is working on the name {name}; if it was interrupted, run it again: `{command}`"
    )))
}

/// The refusal for a file that an import or a restore of an earlier cluster was filling.
pub(crate) fn unfilled(name: &str, id: VolumeId) -> String {
    format!(
        "{name} on the array is an incomplete copy, left by an interrupted import or restore; remove that file and its \
         hidden name {}",
        identity_link(Path::new(""), id).display()
    )
}

fn taken_over(claimed: &Claimed) -> anyhow::Error {
    anyhow!(Contested(format!("another command has taken the name {} over before this one had finished", claimed.name)))
}
