//! Which job is due, and its life from the writer and back.

use super::edit::{Edit, Finding, merge};
use super::progress::Progress;
use super::{clean, fingerprint, home};
use crate::checkpoint::{Checkpoint, Pass, merge_from};
use crate::error::Result;
use crate::io::{Io, Purpose};
use crate::map::Map;
use crate::output::{Numbers, Output};
use crate::position::Position;
use crate::settings::Settings;
use crate::view::View;
use std::sync::Arc;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Chore {
    /// Layers that are too large for a checkpoint to merge.
    Merge,
    /// The disk may be beyond its bound on space (D6).
    Clean,
    WriteBack,
    /// The next part of an adopted volume.
    Fingerprint,
}

/// Slow work that runs beside the writer's appends. Drop it to give it up.
pub struct Job {
    chore: Chore,
    view: View,
    pass: Pass,
    progress: Progress,
    numbers: Numbers,
    settings: Settings,
    ticket: Arc<Ticket>,
}

/// A job's result, for [`Writer::commit`](crate::Writer::commit). Drop it to give it up.
pub struct Prepared {
    edit: Edit,
    ticket: Arc<Ticket>,
}

/// What the writer must leave alone while a job or its result exists.
pub(crate) struct Ticket {
    /// So many of the oldest layers.
    pub layers: usize,
    /// The job's files have this number or higher ones.
    pub first_number: u32,
}

fn oldest_to_merge(checkpoint: &Checkpoint) -> Option<usize> {
    let first = checkpoint.layers_in_pass();
    let entries: Vec<u64> = checkpoint.layers[first..].iter().map(|layer| layer.entries).collect();
    merge_from(&entries, u64::MAX).map(|from| first + from)
}

fn new_pass(view: &View) -> Pass {
    Pass { goal: view.checkpoint(), layers: view.0.checkpoint.layers.len() }
}

impl Chore {
    /// In the order of their turns.
    pub(crate) const BEFORE_WRITE_BACK: Chore = Chore::Fingerprint;

    /// For finding the closed disks that are worth opening (D6).
    pub fn due_at(view: &View, settings: Settings, may_write_home: bool) -> Option<Chore> {
        Chore::next_due(
            &view.0.checkpoint,
            &settings,
            may_write_home,
            Chore::BEFORE_WRITE_BACK,
            false,
            &Progress::default(),
        )
    }

    /// Whether cleaning is due, or would be after a checkpoint (D6).
    pub fn will_clean(view: &View, settings: Settings) -> bool {
        clean::will_be_due(view, &settings)
    }

    /// They take turns, so that one which keeps failing holds up no other.
    pub(crate) fn next_due(
        checkpoint: &Checkpoint,
        settings: &Settings,
        may_write_home: bool,
        last: Chore,
        has_write_back_failed: bool,
        progress: &Progress,
    ) -> Option<Chore> {
        let home = checkpoint.description.home.as_ref();
        let writes_back = home.is_some() && may_write_home && checkpoint.layers.iter().any(|layer| !layer.is_at_home);
        let mut chores = [Chore::WriteBack, Chore::Clean, Chore::Merge, Chore::Fingerprint];
        let turn = chores.iter().position(|chore| *chore == last).map_or(0, |index| index + 1);
        chores.rotate_left(turn);
        chores.into_iter().find(|chore| match chore {
            Chore::WriteBack => writes_back,
            // A write-back that succeeds empties all segments anyway.
            Chore::Clean => (!writes_back || has_write_back_failed) && clean::is_due(checkpoint, settings),
            Chore::Merge => oldest_to_merge(checkpoint).is_some(),
            Chore::Fingerprint => home.is_some_and(|home| !progress.untried(home).is_empty()),
        })
    }
}

impl Job {
    pub(crate) fn new(chore: Chore, view: &View, numbers: &Numbers, settings: Settings, progress: Progress) -> Job {
        let ticket = Arc::new(Ticket { layers: view.0.checkpoint.layers.len(), first_number: numbers.next() });
        let pass = view.0.checkpoint.unfinished_pass.unwrap_or_else(|| new_pass(view));
        Job { chore, view: view.clone(), pass, progress, numbers: numbers.clone(), settings, ticket }
    }

    pub(crate) fn ticket(&self) -> &Arc<Ticket> {
        &self.ticket
    }

    pub fn chore(&self) -> Chore {
        self.chore
    }

    /// The checkpoint whose versions a write-back writes. It is an earlier one if that one's pass is unfinished.
    pub fn goal(&self) -> Position {
        self.pass.goal
    }

    pub fn resumes_pass(&self) -> bool {
        self.view.0.checkpoint.unfinished_pass.is_some()
    }

    /// In place of running it. Once this is committed, the next write-back has the newest goal. What the pass has done stays
    /// done. No newer version may be written sooner, or a successor that resumes the pass would put older ones over it.
    pub fn give_up_pass(self) -> Prepared {
        Prepared {
            edit: Edit { finding: Some(Finding::PassGivenUp), ..Edit::on_top(&self.view, None) },
            ticket: self.ticket,
        }
    }

    /// After an error its chore is still due, so wait a while before asking for the next job.
    pub async fn run(self, io: &impl Io) -> Result<Prepared> {
        self.run_round(io, |_| Some(usize::MAX)).await
    }

    /// Like `run`, but a write-back asks before each group how many runs of adjacent blocks it may have.
    ///
    /// If its argument is true, `next_runs` may end the round with None. The result then keeps what has been done, and
    /// the next write-back of this or a later epoch has the same goal.
    pub async fn run_round(self, io: &impl Io, next_runs: impl Fn(bool) -> Option<usize>) -> Result<Prepared> {
        let view = &self.view;
        let output = Output::new(view.files(io, Purpose::Upkeep), &self.numbers, self.settings);
        let edit = match (self.chore, &view.description().home) {
            (Chore::Merge, _) => merge_layers(&output, view).await,
            (Chore::Clean, _) => clean::clean(&output, view, self.numbers.epoch).await,
            (Chore::WriteBack, Some(home)) => home::write_back(&output, view, home, self.pass, next_runs).await,
            (Chore::Fingerprint, Some(home)) => fingerprint::next_part(&output, view, home, self.progress).await,
            (Chore::WriteBack | Chore::Fingerprint, None) => unreachable!("only a plain disk has these chores"),
        };
        let edit = output.discard_on_error(edit).await?;
        Ok(Prepared { edit, ticket: self.ticket })
    }
}

async fn merge_layers<I: Io>(output: &Output<'_, I>, view: &View) -> Result<Edit> {
    let checkpoint = &view.0.checkpoint;
    let replaced = oldest_to_merge(checkpoint).expect("the merge was due")..checkpoint.layers.len();
    let map = Map::of_layers(&checkpoint.layers[replaced.clone()], &view.0.map.cache);
    Ok(Edit { replaced, layer: merge(output, &map).await?.map(Arc::new), ..Edit::default() })
}

impl Prepared {
    pub(crate) fn ticket(&self) -> &Arc<Ticket> {
        &self.ticket
    }

    pub(crate) fn progress(&self) -> Option<&Progress> {
        if let Some(Finding::Fingerprinted(progress)) = &self.edit.finding { Some(progress) } else { None }
    }

    pub(crate) fn apply(&self, checkpoint: &mut Checkpoint) {
        self.edit.apply(checkpoint);
    }
}
