//! Opening a disk as its folder alone gives it (S10), and refusing one that is known to be older than it was (D3).

use super::BLOCK;
use super::backup::{Found, FromFolder};
use super::own_array::if_etcd_answers;
use crate::folders::{Backup, Blocks, CheckedImage, Pieces, Reader, Storage, page_cache};
use crate::upgrade::{OldContent, OldPieces, ensure_no_saved_logs};
use crate::{Operator, notice};
use anyhow::{Context, Result, bail, ensure};
use blockpool_block::{Block, BlockRange, DiskId, Image};
use blockpool_cluster::etcd::Etcd;
use blockpool_disk::{Head, HeadFormat, Switches, Tenure, Witness};
use blockpool_store::{
    self as store, Description, End, Export, Io, PageCache, Piece, Position, Records, Salvage, Settings, View,
};
use futures::future::OptionFuture;
use std::time::{Duration, Instant};

/// A new owner logs what it has inherited at once. One that takes longer is stuck, or the folder is a copy.
const INHERITED_LOG_WITHIN: Duration = Duration::from_secs(30);
const LOOK_AGAIN_EVERY: Duration = Duration::from_millis(250);

/// Where a disk is read.
#[derive(Clone, Copy)]
pub enum Source<'a> {
    Cluster(&'a Operator),
    /// This needs no host and no etcd. One is given only if the folder is its cluster's array.
    Folder(&'a FromFolder, Option<&'a Etcd>),
}

/// What the operator does without, to have the rest.
#[derive(Clone, Copy, Default)]
pub struct Tolerance {
    /// They become zeros.
    pub skips_bad_blocks: bool,
    /// The latest state that can be opened will do, although the disk is known to have had a later one.
    pub allows_older: bool,
    /// It ends at an interim rescue too, although a later reader may not.
    pub takes_any_rescue: bool,
}

/// What is read of a home volume.
#[derive(Clone, Copy, PartialEq)]
enum Reach {
    Content,
    /// Also where the disk has zeros or its image.
    WholeVolume,
}

pub(super) struct StoredDisk {
    pub storage: Storage,
    pub description: Description,
    pub switches: Switches,
    pub is_overlaid: bool,
    pub content: Content,
}

pub(super) enum Content {
    Folder(Box<Head>, View),
    Snapshot(View),
    Old(Box<OldContent>),
}

pub(super) enum AnyPieces<'a> {
    Folder(Box<Export<'a>>),
    Old(OldPieces<'a>),
}

impl Source<'_> {
    /// A folder's reads fail by themselves.
    pub async fn unless_array_fails<T>(self, work: impl Future<Output = Result<T>>) -> Result<T> {
        match self {
            Source::Cluster(operator) => crate::unless_array_fails(&operator.array, work).await,
            Source::Folder(..) => work.await,
        }
    }

    pub(super) async fn open(self, name: &str, snapshot: Option<&str>, tolerance: Tolerance) -> Result<StoredDisk> {
        self.open_for(Reach::Content, name, snapshot, tolerance).await
    }

    pub(super) async fn open_to_check(self, name: &str) -> Result<StoredDisk> {
        self.open_for(Reach::WholeVolume, name, None, Tolerance::default()).await
    }

    async fn open_for(
        self,
        reach: Reach,
        name: &str,
        snapshot: Option<&str>,
        tolerance: Tolerance,
    ) -> Result<StoredDisk> {
        let (mut disk, images) = match self {
            Source::Cluster(operator) => {
                let record = operator.disk(name).await?;
                // Reads of a folder outwait a missing array.
                operator.array.probe().await?;
                let witness = operator.etcd.furthest_witness(record.id).await?;
                let disk = open_folder(Storage::of(&operator.array), record.id, witness, tolerance, reach).await?;
                (disk, Vec::from_iter(record.origin))
            }
            Source::Folder(from, etcd) => open_in(from, etcd, name, tolerance, reach).await?,
        };
        if let Some(name) = snapshot {
            disk = disk.into_snapshot(name).await?;
        }
        // The image may have been indexed after the disk was cloned.
        if let Some(origin) = &mut disk.description.origin {
            origin.index = origin.index.or(images.iter().find(|image| image.id == origin.id).and_then(|it| it.index));
        }
        Ok(disk)
    }

    pub(super) async fn image_of(self, disk: &StoredDisk) -> Result<Option<CheckedImage>> {
        let Description { origin, home, .. } = &disk.description;
        match (self.open_image(disk, origin.as_ref()).await, self, origin, home) {
            (Err(_), Source::Cluster(_), Some(origin), Some(home)) => {
                CheckedImage::open_or_copy(&disk.storage, origin, Some(&home.volume)).await.map(Some)
            }
            (opened, ..) => opened,
        }
    }

    pub(super) async fn open_image(self, disk: &StoredDisk, origin: Option<&Image>) -> Result<Option<CheckedImage>> {
        if let (Source::Folder(from, _), Storage::Backup(backup), Some(origin)) = (self, &disk.storage, origin) {
            from.place_image(backup, origin)?;
        }
        CheckedImage::open_if_any(&disk.storage, origin).await
    }
}

