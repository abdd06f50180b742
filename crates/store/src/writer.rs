//! One epoch's batches and checkpoints (S3).

use crate::batch::{self, Draft};
use crate::checkpoint::{Checkpoint, Segment, merge_from};
use crate::codec::Codec;
use crate::cut::{Contents, Cut};
use crate::description::{Change, Description};
use crate::error::{Error, Result};
use crate::file::{FileId, Kind};
use crate::files::Files;
use crate::header::{Body, Header, MAX_TAIL_BATCHES};
use crate::io::{Io, Purpose};
use crate::log::Log;
use crate::map::{Map, Source};
use crate::named::Named;
use crate::output::Output;
use crate::position::{Epoch, Position};
use crate::settings::Settings;
use crate::snapshot::Snapshot;
use crate::staging::{Staged, Stager};
use crate::upkeep::{Chore, Job, Prepared, Progress, Ticket, is_cleaning_due, merge};
use crate::view::{State, View};
use blockpool_block::{DiskId, Folder, Invariant, SECTOR_BYTES, Set, require};
use std::sync::{Arc, Weak};

/// Makes the draft folder and its first checkpoint. Publish it with a head whose base is the result.
///
/// Later epochs must have higher numbers. After an error, call it again with the same arguments.
pub async fn create(io: &impl Io, disk: DiskId, epoch: Epoch, description: Description) -> Result<Position> {
    description.check_new()?;
    let files = Files { io, folder: Folder::Draft(disk), purpose: Purpose::Logging };
    files.make_draft().await?;
    let header =
        Header { sequence: 0, trail: Vec::new(), body: Body::Checkpoint(Checkpoint::empty(description).into()) };
    let batch =
        Log::new(epoch, Settings::default()).write(files, Draft::new(header, Vec::new(), Vec::new()), None).await?;
    Ok(batch.position)
}

/// Writes one epoch's batches, one at a time. Never make a second writer for an epoch.
///
/// A call that succeeds has written durably and read back (D2), and gives the view at the new mark. After an error, or if a
/// call was dropped, make any call again. What the failed one wrote may be in the folder, whole, until then.
pub struct Writer {
    view: View,
    base_sequence: u64,
    log: Log,
    job: Weak<Ticket>,
    last_chore: Chore,
    is_last_job_committed: bool,
    fingerprinting: Progress,
    /// Only the next round of [`Writer::make_room`] can drop that segment.
    last_round_left_segment: bool,
    /// The snapshot of a revert that has yet to be written.
    reverting_to: Option<View>,
    /// What the job's commit was writing after this position when it met a full array.
    unfinished_commit: Option<(Position, Checkpoint)>,
}

impl Writer {
    pub fn new(base: View, epoch: Epoch, settings: Settings) -> Writer {
        Writer {
            base_sequence: base.sequence(),
            view: base,
            log: Log::new(epoch, settings),
            job: Weak::new(),
            last_chore: Chore::BEFORE_WRITE_BACK,
            is_last_job_committed: false,
            fingerprinting: Progress::default(),
            last_round_left_segment: false,
            reverting_to: None,
            unfinished_commit: None,
        }
    }

    /// For a caller that numbers each epoch's writes anew, and has this number for the base. With the number of the
    /// earlier epoch, a checkpoint would seem to have a spare copy's writes (S16).
    pub fn numbered_from(self, base_sequence: u64) -> Writer {
        Writer { base_sequence, ..self }
    }

    pub fn view(&self) -> &View {
        &self.view
    }

    /// What holds between any two calls, also after one has failed.
    pub fn check_invariants(&self) -> Invariant {
        let State { trail, tail, rescues, settled_below, .. } = &*self.view.0;
        require(trail.is_sorted_by(|older, newer| older < newer), "positions only rise")?;
        require(trail.len() == 1 + tail.len() + rescues.len(), "a trail is a checkpoint and all that follows it")?;
        require(tail.len() <= MAX_TAIL_BATCHES, "D5: a takeover reads a bounded tail")?;
        require(self.log.writes_after(self.view.position()), "S3: the next batch goes behind the mark")?;
        // The base's bound is that of another epoch's writer.
        if self.view.position().epoch != self.log.numbers.epoch {
            return Ok(());
        }
        let unsettled = self.job.upgrade().map_or(self.log.numbers.next(), |ticket| ticket.first_number);
        let unsettled = self.log.reservations.lowest().map_or(unsettled, |staged| staged.min(unsettled));
        require(*settled_below <= unsettled, "S11: no file is settled that a job or a later batch may write")
    }

