//! What each planted bug must be seen to do.
//!
//! A bug counts as found only by the harm that its rule exists to prevent. A panic or any other side effect of the
//! planting would show nothing about the checks.

use crate::trial::model::plan::Scene;
use crate::trial::model::verdict::Verdict;
use crate::trial::search::{Findings, search};
use blockpool_block::planted as block;
use blockpool_disk::planted as disk;
use std::ops::Range;

/// A write that is lost shows in a read or in the folder, whichever comes first.
const LOST_WRITE: &[Verdict] = &[Verdict::StaleRead, Verdict::DurableLost, Verdict::NeverHad];

#[derive(Clone, Copy, Debug)]
pub enum Bug {
    Disk(disk::Bug),
    /// Those of the pool, attachments and the array's back ends.
    Other(block::Bug),
}

/// The bugs whose harm a trial can show.
pub fn all() -> impl Iterator<Item = Bug> {
    let others = block::BUGS.iter().map(|(_, bug)| *bug).filter(|bug| !of_other(*bug).1.is_empty());
    disk::BUGS.iter().map(|(_, bug)| Bug::Disk(*bug)).chain(others.map(Bug::Other))
}

/// Searches the seeds of the scene that suits the bug, for those in which it does its harm.
pub fn hunt(bug: Bug, seeds: Range<u64>, threads: usize, enough: usize) -> Findings {
    let (scene, harm) = match bug {
        Bug::Disk(bug) => of_disk(bug),
        Bug::Other(bug) => of_other(bug),
    };
    let plant = || match bug {
        Bug::Disk(bug) => disk::plant(bug),
        Bug::Other(bug) => block::plant(bug),
    };
    let seeds = seeds.filter(|seed| Scene::of(*seed) == scene);
    search(seeds, threads, enough, |violation| harm.contains(&violation.verdict), plant)
}

fn of_other(bug: block::Bug) -> (Scene, &'static [Verdict]) {
    use {Scene::*, Verdict::*, block::Bug::*};
    match bug {
        LeaseUnchecked => (Deposed, &[StaleRead]),
        EntriesOutlivePublication => (Chaos, &[StaleRead]),
        TicketOutlivesBlock => (Chaos, &[NeverHad]),
        // A trial's hit takes no time. The tests of `blockpool_hits` plant these.
        VersionBeforeWithdrawal | VersionUnchecked => (Chaos, &[]),
        DetachHandsOver => (Chaos, &[VmDetached]),
        PoolTrustsFetchedBlocks | PoolMapsWrongAddress | PoolServesZerosOnError | PoolSharesMapsOfImages => {
            (Chaos, &[NeverHad])
        }
        MissingPieceIsZeros | PieceNotVerified | HeaderNotVerified => (Chaos, &[NeverHad]),
        MismatchIsServed | ServeBeforePiece | ServeWithoutPiece => (Chaos, &[NeverHad]),
        // It only raises no alarm. The pool's tests plant it.
        LatePieceNotCompared => (Chaos, &[]),
        ClosedSessionWrites | MarkWhileWriting | OwnFenceDoesNotWait | SilenceIsFence => (SharedMount, &[BrokenFence]),
        OldAnswerCounts | UnansweredWriteIsOver | ListedWriteIsOver | RestartIsReboot => (SharedMount, &[BrokenFence]),
        // Trials have no files. `check/planted-bugs` plants it.
        WriteNotSynced => (Chaos, &[]),
        VolumeKnownByName | BareMountIsArray => (Chaos, &[NeverHad]),
    }
}

fn of_disk(bug: disk::Bug) -> (Scene, &'static [Verdict]) {
    use {Scene::*, Verdict::*, disk::Bug::*};
    match bug {
        CommitWithoutPeers | CommitOnOnePeer | ServeBeforeRename | AnswerUncarried => {
            (Deposed, &[StaleRead, DurableLost, NeverHad, Verdict::RevokedWrites])
        }
        AppendWithGaps | MergeOntoCommitted | ForgetBeforeFlush | PeerForgetsAll | CloseWithLog | RenameBeforeCopy
        | TakeOverAlone | ReopenTakesBase | FailedBlockIsZeros | ResetForgetsEarly | OlderStaysOpen => {
            (Chaos, LOST_WRITE)
        }
        ReadWithoutLease | LeaseFromOnePeer | SealSkipsLease | SealedPeerLeases => (Deposed, &[StaleRead]),
        ClosedReadUnconfirmed | CommitKeepsHits | PublishedOverLog => (Chaos, &[StaleRead]),
        CountsOnFlush => (Deposed, &[DurableLost, NeededMissing, SnapshotLost]),
        NoWitness => (GoingBack, &[StaleRead]),
        DropCandidate | SealedHolderWaits | NeverCloses => (Chaos, &[Stuck]),
        RescueLacksWrites => (Shutdown, LOST_WRITE),
        LeaveEarly => (Shutdown, &[Stuck]),
        DeleteOnFlush => (Deposed, &[NeededMissing, Stuck]),
        SnapshotSkipsLog => (Chaos, &[SnapshotLost]),
        HomeWithoutFence | HomeFailureIgnored => (Chaos, &[NeededMissing, DurableLost]),
        PlainNameWrites
        | AnyHost
        | disk::Bug::RevokedWrites
        | IncomingWrites
        | LateAttachRevives
        | ReopenKeepsTokens => (Chaos, &[Verdict::RevokedWrites, WriteReturns]),
        IncomingAnswersAny | ResetKeepsAttachments | ResetTriedAgain => (Chaos, &[Verdict::RevokedWrites, StaleRead]),
        HandoverUnchecked | DeleteAttached => (Chaos, &[VmDetached]),
        NoReadBack => (GoingBack, &[DurableLost, NeededMissing]),
        DurableBeforeRecord => (Chaos, &[DurableLost]),
        NeverCut | NoUpkeep => (Chaos, &[Unbounded]),
        CopyCutsAnywhere => (Chaos, &[NeverHad]),
        SealBeforeLooking => (NoEtcd, &[Stuck]),
        NoSpareCopy => (NoEtcd, &[DurableLost]),
        SpareLacksOlderWrites => (NoEtcd, LOST_WRITE),
        ReaderTakesOver => (NoEtcd, &[Restless]),
        LateSwitchApplies | TakeoverDropsSwitches => (Chaos, &[Switched]),
        FlushIgnoresSwitch => (Chaos, &[DurableLost]),
        UnpublishedIsDone => (Chaos, &[FalseReport]),
    }
}
