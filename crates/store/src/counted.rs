//! How far a folder that is in use is known to have counted (S4).
//!
//! A takeover may go on from before the folder's end, and log the later writes again. It never goes back behind what
//! has counted, so a reader that stops there never gives an older state than an earlier reader did.

use crate::batch::{self, Batch};
use crate::check::has_its_files;
use crate::error::{Result, unless_damaged};
use crate::file::{File, FileId, Kind};
use crate::header::Body;
use crate::io::{Io, Purpose};
use crate::position::{Epoch, Position};
use crate::view::View;

/// What an epoch's records say (D3).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Records {
    NoneYet,
    Newest(Position),
    /// It has had some. They are replaced all the time, so a copy that is made file by file may get none.
    Lost,
}

pub async fn find_records(io: &impl Io, end: &View, epoch: Epoch) -> Result<Records> {
    let listed = end.files(io, Purpose::Takeover).list().await?;
    let records = listed.iter().filter_map(|file| if let File::Record(at) = file { Some(*at) } else { None });
    Ok(match records.filter(|at| at.epoch == epoch).max() {
        Some(newest) => Records::Newest(newest),
        None if listed.contains(&File::Epoch(epoch)) => Records::Lost,
        None => Records::NoneYet,
    })
}

/// The disk at `counted`, which is the base of the epoch of `end` or one of its positions.
///
/// Deletes and write-back don't wait for a record. If they may have taken something of that state, a later checkpoint
/// has counted, and this gives that. If damage leaves no such state, it gives `end`.
pub async fn open_counted(io: &impl Io, end: &View, counted: Position) -> Result<View> {
    if counted >= end.position() || end.position().is_rescue() {
        return Ok(end.clone());
    }
    let candidates = match end.checkpoint() {
        last if last <= counted => vec![counted],
        // No file shows that a write-back has begun.
        last if end.home().is_some() => vec![last],
        _ => [vec![counted], checkpoints_after(io, end, counted).await?].concat(),
    };
    for position in candidates {
        if let Some(view) = unless_damaged(View::open(io, &end.0.map.cache, end.disk(), position).await)?
            && (view.checkpoint() == end.checkpoint() || has_its_files(io, &view).await)
        {
            return Ok(view);
        }
    }
    Ok(end.clone())
}

/// In order, up to `end`.
async fn checkpoints_after(io: &impl Io, end: &View, after: Position) -> Result<Vec<Position>> {
    let (files, last, mut checkpoints) = (end.files(io, Purpose::Takeover), end.checkpoint(), Vec::new());
    for file in files.list().await? {
        let File::Numbered(log) = file else { continue };
        if log.kind != Kind::Log || log.epoch != last.epoch || log < FileId::of(after) {
            continue;
        }
        let from = if log == FileId::of(after) { after.bytes().end } else { 0 };
        for position in batch::find_all(files, log, from).await?.into_iter().filter(|position| *position <= last) {
            let batch = unless_damaged(Batch::read(files, position).await)?;
            checkpoints.extend(batch.filter(|it| matches!(it.header.body, Body::Checkpoint(_))).map(|it| it.position));
        }
    }
    Ok(checkpoints)
}