    /// Writes a checkpoint first if one is due.
    pub async fn append(&mut self, io: &impl Io, cut: &Cut) -> Result<View> {
        self.append_with(io, cut, self.log.settings.codec).await
    }

    pub async fn append_with(&mut self, io: &impl Io, cut: &Cut, codec: Codec) -> Result<View> {
        self.prepare_append(io, cut).await?;
        let (contents, data) = Contents::pack(io, &cut.to_vec(), codec).await;
        let draft = Draft::new(self.header_for(cut, contents), data, Vec::new());
        self.write(io, draft.echoing(&self.view.0.echoes), None).await
    }

    pub fn stager(&self) -> Stager {
        let Log { numbers, reservations, settings, .. } = &self.log;
        Stager {
            disk: self.view.disk(),
            numbers: numbers.clone(),
            reservations: reservations.clone(),
            settings: *settings,
        }
    }

    /// Like `append`, but it writes only the headers. If what was staged is of no use any more, it writes the blocks
    /// again, uncompressed. After an error, go on with `append`.
    pub async fn append_staged(&mut self, io: &impl Io, cut: &Cut, staged: Staged) -> Result<View> {
        let prepared = self.prepare_append(io, cut).await;
        if prepared.is_err() || !staged.is_of(cut) || !self.log.may_go_on_in(staged.reservation.file) {
            self.stager().discard(io, staged).await;
            prepared?;
            return self.append_with(io, cut, Codec::Raw).await;
        }
        let Staged { reservation, contents, blocks, .. } = staged;
        let draft = Draft::for_staged(self.header_for(cut, contents), blocks);
        self.write(io, draft.echoing(&self.view.0.echoes), Some(reservation.file)).await
    }

    fn header_for(&self, cut: &Cut, contents: Contents) -> Header {
        Header { sequence: cut.sequence, trail: self.view.0.trail.clone(), body: Body::Batch(contents) }
    }

    async fn prepare_append(&mut self, io: &impl Io, cut: &Cut) -> Result<()> {
        if cut.entries() > Cut::MAX_ENTRIES {
            return Error::refused(format!("a batch takes {} entries, and not {}", Cut::MAX_ENTRIES, cut.entries()));
        }
        if cut.end() > self.view.description().blocks() {
            return Error::refused(format!("block {} is beyond the disk's end", cut.end() - 1));
        }
        if self.view.description().kept().is_some() {
            self.change(io, &Change::DeleteSnapshot { name: Snapshot::KEPT.into() }, self.sequence()).await?;
        }
        if self.is_checkpoint_due() {
            self.checkpoint(io).await?;
        }
        Ok(())
    }

    fn is_checkpoint_due(&self) -> bool {
        let (State { tail, rescues, .. }, settings) = (&*self.view.0, &self.log.settings);
        let is_long = tail.len() >= MAX_TAIL_BATCHES.min(settings.checkpoint_batches.into())
            || tail.iter().map(|batch| batch.entries).sum::<usize>() >= settings.checkpoint_entries as usize;
        (is_long && !planted!(TailUnbounded)) || !rescues.is_empty()
    }

    /// A rescue file brings writes with no checkpoint before them, so [`Snapshot::KEPT`] may still be listed.
    fn is_outwritten(&self, snapshot: &Snapshot) -> bool {
        snapshot.is_kept() && self.view.0.rescues.iter().any(|rescued| rescued.layer.is_some())
    }

    /// For closing a disk, and before a drain's write-back. It does nothing at a checkpoint.
    pub async fn checkpoint(&mut self, io: &impl Io) -> Result<View> {
        if self.view.position() == self.view.checkpoint() {
            return Ok(self.view.clone());
        }
        let checkpoint = self.with_tail(io, self.last_checkpoint(), self.frozen_layers()).await?;
        self.write_checkpoint(io, checkpoint, self.sequence()).await
    }

