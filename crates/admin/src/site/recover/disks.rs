//! What the disks' heads say once the old daemons have left.

use super::daemons::Roll;
use super::older;
use crate::disks::heads::Glance;
use crate::folders::{open_at_end, open_closed};
use crate::names::records::follow_folder;
use crate::{Bars, some_of};
use anyhow::{Context, Result};
use blockpool_array::Array;
use blockpool_block::{DiskId, DiskRecord, Hold, Image, Incarnation, Set};
use blockpool_cluster::etcd::{Saver, Versions};
use blockpool_disk::{Head, Tenure, Trouble};
use futures::{StreamExt, stream};
use std::collections::BTreeSet;
use std::time::Duration;
use tokio::time::timeout;

/// Few enough that an array of 200 ops a second answers about each in time.
const DISKS_AT_ONCE: usize = 16;
/// A folder that hangs must not keep all other disks down.
const OPEN_WITHIN: Duration = Duration::from_secs(10);

pub struct Disks(Vec<Disk>);

struct Disk {
    record: DiskRecord,
    head: Option<Head>,
    state: State,
    /// Its folder is there and can't be read, so its record is only that of its manifest.
    is_undescribed: bool,
}

#[derive(PartialEq)]
enum State {
    /// Its last writes are on the array.
    Whole,
    /// A daemon that has answered has yet to put them there.
    Awaited,
    /// None of its holders has answered or left a rescue file, so it waits (S10).
    Orphaned,
    /// Its folder has files of a later epoch than its head. etcd doesn't get that head, so hosts find this too (S7).
    GoneBack,
    /// It is never served again (D11). It keeps its name, so that the command that was removing it can be finished.
    HalfRemoved,
    /// It is listed all the same, since hosts may be able to read it (R26).
    Unread(Trouble),
    /// A LUN doesn't go back with the array's folder, and an old folder's write-back would overwrite its newer data.
    HeldBack,
}

impl Disks {
    pub async fn look(array: &Array, records: Vec<DiskRecord>, roll: &Roll, folder_is_current: bool) -> Disks {
        let looks = Vec::from_iter(records.into_iter().map(|record| look(array, record, roll, folder_is_current)));
        let bar = Bars::Shown.disks("reading", looks.len());
        Disks(stream::iter(looks).buffered(DISKS_AT_ONCE).inspect(|_| bar.inc(1)).collect().await)
    }

    /// A layered disk that can't be read may have been reset to any of these images (D15).
    pub fn records(&self, images: &[Image]) -> Vec<DiskRecord> {
        let record = |disk: &Disk| match disk.is_undescribed && disk.record.home.is_none() {
            true => DiskRecord { holds: images.iter().map(|it| Hold::Folder(it.id)).collect(), ..disk.record.clone() },
            false => disk.record.clone(),
        };
        let without_lost_rollout = |mut record: DiskRecord| {
            record.next_origin = record.next_origin.and_then(|next| images.iter().find(|it| it.id == next.id).cloned());
            record
        };
        self.for_etcd().map(record).map(without_lost_rollout).collect()
    }

    pub fn heads(&self) -> Vec<(DiskId, Head)> {
        self.for_etcd().filter_map(|disk| Some((disk.record.id, disk.head.clone()?))).collect()
    }

    /// For an array that may have gone back. Gives a warning for each disk whose folder has not allowed it.
    pub async fn end_pasts(&mut self, array: &Array, floor: u32) -> Vec<String> {
        let ends = Vec::from_iter(self.0.iter_mut().map(|disk| disk.end_past(array, floor)));
        let warnings: Vec<_> = stream::iter(ends).buffer_unordered(DISKS_AT_ONCE).collect().await;
        warnings.into_iter().flatten().collect()
    }

    /// Of the disks whose last writes may be in a daemon's memory alone.
    pub fn holders(&self) -> Set<Incarnation> {
        let open = self.0.iter().filter(|disk| disk.state != State::Whole);
        open.flat_map(|disk| &disk.head).flat_map(Head::holders).collect()
    }

