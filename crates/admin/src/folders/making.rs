//! A new disk's folder, which is built as a draft and then renamed into place (D10).

use super::reading::page_cache;
use super::storage::Storage;
use anyhow::{Result, ensure};
use blockpool_array::Array;
use blockpool_block::{ArrayError, Block, BlockRange, DiskId, Folder, FolderOp, FolderResult, Volume};
use blockpool_disk::{Head, Switches, VmMarks};
use blockpool_store::{self as store, Cut, Description, Epoch, HomeOp, Io, Purpose, Settings, View, Writer};

/// 64 MiB, as in a host's batches (D5).
const BATCH_ENTRIES: usize = 16 << 10;
/// A plain disk is written back after so many batches, so it takes at most 1 GiB more than its volume.
const BATCHES_PER_WRITE_BACK: u64 = 16;

/// A disk with no written blocks. A home volume must hold what the description says already.
///
/// After an error the caller removes [`Folder::Draft`] and [`Folder::Disk`], and never uses the id again.
pub async fn make_folder(array: &Array, disk: DiskId, description: Description, switches: Switches) -> Result<Head> {
    let needs_upkeep = is_adopted(&description);
    let epoch = Epoch { number: 1, nonce: rand::random() };
    let base = store::create(&Storage::of(array), disk, epoch, description).await?;
    publish(array, disk, Head { switches, needs_upkeep, ..Head::first(epoch, base) }).await
}

fn is_adopted(description: &Description) -> bool {
    description.home.as_ref().is_some_and(|home| !home.adopted.is_empty())
}

async fn publish(array: &Array, disk: DiskId, head: Head) -> Result<Head> {
    array.folder(FolderOp::Close { folder: Folder::Draft(disk) }).await?;
    array.folder(FolderOp::Publish { disk, head: head.name() }).await?;
    Ok(head)
}

/// Like [`make_folder`], for a disk that begins with written blocks.
pub struct NewFolder {
    array: Array,
    draft: Draft,
    epoch: Epoch,
    writer: Writer,
    cut: Cut,
    batches: u64,
}

impl NewFolder {
    pub async fn begin(array: &Array, disk: DiskId, description: Description) -> Result<NewFolder> {
        let (draft, nonce) = (Draft(Storage::of(array)), rand::random());
        let base = store::create(&draft, disk, Epoch { number: 0, nonce }, description).await?;
        let epoch = Epoch { number: 1, nonce };
        let writer = Writer::new(View::open(&draft, &page_cache(), disk, base).await?, epoch, Settings::default());
        Ok(NewFolder { array: array.clone(), draft, epoch, writer, cut: Cut::new(0), batches: 0 })
    }

    /// Only zeros may span more than one block.
    pub async fn write(&mut self, range: BlockRange, block: Block) -> Result<()> {
        assert!(block.is_zero() || range.end - range.start == 1);
        match block.is_zero() {
            true => self.cut.zero(range),
            false => self.cut.write(range.start, block),
        }
        if self.cut.entries() >= BATCH_ENTRIES {
            self.append().await?;
            if self.batches.is_multiple_of(BATCHES_PER_WRITE_BACK) {
                self.settle().await?;
            }
        }
        Ok(())
    }

    /// Reads everything back first.
    pub async fn publish(self, switches: Switches) -> Result<Head> {
        self.publish_with(switches, VmMarks::default()).await
    }

    pub async fn publish_with(mut self, switches: Switches, marks: VmMarks) -> Result<Head> {
        self.append().await?;
        self.settle().await?;
        let (disk, base) = (self.writer.view().disk(), self.writer.view().position());
        let report = store::check(&self.draft, &View::open(&self.draft, &page_cache(), disk, base).await?).await?;
        ensure!(report.is_clean(), "the array doesn't give back what was just written to it");
        let needs_upkeep = is_adopted(self.writer.view().description());
        publish(&self.array, disk, Head { switches, marks, needs_upkeep, ..Head::first(self.epoch, base) }).await
    }

    async fn append(&mut self) -> Result<()> {
        if self.cut.entries() > 0 {
            self.writer.append(&self.draft, &std::mem::take(&mut self.cut)).await?;
            self.batches += 1;
        }
        Ok(())
    }

    /// Does all upkeep. Nobody else knows a draft, so each of its positions counts at once.
    async fn settle(&mut self) -> Result<()> {
        let NewFolder { draft, writer, .. } = self;
        writer.checkpoint(draft).await?;
        // An adopted volume is not the draft's own, so only a host may write it (S13).
        while !is_adopted(writer.view().description())
            && let Some(job) = writer.upkeep(writer.view().position(), true)
        {
            writer.commit(draft, &job.run(draft).await?).await?;
        }
        store::delete_unneeded(draft, self.epoch, writer.view()).await?;
        Ok(())
    }
}

/// Turns what the store asks of a disk's folder to its draft.
struct Draft(Storage);

impl Io for Draft {
    async fn folder(&self, mut op: FolderOp, purpose: Purpose) -> FolderResult {
        use FolderOp::*;
        if let ListFiles { folder }
        | Create { folder, .. }
        | Write { folder, .. }
        | Flush { folder, .. }
        | Read { folder, .. }
        | ReadBack { folder, .. }
        | Length { folder, .. }
        | Rename { folder, .. }
        | Delete { folder, .. } = &mut op
        {
            *folder = Folder::Draft(folder.disk());
        }
        self.0.folder(op, purpose).await
    }

    async fn end_of_hole(&self, volume: &Volume, start: u64) -> u64 {
        self.0.end_of_hole(volume, start).await
    }

    async fn home(&self, volume: &Volume, op: HomeOp, purpose: Purpose) -> Result<Vec<Block>, ArrayError> {
        self.0.home(volume, op, purpose).await
    }

    async fn compute<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        self.0.compute(work).await
    }
}
