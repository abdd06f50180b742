//! `disk restore`: a new disk from a backup of the array's folder, which is only read.
//!
//! The blocks are copied into a new folder with a new identity and a closed head. So nothing that remains of the original
//! can be taken for it, and the holders that the backup's head names are never sealed (D10).

use super::backup::FromFolder;
use super::disk::{Source, StoredDisk, Tolerance};
use super::moment::{Moment, Overtaken};
use super::own_array::is_same_folder;
use crate::folders::{CheckedImage, NewFolder, Storage};
use crate::images::formats::backing_file;
use crate::images::import::import_command;
use crate::images::overlays::refers_to;
use crate::names::claims::is_same_command;
use crate::names::claims::{AlreadyExists, Contested};
use crate::names::disk_names::Heir;
use crate::names::image_names::UsedName;
use crate::names::limits::{KEPT_NAME_CHARS, check_name, check_size};
use crate::{Declared, NameReuse, Operator, notice};
use anyhow::{Context, Result, bail, ensure};
use blockpool_block::Image;
use blockpool_cluster::etcd::{Claim, Claimed, Named};
use blockpool_disk::{Head, Switches, VmMarks};
use blockpool_store::{Description, Home};
use std::path::Path;
use std::time::{Duration, Instant};

const LOOK_EVERY: Duration = Duration::from_millis(200);
/// A name is free for a moment while one command takes it from another.
const HANDED_OVER_WITHIN: Duration = Duration::from_secs(30);

pub struct Restore {
    /// The disk's name in the backup.
    pub name: String,
    pub new_name: Option<String>,
    /// One of the disk's own.
    pub snapshot: Option<String>,
    /// A disk that had auto-reset needs this choice.
    pub auto_reset: Option<bool>,
    pub from: FromFolder,
    pub tolerance: Tolerance,
}

pub async fn restore_disk(operator: &Operator, restore: &Restore) -> Result<()> {
    let (claims, name) = (operator.claims(), restore.new_name.as_ref().unwrap_or(&restore.name));
    let (source, cant_restore) = (restore.source(operator), || format!("can't restore {}", restore.name));
    check_name(name)?;
    let disk =
        source.open(&restore.name, restore.snapshot.as_deref(), restore.reading()).await.with_context(cant_restore)?;
    check_size(disk.description.size_bytes)?;
    let auto_reset = restore.auto_reset_for(&disk).with_context(cant_restore)?;
    operator.ensure_enough_hosts().await?;
    operator.ensure_is_no_left_out_name(name).await?;
    let claim = Claim::to_make(restore.command()?);
    claims.make_way_for_volume(name, &claim).await?;
    let image = find_or_restore_image(operator, restore, &disk).await.with_context(cant_restore)?;
    let claimed = match &image {
        Some(image) => claims.take_for_clone(name, &claim, image, None).await?,
        None => claims.take(name, &claim).await?,
    };
    if *name != restore.name {
        operator.ensure_no_reader_awaits(&claimed, Heir::New).await?;
    }
    let copy = async { copy(operator, restore, &disk, &claimed, image).await.with_context(cant_restore) };
    let (description, head) = claims.or_undo(&claimed, copy).await?;
    operator.publish_disk(&claimed, &description, head).await?;
    disk.say_if_in_use(&restore.name);
    if let Some(Image { volume, .. }) = lacking_backing_image(operator, restore, &disk).await {
        notice(&format!(
            "if its VM uses it as a qcow2 overlay, it also needs image {volume}, which is gone; import {} as that image, \
             and give the overlay the new pinned name with `qemu-img rebase -u`",
            restore.from.folder.join(&*volume.name).display()
        ));
    }
    if auto_reset {
        notice(&format!(
            "it has auto-reset, so its VM's next boot discards what is restored; to keep that, run `blockpool disk \
             auto-reset {name} off`"
        ));
    }
    if disk.description.snapshots.iter().any(|it| !it.is_kept()) {
        notice("its snapshots are not restored; --snapshot makes a disk of one");
    }
    Ok(())
}

/// The backup's image that a qcow2 header in the disk names, if the cluster lacks it. On a raw disk the guest has written
/// that header, so it restores nothing (R33).
async fn lacking_backing_image(operator: &Operator, restore: &Restore, disk: &StoredDisk) -> Option<Image> {
    let (range, first) = disk.reader(None).next().await?.into_iter().next()?;
    let first = first.ok().filter(|_| range.start == 0)?;
    let backing = backing_file(&first[..])?;
    let image = restore.from.find(&restore.name).ok()?.1.into_iter().find(|image| refers_to(backing, image))?;
    let is_there = operator.image(&image.volume.name).await.is_ok_and(|now| now.id == image.id);
    (!is_there).then_some(image)
}