    /// An older copy of the array may have a head that names a later session. No fence could ever end that (S13).
    pub async fn give_up_lost_sessions(&self, array: &Array) -> Result<()> {
        for session in BTreeSet::from_iter(self.0.iter().filter_map(|disk| disk.head.as_ref()?.home_writer)) {
            array.give_up_if_lost(session).await.context("can't give up the sessions that this copy lacks")?;
        }
        Ok(())
    }

    /// A deleted disk leaves the copy of its last save behind.
    pub fn drop_saves_of_others(&self, saves: &mut Vec<(Saver, Versions)>) {
        let disks = Set::from_iter(self.0.iter().map(|disk| disk.record.id));
        saves.retain(|(saver, _)| !matches!(saver, Saver::Disk(disk) if !disks.contains(disk)));
    }

    pub fn count(&self) -> usize {
        self.for_etcd().filter(|disk| disk.state != State::HalfRemoved).count()
    }

    pub fn has_orphans(&self) -> bool {
        self.0.iter().any(|disk| disk.state == State::Orphaned)
    }

    pub fn problems(&self) -> impl Iterator<Item = String> {
        self.0.iter().filter_map(|Disk { record: DiskRecord { name, .. }, state, .. }| match state {
            State::Whole | State::Awaited | State::Orphaned => None,
            State::GoneBack => Some(format!(
                "{name} waits, since its folder is an old copy; put the right one back, or see what \
                 `blockpool disk reopen {name}` would lose"
            )),
            State::HalfRemoved => Some(format!("{name} was being deleted or released; run that command again")),
            State::Unread(Trouble::NoFolder) => {
                Some(format!("{name}: its folder is missing; if it was being deleted or released, run that again"))
            }
            State::Unread(trouble) => Some(format!("{name}: this machine can't read its head ({trouble})")),
            State::HeldBack => Some(format!(
                "{name} is held back, since its volume lies outside the folder and may be newer than that; unless the \
                 folder is an old copy, run `blockpool recover --folder-is-current`"
            )),
        })
    }

    /// By the disks' folders, since their manifests don't follow resets and snapshots (D15).
    pub fn nameless_images(&self, images: &[Image]) -> impl Iterator<Item = String> {
        let is_nameless = |id| images.iter().all(|it| it.id != id);
        self.0.iter().filter_map(move |Disk { record, .. }| match &record.origin {
            Some(origin) if is_nameless(origin.id) => {
                Some(format!("{}: its image {} has no usable manifest", record.name, origin.volume))
            }
            _ if record.images().any(is_nameless) => {
                Some(format!("{}: the image of one of its snapshots has no usable manifest", record.name))
            }
            _ => None,
        })
    }

    pub fn summary(&self) -> String {
        let waiting = self.0.iter().filter(|disk| matches!(disk.state, State::Awaited | State::Orphaned));
        match &Vec::from_iter(waiting.map(|disk| &*disk.record.name))[..] {
            [] => "No disk waits for a host.".into(),
            names => format!(
                "These disks wait, since the hosts with their last writes are stuck, silent or gone: {}. If none of those \
                 comes back, give the writes up with `blockpool disk reopen --all --accept-data-loss`.",
                some_of(names)
            ),
        }
    }

    fn for_etcd(&self) -> impl Iterator<Item = &Disk> {
        self.0.iter().filter(|disk| disk.state != State::HeldBack)
    }
}

impl Disk {
    async fn end_past(&mut self, array: &Array, floor: u32) -> Option<String> {
        let name = &self.record.name;
        let Some(head) = &mut self.head else {
            let is_settled = matches!(self.state, State::GoneBack | State::Unread(Trouble::NoFolder));
            return (!is_settled).then(|| {
                format!(
                    "{name} keeps its attachments, saved VMs and pinned names, since its folder can't be read; start no VM \
                     on it until you have mended that, emptied etcd, and recovered again with --allow-older"
                )
            });
        };
        let error = older::end_past(array, self.record.id, head, floor).await.err()?;
        Some(format!(
            "{name} waits, since its attachments can't be ended ({error:#}); mend its folder, and see what `blockpool disk \
             reopen {name}` would lose"
        ))
    }
}