async fn open_in(
    from: &FromFolder,
    etcd: Option<&Etcd>,
    name: &str,
    tolerance: Tolerance,
    reach: Reach,
) -> Result<(StoredDisk, Vec<Image>)> {
    let (backup, (found, images)) = (Backup::open(&from.folder)?, from.find(name)?);
    let storage = Storage::Backup(backup.clone());
    let disk = match found {
        Found::Folder(id) => {
            let witness = OptionFuture::from(etcd.map(|etcd| if_etcd_answers(etcd.furthest_witness(id)))).await;
            let disk = open_folder(storage, id, witness.flatten().flatten(), tolerance, reach).await?;
            match &disk.description.home {
                Some(home) => from.place_volume(&backup, &home.volume, home.adopted.is_empty())?,
                None => ensure!(from.volume.is_none(), "it is layered and has no volume, so leave --volume out"),
            }
            disk
        }
        Found::Old(old) => {
            ensure_no_saved_logs(&from.folder)?;
            // A linked clone's file goes on beyond the disk's end, and is never a LUN.
            if !old.is_linked || from.volume.is_some() {
                from.place_volume(&backup, &old.volume, false)?;
            }
            let content = old.open(&storage).await?;
            ensure!(
                from.trusts_files || !old.has_unlisted_data(&storage, &content).await?,
                "its volume has writes that its redo log lacks, as when it is copied later; if you know that both are of \
                 one instant, add --trust-files"
            );
            let content = Content::Old(content.into());
            StoredDisk { storage, description: old.description(), switches: old.switches, is_overlaid: false, content }
        }
    };
    Ok((disk, images))
}

async fn open_folder(
    storage: Storage,
    id: DiskId,
    witness: Option<Witness>,
    tolerance: Tolerance,
    reach: Reach,
) -> Result<StoredDisk> {
    // Whatever shows a later epoch is read before the head, since a head that is in use only ever rises.
    let written_in = store::latest_epoch(&storage, id).await;
    let mut head = storage.head(id).await?;
    let is_head_old = written_in?.is_some_and(|it| it.number > head.epoch.number)
        || witness.as_ref().is_some_and(|it| it.head.supersedes(head.epoch));
    let (cache, drained, mut doubted) = (page_cache(), witness.and_then(|witness| witness.drained), None);
    let terms = Terms { reach, tolerance, is_copy: matches!(storage, Storage::Backup(_)) };
    let began = Instant::now();
    let (view, lack) = loop {
        ensure!(
            head.tenure != Tenure::Deleted || tolerance.allows_older,
            "it has been deleted or released; to take what is left of it, add --allow-older"
        );
        let mut found = find_state(&storage, &cache, id, &head, drained, terms).await;
        if tolerance.allows_older && matches!(found, Err(store::Error::Array(_))) {
            found = find_state(&Salvage(&storage), &cache, id, &head, drained, terms).await;
        }
        // An owner may have gone on, and deleted what was just found. Damage looks the same twice.
        let finding = Some((head.epoch, found.as_ref().map(|(_, lack)| *lack).map_err(Clone::clone)));
        // A later owner deletes the epoch's records too, so that it seems to have written nothing.
        let is_beyond_base = matches!(&found, Ok((view, None)) if view.position() > head.base);
        let now = if is_beyond_base { head.clone() } else { storage.head(id).await? };
        let is_settled = now == head || head.owner().is_none();
        let awaits_owner = matches!(found, Ok((_, Some(Lack::Inherited)))) && !tolerance.allows_older;
        if awaits_owner && began.elapsed() < INHERITED_LOG_WITHIN {
            tokio::time::sleep(LOOK_AGAIN_EVERY).await;
        } else if matches!(found, Ok((_, None))) && is_settled || finding == doubted {
            break found?;
        }
        (doubted, head) = (finding, now);
    };
    if lack.is_some() || is_head_old {
        let finding = if lack == Some(Lack::MaybeRecords) && !is_head_old {
            "its folder, which the preview of 0.3.0 wrote, is either a sound snapshot from the seconds after a host's \
             first write to it, or a copy that was not made at one instant and may lack writes"
        } else if lack == Some(Lack::Sign) && !is_head_old {
            "its folder is either a sound snapshot of an array that was too full for a new file, or a copy that was not \
             made at one instant and may lack writes"
        } else if lack == Some(Lack::Inherited) && !is_head_old {
            "it has just changed hands, and its new owner has not yet logged writes that an earlier export may have had"
        } else {
            "its folder is damaged, or was not copied at one instant, and lacks writes that it once had"
        };
        ensure!(tolerance.allows_older, "{finding}; to export or restore what is left, add --allow-older");
        notice(finding);
    }
    let (description, switches, is_overlaid) = (view.description().clone(), head.switches, head.marks.overlaid);
    Ok(StoredDisk { storage, description, switches, is_overlaid, content: Content::Folder(head.into(), view) })
}