    /// Checks a change, and opens a revert's snapshot. It writes nothing, so the change may be given up if this fails.
    /// Once it has succeeded, [`change`](Writer::change) doesn't read that snapshot again.
    pub async fn prepare_change(&mut self, io: &impl Io, change: &Change) -> Result<()> {
        self.view.description().check_change(change)?;
        if let Change::Revert { name } = change {
            let snapshot = self.view.description().snapshot(name).expect("the change was checked");
            if self.is_outwritten(snapshot) {
                return Error::refused("the disk has been written since its reset");
            }
            if self.reverting_to.as_ref().map(View::position) != Some(snapshot.position) {
                self.reverting_to =
                    Some(self.view.open_snapshot(self.view.files(io, Purpose::Logging), snapshot).await?);
            }
        }
        Ok(())
    }

    /// Writes a checkpoint with another description. A revert or a reset ends the job that is running (D12).
    pub async fn change(&mut self, io: &impl Io, change: &Change, sequence: u64) -> Result<View> {
        self.prepare_change(io, change).await?;
        let mut checkpoint = match change {
            Change::Snapshot { name, id, unix_seconds } => {
                let position = self.checkpoint(io).await?.position();
                let mut checkpoint = self.last_checkpoint();
                let description = &mut checkpoint.description;
                if description.snapshot(name).is_none() {
                    description.snapshots.push(Snapshot {
                        name: name.clone(),
                        id: *id,
                        unix_seconds: *unix_seconds,
                        position,
                        size_bytes: description.size_bytes,
                        origin: description.origin.clone(),
                        files_below: self.files_below(position),
                    });
                }
                checkpoint
            }
            Change::DeleteSnapshot { name } => {
                let mut checkpoint = self.with_tail(io, self.last_checkpoint(), self.frozen_layers()).await?;
                checkpoint.description.snapshots.retain(|snapshot| !snapshot.is_named(name));
                // Its segments now count against the bound.
                checkpoint.may_have_freed_anything();
                checkpoint
            }
            Change::Grow { size_bytes } => {
                let mut checkpoint = self.with_tail(io, self.last_checkpoint(), self.frozen_layers()).await?;
                checkpoint.description.grow(*size_bytes);
                checkpoint
            }
            Change::Revert { .. } => {
                let then = self.reverting_to.as_ref().expect("the change was prepared");
                Checkpoint { allowed_bytes: 0, ..(*then.0.checkpoint).clone() }
            }
            Change::Reset { origin } => {
                let mut description = Description { origin: origin.clone(), ..self.view.description().clone() };
                description
                    .grow(origin.as_ref().map_or(0, |image| image.volume.size_bytes.next_multiple_of(SECTOR_BYTES)));
                Checkpoint::empty(description)
            }
        };
        let discards = matches!(change, Change::Revert { .. } | Change::Reset { .. });
        if discards {
            checkpoint.description.snapshots.clone_from(&self.view.description().snapshots);
            checkpoint.description.snapshots.retain(|snapshot| !self.is_outwritten(snapshot));
            checkpoint.logged_bytes = self.view.0.checkpoint.logged_bytes;
        }
        self.write_checkpoint(io, checkpoint, sequence).await?;
        self.reverting_to = None;
        if discards && !planted!(JobOutlivesReset) {
            self.end_job();
        }
        Ok(self.view.clone())
    }

    /// The job that is due, if any. Write-back is due only if the caller `may_write_home`.
    ///
    /// There is none while another job or its result exists, or until the last checkpoint counts (S13). Jobs see only
    /// what that checkpoint holds.
    pub fn upkeep(&mut self, counted: Position, may_write_home: bool) -> Option<Job> {
        let chore = Chore::next_due(
            &self.view.0.checkpoint,
            &self.log.settings,
            may_write_home,
            self.last_chore,
            self.has_write_back_failed(),
            &self.fingerprinting,
        )?;
        self.start(chore, counted, self.log.settings)
    }