async fn look(array: &Array, record: DiskRecord, roll: &Roll, folder_is_current: bool) -> Disk {
    // Each disk has its own, so that one folder that hangs costs no other disk its answer.
    let glance = Glance::at(array);
    let head = glance.head(record.id).await.unwrap_or_else(|| Err(Trouble::Array("it doesn't answer".into())));
    let is_doubted = !folder_is_current && is_lun(array, &record);
    let is_old = match &head {
        Ok(head) if head.tenure != Tenure::Deleted => glance.is_old(record.id, head).await,
        _ => Some(false),
    };
    let state = match &head {
        _ if is_doubted && may_overwrite_newer(array, record.id, &head, roll).await => State::HeldBack,
        Err(trouble) => State::Unread(trouble.clone()),
        Ok(Head { tenure: Tenure::Deleted, .. }) => State::HalfRemoved,
        Ok(_) if is_old == Some(true) => State::GoneBack,
        Ok(Head { tenure: Tenure::Closed, .. }) => State::Whole,
        Ok(head) if glance.is_rescued(record.id, head).await => State::Whole,
        Ok(head) if head.holders().any(|holder| roll.is_leaving(holder)) => State::Awaited,
        Ok(_) => State::Orphaned,
    };
    // A manifest doesn't follow resets, reverts and growths (D15).
    let described = match &head {
        Ok(Head { tenure: Tenure::Deleted, .. }) | Err(Trouble::NoFolder) => Some(record.clone()),
        // Nothing has been written since the disk was made.
        Ok(Head { tenure: Tenure::Closed, base, .. }) if base.epoch().number == 1 => Some(record.clone()),
        Ok(head) => by_folder(array, &record, head).await,
        Err(_) => None,
    };
    let head = head.ok().filter(|_| is_old == Some(false));
    let (is_undescribed, saved) = (described.is_none(), record.rollout());
    let mut record = described.unwrap_or(record);
    // The command that has finished or withdrawn a rollout may have been interrupted before it wrote a manifest.
    if saved.is_none() || saved != record.rollout() || head.as_ref().is_some_and(|head| !head.switches.auto_reset) {
        record.next_origin = None;
    }
    Disk { is_undescribed, record, head, state }
}

async fn by_folder(array: &Array, record: &DiskRecord, head: &Head) -> Option<DiskRecord> {
    let view = timeout(OPEN_WITHIN, open_at_end(array, record.id, head)).await.ok()?.ok()?;
    Some(follow_folder(record.clone(), view.description()))
}

/// For one that was held back. None if its folder can't be read.
pub async fn current_record(array: &Array, in_manifest: &DiskRecord) -> Option<DiskRecord> {
    by_folder(array, in_manifest, &Glance::at(array).head(in_manifest.id).await?.ok()?).await
}

async fn may_overwrite_newer(array: &Array, disk: DiskId, head: &Result<Head, Trouble>, roll: &Roll) -> bool {
    match head {
        Ok(Head { tenure: Tenure::Deleted, .. }) | Err(Trouble::NoFolder) => false,
        Ok(head @ Head { tenure: Tenure::Closed, .. }) => {
            !matches!(timeout(OPEN_WITHIN, open_closed(array, disk, head)).await, Ok(Ok(view)) if view.is_written_back())
        }
        // A folder is put back only while the daemons are stopped, so an old copy names none that still runs.
        Ok(head) => !head.holders().any(|holder| roll.has_answered(holder)),
        Err(_) => true,
    }
}

pub fn is_lun(array: &Array, record: &DiskRecord) -> bool {
    record.home.as_ref().is_some_and(|home| array.may_lie_outside(home.id))
}
