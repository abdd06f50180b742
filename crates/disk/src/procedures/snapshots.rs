//! Answers the readers of a snapshot.
//!
//! A snapshot never changes, so any host reads it from the folder, with no lease and no word from the owner. Once it is
//! deleted its files may go. Each block is checked (D1), so a read then fails, and never gives other bytes.

use super::array::{Array, Patient};
use super::queries::gather;
use super::stored::{Gathering, survey};
use crate::interface::client::{Aspect, Reply, Request, blocks_of};
use crate::state::connection::SnapshotReader;
use crate::state::disk::Disk;
use blockpool_block::{BlockRange, Fill, Survey};
use blockpool_store::{Position, Purpose, View};

pub(crate) async fn answer(disk: &Disk, reader: &SnapshotReader, request: Request) -> Reply {
    let Some(view) = open(disk, reader, reader.position).await else { return Reply::Failed };
    match request {
        Request::Read { offset, length } => {
            let range = blocks_of(offset, length.into());
            let mut gathering = Gathering::new(range.start, vec![None; range.count()]);
            gather(disk, &view, &mut gathering).await;
            gathering.finish().map_or(Reply::Failed, Reply::Blocks)
        }
        Request::Survey { offset, length } => Reply::Survey(zeros(disk, &view, blocks_of(offset, length.into())).await),
        Request::Surveys { offset, length, aspects } => {
            let (range, mut surveys) = (blocks_of(offset, length.into()), Vec::new());
            for aspect in aspects {
                surveys.push(match aspect {
                    Aspect::Zeros => zeros(disk, &view, range.clone()).await,
                    Aspect::ChangesFrom(other) => changes(disk, reader, &view, other, range.clone()).await,
                });
            }
            Reply::Surveys(surveys)
        }
        Request::Flush => Reply::Written,
        Request::WriteBlocks { .. }
        | Request::Write { .. }
        | Request::Zero { .. }
        | Request::ZeroKeepingSpace { .. } => Reply::Revoked,
    }
}

async fn zeros(disk: &Disk, view: &View, range: BlockRange) -> Survey {
    survey(disk, view, range.clone(), Survey::from_iter([(range.end, Fill::Below)])).await
}

/// Nothing is known to be as in a snapshot that can't be opened.
async fn changes(
    disk: &Disk,
    reader: &SnapshotReader,
    view: &View,
    other: Option<Position>,
    range: BlockRange,
) -> Survey {
    let Some(other) = other else { return Survey::default() };
    match open(disk, reader, other).await {
        Some(other) => blockpool_store::changes(&Array::of(disk), [view, &other], range, Purpose::GuestRead).await,
        None => Survey::default(),
    }
}

async fn open(disk: &Disk, reader: &SnapshotReader, position: Position) -> Option<View> {
    let mut views = reader.views.lock().await;
    if let Some(view) = views.iter().find(|view| view.position() == position) {
        return Some(view.clone());
    }
    let view = View::open(&Patient(Array::of(disk)), &disk.pages, disk.id(), position).await.ok()?;
    views.push(view.clone());
    Some(view)
}