    /// Whether the last job was a write-back whose work has not been committed.
    pub fn has_write_back_failed(&self) -> bool {
        self.last_chore == Chore::WriteBack && !self.is_last_job_committed
    }

    /// Like `upkeep`, for an array that is nearly full: a round of cleaning that leaves the disk no slack. With room
    /// for one checkpoint, it still drops the segments that are dead.
    ///
    /// Ask again after its commit, since a round doesn't see the batches after the last checkpoint. There is none once
    /// another would gain nothing.
    pub fn make_room(&mut self, counted: Position) -> Option<Job> {
        let settings = Settings { slack_bytes: 0, ..self.log.settings };
        let may_gain = self.view.position() != self.view.checkpoint()
            || is_cleaning_due(&self.view.0.checkpoint, &settings)
            || self.log.is_worth_leaving()
            || self.last_round_left_segment;
        let job = may_gain.then(|| self.start(Chore::Clean, counted, settings))??;
        self.last_round_left_segment = self.log.is_worth_leaving();
        self.log.leave_segment();
        Some(job)
    }

    fn start(&mut self, chore: Chore, counted: Position, settings: Settings) -> Option<Job> {
        if self.job.strong_count() > 0 || (counted < self.view.checkpoint() && !planted!(WritesBackUncounted)) {
            return None;
        }
        let job = Job::new(chore, &self.view, &self.log.numbers, settings, self.fingerprinting.clone());
        (self.job, self.last_chore, self.unfinished_commit) = (Arc::downgrade(job.ticket()), chore, None);
        self.is_last_job_committed = false;
        Some(job)
    }

    /// Writes the checkpoint that puts a job's work to use. It is refused after a revert or a reset.
    ///
    /// On a full array, keep the result and call this again, which writes the same bytes to the same place. The job's
    /// files can't be deleted before a later checkpoint counts, since a try that failed may be whole and name them.
    pub async fn commit(&mut self, io: &impl Io, prepared: &Prepared) -> Result<View> {
        if !self.job.ptr_eq(&Arc::downgrade(prepared.ticket())) {
            return Error::refused("the job's work has been used, or was for blocks that the disk has discarded");
        }
        let checkpoint = match self.unfinished_commit.take() {
            Some((after, checkpoint)) if after == self.view.position() => checkpoint,
            _ => {
                let mut checkpoint = self.last_checkpoint();
                prepared.apply(&mut checkpoint);
                self.with_tail(io, checkpoint, 0).await?
            }
        };
        let written = self.write_checkpoint(io, checkpoint.clone(), self.sequence()).await;
        if let Err(Error::Full) = written {
            self.unfinished_commit = Some((self.view.position(), checkpoint));
        }
        written?;
        self.end_job();
        self.is_last_job_committed = true;
        if let Some(progress) = prepared.progress() {
            self.fingerprinting = progress.clone();
        }
        if self.view.0.checkpoint.unfinished_pass.is_some() {
            self.last_chore = Chore::BEFORE_WRITE_BACK;
        }
        Ok(self.view.clone())
    }

    /// The view that was just written is the first that decides about the job's files.
    fn end_job(&mut self) {
        self.job = Weak::new();
        Arc::make_mut(&mut self.view.0).settled_below = self.settled_below();
    }

    /// Jobs and staged batches write files that no position needs yet (S11).
    fn settled_below(&self) -> u32 {
        let job = self.job.upgrade().filter(|_| !planted!(DeletesWorkInProgress)).map(|ticket| ticket.first_number);
        let staged = self.log.reservations.lowest().filter(|_| !planted!(DeletesStaged));
        job.into_iter().chain(staged).fold(self.log.numbers.next(), u32::min)
    }

    /// For the last checkpoint, which is at this position: no file of that epoch that it needs has so high a number.
    fn files_below(&self, position: Position) -> u32 {
        let own = self.view.0.checkpoint.files().filter(|file| file.epoch == position.epoch);
        own.map(|file| file.number).fold(position.segment, u32::max).saturating_add(1)
    }

    fn last_checkpoint(&self) -> Checkpoint {
        (*self.view.0.checkpoint).clone()
    }

    fn frozen_layers(&self) -> usize {
        self.job.upgrade().map_or(0, |ticket| ticket.layers)
    }