#[derive(Clone, Copy)]
struct Terms {
    reach: Reach,
    tolerance: Tolerance,
    /// The folder was named by `--from`, so it may have been copied file by file.
    is_copy: bool,
}

/// What shows that a folder has had more than it has.
#[derive(Clone, Copy, PartialEq)]
enum Lack {
    Position(Position),
    Records,
    /// Under a head of the first format, no file says whether there have been records.
    MaybeRecords,
    /// It has no file of its head's epoch. Either a slow copy has missed them all, or the array took none.
    Sign,
    /// Its owner has yet to log writes that a stopped holder had rescued.
    Inherited,
}

/// The latest state that no takeover goes back behind (S4). Of a folder that lacks something, it is the latest of all.
async fn find_state(
    io: &impl Io,
    cache: &PageCache,
    id: DiskId,
    head: &Head,
    witnessed: Option<Position>,
    Terms { reach, tolerance, is_copy }: Terms,
) -> store::Result<(View, Option<Lack>)> {
    // This comes first, since an end that was found before the first record may lack what that has.
    let has_passed_rescue = head.inherits_log && store::has_passed_rescue(io, id, head.epoch, head.base).await?;
    let End { view: end, lost, .. } = store::find_end(io, cache, id, head.epoch, head.base, witnessed).await?;
    let is_rescued = end.position() > head.base && end.position().is_rescue();
    let ends_at_rescue = is_rescued && (tolerance.takes_any_rescue || store::has_holder_stopped(io, &end).await?);
    if lost.is_some() || head.tenure == Tenure::Deleted || ends_at_rescue {
        return Ok((end, lost.map(Lack::Position)));
    }
    if tolerance.takes_any_rescue {
        let extended = store::extend_by_spare(io, end.clone(), head.epoch).await?;
        if extended.position() != end.position() {
            return Ok((extended, None));
        }
    }
    if has_passed_rescue {
        return Ok((end, Some(Lack::Inherited)));
    }
    let counted = match store::find_records(io, &end, head.epoch).await? {
        // A closed disk's checkpoint counts only by becoming the next base (S14).
        _ if head.tenure == Tenure::Closed => head.base,
        Records::Newest(position) => position,
        Records::NoSign if head.format == HeadFormat::First && end.position() > head.base => {
            let is_last = end.is_before_any_sweep(io, Settings::default()).await?;
            return Ok((end, (!is_last).then_some(Lack::MaybeRecords)));
        }
        // A command on the array itself reads the head again instead. A lone owner makes no records (S15).
        Records::NoSign if is_copy && head.format == HeadFormat::Third && !head.is_alone => {
            return Ok((end, (!is_rescued).then_some(Lack::Sign)));
        }
        Records::NoneYet | Records::NoSign => head.base,
        Records::Lost if is_rescued => return Ok((end, None)),
        Records::Lost => return Ok((end, Some(Lack::Records))),
    };
    if is_rescued && reach == Reach::Content {
        notice(
            "the disk is changing hands, and a rescue file may have later writes; to have those, drain or restore it",
        );
    }
    // No file shows that a write-back has begun, and only the last checkpoint explains all that it may have written.
    let is_whole_volume = reach == Reach::WholeVolume && end.description().home.is_some() && head.owner().is_some();
    let counted =
        if is_whole_volume { end.last_finished_checkpoint(io, counted).await?.unwrap_or(counted) } else { counted };
    Ok((store::open_counted(io, &end, counted).await?, None))
}