impl Restore {
    /// A disk may be restored for its content, or to serve again as a desktop that keeps nothing.
    fn auto_reset_for(&self, disk: &StoredDisk) -> Result<bool> {
        let (had_it, is_clone) = (disk.switches.auto_reset, disk.description.origin.is_some());
        ensure!(
            self.auto_reset.is_some() || !had_it,
            "it has auto-reset; add `--auto-reset off` to keep what the new disk holds, or `--auto-reset on` to have that \
             discarded at its VM's next boot and after each shutdown"
        );
        let can_have_it = had_it || is_clone && disk.description.home.is_none();
        ensure!(self.auto_reset != Some(true) || can_have_it, "only a layered clone can have auto-reset");
        Ok(self.auto_reset.unwrap_or(false))
    }

    /// The new disk may be the last copy of these writes, and no takeover of the old one takes it back.
    fn reading(&self) -> Tolerance {
        Tolerance { takes_any_rescue: true, ..self.tolerance }
    }

    fn source<'a>(&'a self, operator: &'a Operator) -> Source<'a> {
        let is_own = operator.folder.as_ref().is_some_and(|array| is_same_folder(array, &self.from.folder));
        Source::Folder(&self.from, is_own.then_some(&operator.etcd))
    }

    /// As a claim records it.
    fn command(&self) -> Result<String> {
        let names = if self.new_name.is_some() { format!("--as NAME {}", self.name) } else { "NAME".into() };
        let snapshot = self.snapshot.as_ref().map(|name| format!(" --snapshot {name}")).unwrap_or_default();
        let switch = self.auto_reset.map_or("", |is_on| if is_on { " --auto-reset on" } else { " --auto-reset off" });
        Ok(format!("disk restore {names}{snapshot}{switch}{}{}", self.from.options()?, self.tolerance.options()))
    }
}

async fn copy(
    operator: &Operator,
    restore: &Restore,
    disk: &StoredDisk,
    claimed: &Claimed,
    origin: Option<Image>,
) -> Result<(Description, Head)> {
    let (claims, source, size_bytes) = (operator.claims(), restore.source(operator), disk.description.size_bytes);
    let is_plain = disk.description.home.is_some();
    // A home volume holds the image's blocks too, and so does a disk that has lost its image.
    let image = async |disk: &StoredDisk| match &origin {
        None => source.image_of(disk).await,
        Some(origin) => CheckedImage::open_if_any(&Storage::of(claims.array), is_plain.then_some(origin)).await,
    };
    let home = match is_plain {
        true => Some(Home { volume: claims.make_unfilled(claimed, size_bytes).await?, adopted: 0..0 }),
        false => None,
    };
    let description = Description { origin: origin.clone(), home, ..Description::blank(size_bytes) };
    let mut folder = NewFolder::begin(claims.array, claimed.disk_id(), description.clone()).await?;
    let (name, snapshot) = (&restore.name, restore.snapshot.as_deref());
    let moment = Moment { source, name, snapshot, tolerance: restore.reading(), bars: operator.bars };
    let write = async |blocks: Vec<_>| {
        for (range, block) in blocks {
            folder.write(range, block).await?;
        }
        Ok(())
    };
    match moment.read_with(disk, image, "copying", write).await {
        Err(error) if error.is::<Overtaken>() => {
            bail!("it has changed while it was read, so that folder is no snapshot")
        }
        read => read?,
    }
    let switches = Switches { auto_reset: restore.auto_reset_for(disk)?, ..disk.switches };
    // No later user may boot from what it holds, and no auto-reset may take it from under its overlay.
    let marks =
        VmMarks { used: switches.auto_reset, overlaid: switches.auto_reset && disk.is_overlaid, ..VmMarks::default() };
    let head = operator.bars.while_checking(&claimed.name, folder.publish_with(switches, marks)).await?;
    if let Some(home) = &description.home {
        claims.finish_filling(&home.volume).await?;
    }
    Ok((description, head))
}