    /// Adds all that has been written since the last checkpoint. Layers above the `frozen` ones may be merged with it.
    async fn with_tail(&self, io: &impl Io, mut checkpoint: Checkpoint, frozen: usize) -> Result<Checkpoint> {
        // Each attempt makes new files, and a folder that has gone back must get none (D2).
        let last = self.view.position();
        batch::confirm(self.view.files(io, Purpose::Logging), last, last.epoch == self.log.numbers.epoch).await?;

        let State { tail, rescues, map, .. } = &*self.view.0;
        tail.iter().for_each(|batch| checkpoint.add_batch(*batch));

        let frozen = frozen.max(checkpoint.layers_in_pass());
        let mut entries: Vec<u64> = checkpoint.layers.iter().skip(frozen).map(|layer| layer.entries).collect();
        entries.push(map.batches().map(|batch| batch.len() as u64).sum());
        let merging = merge_from(&entries, self.log.settings.merge_entries.into());
        let mut kept = merging.map_or(checkpoint.layers.len(), |from| frozen + from);
        let layer = loop {
            let output = Output::new(self.view.files(io, Purpose::Logging), &self.log.numbers, self.log.settings);
            let mut merged = Map::of_layers(&checkpoint.layers[kept..], &map.cache);
            merged.sources.extend(map.batches().cloned().map(Source::Batches));
            match output.discard_on_error(merge(&output, &merged).await).await {
                // A layer that can't be read stays as it is, and must not keep the disk from logging.
                Err(Error::Damaged(_) | Error::Array(_)) if kept < checkpoint.layers.len() => kept += 1,
                result => break result?,
            }
        };
        checkpoint.layers.splice(kept.., layer.map(Arc::new));

        checkpoint.description.snapshots.retain(|snapshot| !self.is_outwritten(snapshot));
        for rescued in rescues {
            checkpoint.logged_bytes = checkpoint.logged_bytes.saturating_add(rescued.logged_bytes());
            let born = checkpoint.logged_bytes;
            checkpoint.layers.extend(rescued.layer.clone());
            checkpoint.segments.extend(rescued.segments.iter().map(|segment| Segment { born, ..*segment }));
            // It may hold trims.
            checkpoint.may_have_freed_anything();
        }
        Ok(checkpoint)
    }

    fn sequence(&self) -> u64 {
        if self.view.position().epoch == self.log.numbers.epoch { self.view.sequence() } else { self.base_sequence }
    }

    async fn write_checkpoint(&mut self, io: &impl Io, checkpoint: Checkpoint, sequence: u64) -> Result<View> {
        // Write-back can then drop all that it has copied.
        if self.view.home().is_some() {
            self.log.leave_segment();
        }
        let new_files = self.new_files(&checkpoint);
        let header = Header { sequence, trail: vec![self.view.position()], body: Body::Checkpoint(checkpoint.into()) };
        self.write(io, Draft::new(header, Vec::new(), new_files), None).await
    }

    /// The layers and bare segments that were made for this checkpoint.
    fn new_files(&self, checkpoint: &Checkpoint) -> Vec<Named> {
        let State { checkpoint: last, settled_below, .. } = &*self.view.0;
        let old: Set<Named> = Named::all(&last.layers, &last.segments).into_iter().collect();
        let is_new = |named: &Named| {
            let Named { file, .. } = named;
            let is_recent = self.view.position().epoch != file.epoch || file.number >= *settled_below;
            file.epoch == self.log.numbers.epoch && is_recent && file.kind != Kind::Log && !old.contains(named)
        };
        Named::all(&checkpoint.layers, &checkpoint.segments).into_iter().filter(is_new).collect()
    }

    async fn write(&mut self, io: &impl Io, draft: Draft, staged: Option<FileId>) -> Result<View> {
        let batch = self.log.write(self.view.files(io, Purpose::Logging), draft, staged).await?;
        let state = (*self.view.0).clone().then(batch).expect("a batch follows the view that it was made for");
        self.view = View(Arc::new(State { settled_below: self.settled_below(), ..state }));
        Ok(self.view.clone())
    }
}