impl StoredDisk {
    pub async fn open_snapshot(&self, name: &str) -> Result<View> {
        let (Content::Folder(_, now), Some(snapshot)) =
            (&self.content, self.description.snapshot(name).filter(|it| !it.is_kept()))
        else {
            bail!("it has no snapshot {name:?}");
        };
        let view = View::open(&self.storage, &page_cache(), now.disk(), snapshot.position).await;
        view.with_context(|| format!("its snapshot {name:?} can't be opened"))
    }

    async fn into_snapshot(self, name: &str) -> Result<StoredDisk> {
        let view = self.open_snapshot(name).await?;
        let description = Description { snapshots: Vec::new(), ..view.description().clone() };
        Ok(StoredDisk { description, content: Content::Snapshot(view), ..self })
    }

    /// It leaves out the unwritten blocks, unless the image has them.
    pub fn reader(&self, image: Option<CheckedImage>) -> Reader<'_, AnyPieces<'_>> {
        let pieces = match &self.content {
            Content::Folder(_, view) | Content::Snapshot(view) => AnyPieces::Folder(Export::new(view).into()),
            Content::Old(content) => AnyPieces::Old(content.pieces()),
        };
        Reader::new(&self.storage, pieces, image)
    }

    pub fn position(&self) -> Option<Position> {
        if let Content::Folder(_, view) | Content::Snapshot(view) = &self.content {
            Some(view.position())
        } else {
            None
        }
    }

    /// No fingerprint would show a volume of version 0.2.0 that is still being written.
    pub fn ensure_is_at_rest(&self) -> Result<()> {
        match (&self.content, &self.storage) {
            (Content::Old(_), Storage::Backup(backup)) => backup.ensure_unchanged(),
            _ => Ok(()),
        }
    }

    /// Write-back may change such blocks while they are read.
    pub fn has_unchecked_blocks(&self) -> bool {
        self.description.home.as_ref().is_some_and(|home| !home.adopted.is_empty())
    }

    /// Whether hosts may hold writes that the folder lacks.
    pub fn is_open(&self) -> bool {
        matches!(&self.content, Content::Folder(head, _) if head.tenure != Tenure::Closed)
    }

    /// Whether it ends at a rescue. A takeover that began before that was whole goes on from an earlier state.
    pub fn may_be_passed_over(&self) -> bool {
        matches!(&self.content, Content::Folder(head, view) if view.position().is_rescue() && view.position() > head.base)
    }

    pub fn say_if_in_use(&self, name: &str) {
        if self.is_open() {
            notice(&format!(
                "{name} was in use, so this is the disk as after a power cut: it may lack its last writes"
            ));
        }
    }
}

impl Tolerance {
    pub(super) fn apply(self, blocks: Blocks) -> Result<Vec<(BlockRange, Block)>> {
        let judge = |(range, block): (BlockRange, store::Result<Block>)| {
            let lost = |why| {
                format!("{} bytes at byte {} are lost: {why}", (range.end - range.start) * BLOCK, range.start * BLOCK)
            };
            match block {
                Ok(block) => return Ok((range, block)),
                Err(why) if self.skips_bad_blocks => notice(&format!("{}; they become zeros", lost(why))),
                Err(why) => bail!("{}; to have all other blocks, add --skip-bad-blocks", lost(why)),
            }
            Ok((range, Block::ZERO))
        };
        blocks.into_iter().map(judge).collect()
    }

    /// As a claim records them.
    pub(super) fn options(self) -> String {
        let options = [(self.skips_bad_blocks, " --skip-bad-blocks"), (self.allows_older, " --allow-older")];
        options.into_iter().filter_map(|(is_set, option)| is_set.then_some(option)).collect()
    }
}

impl Pieces for AnyPieces<'_> {
    async fn next(&mut self, storage: &Storage) -> Option<Vec<(BlockRange, store::Result<Piece>)>> {
        match self {
            AnyPieces::Folder(export) => Export::next(export, storage).await,
            AnyPieces::Old(pieces) => pieces.next(storage).await,
        }
    }
}