/// An image of the cluster with exactly the content of the disk's origin. If something else has the origin's name, the
/// restored image has the origin's identity after that name. A damaged one is not restored, so that nobody clones it.
async fn find_or_restore_image(operator: &Operator, restore: &Restore, disk: &StoredDisk) -> Result<Option<Image>> {
    let (Some(origin), Storage::Backup(backup)) = (&disk.description.origin, &disk.storage) else { return Ok(None) };
    let (old, array) = (&origin.volume, Storage::of(&operator.array));
    let names = [old.to_string(), format!("{:.KEPT_NAME_CHARS$}.{}", old.name, old.id)];
    for name in &names {
        if let Ok(image) = operator.image(name).await
            && image.id == origin.id
        {
            match operator.ensure_unchanged(&image).await {
                Ok(()) => return Ok(Some(image)),
                Err(_) if matches!(operator.array.mishap(&image.volume).await, Ok(Some(_))) => {}
                Err(error) => ensure!(
                    restore.tolerance.skips_bad_blocks || restore.from.image.is_some(),
                    "{error:#}, or to do without it, name an exact copy with --image or add --skip-bad-blocks"
                ),
            }
        }
    }
    let file = restore.from.place_image(backup, origin)?;
    let wanted = CheckedImage::open(&disk.storage, origin).await.context("name an exact copy with --image")?;
    let if_wanted = async |image: Image| {
        let found = CheckedImage::open(&array, &image).await?;
        anyhow::Ok((found.has_content_of(&wanted).await && found.bad_blocks().await.is_empty()).then_some(image))
    };
    // `--reuse-name` is the operator's word for the disk's name, and not for the image's plain one.
    for (name, reuse) in names.iter().zip([NameReuse::Refuse, operator.name_reuse]) {
        // In this order, since another restore's import claims the name before it makes the volume.
        let has_volume = operator.array.has(name).await?;
        match operator.etcd.name(name).await?.map(|found| found.named) {
            Some(Named::Image(image)) => match if_wanted(image).await {
                Ok(None) | Err(_) => continue,
                found => return found,
            },
            Some(Named::Disk(_)) => continue,
            None if has_volume && operator.array.has(name).await? => continue,
            Some(Named::Claimed(_)) | None => {}
        }
        let bad_blocks: u64 = wanted.bad_blocks().await.iter().map(|range| range.end - range.start).sum();
        if bad_blocks > 0 {
            let differs = format!("{} doesn't hold what its image {old} did", file.display());
            // With so many it is not damaged, but another image.
            ensure!(bad_blocks <= wanted.blocks() / 4, "{differs}; name an exact copy with --image");
            ensure!(
                restore.tolerance.skips_bad_blocks,
                "{differs}; name an exact copy with --image, or to have all other blocks, add --skip-bad-blocks"
            );
            notice(&format!("{differs}, so the disk gets its own copy of the sound blocks"));
            return Ok(None);
        }
        match operator.import_image_with(name, &file, &Declared::AS_IT_IS, reuse).await {
            Err(error) if error.is::<UsedName>() && *name == names[0] => continue,
            Err(error) if error.is::<Contested>() || error.is::<AlreadyExists>() => {
                if !await_import(operator, name, &file).await? {
                    return Err(error);
                }
            }
            imported => imported.with_context(|| format!("its image {old} is gone, and can't be restored"))?,
        }
        notice(&format!("the disk's image {old} was gone, and has been restored as {name} with a new pinned name"));
        let imported = if_wanted(operator.image(name).await?).await?;
        return imported.map(Some).with_context(|| format!("{} has changed while it was read", file.display()));
    }
    bail!("its image {old} is gone, and something else has its names")
}

/// A restore of another clone of the image takes this one's import for an interrupted one, and does it instead.
/// False if some other command has the name.
async fn await_import(operator: &Operator, name: &str, file: &Path) -> Result<bool> {
    let (command, mut claimed_at, mut has_said) = (import_command(file, &Declared::AS_IT_IS)?, Instant::now(), false);
    loop {
        match operator.etcd.name(name).await?.map(|found| found.named) {
            Some(Named::Claimed(claim)) if is_same_command(&claim.command, &command) => claimed_at = Instant::now(),
            Some(named) => return Ok(matches!(named, Named::Image(_))),
            None => ensure!(claimed_at.elapsed() < HANDED_OVER_WITHIN, "the other restore of {name} has failed"),
        }
        if !std::mem::replace(&mut has_said, true) {
            notice(&format!("waiting for another restore to bring {name} back; if that is interrupted, repeat it"));
        }
        tokio::time::sleep(LOOK_EVERY).await;
    }
}
