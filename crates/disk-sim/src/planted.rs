//! What each planted bug must be seen to do.
//!
//! A bug counts as found only by the harm that its rule exists to prevent. A panic or any other side effect of the
//! planting would show nothing about the checks.

use crate::model::plan::Scene;
use crate::model::verdict::Verdict;
use crate::search::{Findings, search};
use blockpool_disk::planted::{Bug, plant};
use std::ops::Range;

/// A write that is lost shows in a read or in the folder, whichever comes first.
const LOST_WRITE: &[Verdict] = &[Verdict::StaleRead, Verdict::DurableLost, Verdict::NeverHad];

/// Searches the seeds of the scene that suits the bug, for those in which it does its harm.
pub fn hunt(bug: Bug, seeds: Range<u64>, threads: usize, enough: usize) -> Findings {
    let (scene, harm) = expectation(bug);
    let seeds = seeds.filter(|seed| Scene::of(*seed) == scene);
    search(seeds, threads, enough, |violation| harm.contains(&violation.verdict), || plant(bug))
}

fn expectation(bug: Bug) -> (Scene, &'static [Verdict]) {
    use {Bug::*, Scene::*, Verdict::*};
    match bug {
        CommitWithoutPeers | CommitOnOnePeer | ServeBeforeRename | AnswerUncarried => {
            (Deposed, &[StaleRead, DurableLost, NeverHad, Verdict::RevokedWrites])
        }
        AppendWithGaps | MergeOntoCommitted | ForgetBeforeFlush | PeerForgetsAll | CloseWithLog | RenameBeforeCopy
        | TakeOverAlone | ReopenTakesBase | FailedBlockIsZeros | ResetForgetsEarly | OlderStaysOpen => {
            (Chaos, LOST_WRITE)
        }
        ReadWithoutLease | LeaseFromOnePeer | SealSkipsLease | SealedPeerLeases => (Deposed, &[StaleRead]),
        ClosedReadUnconfirmed => (Chaos, &[StaleRead]),
        CountsOnFlush => (Deposed, &[DurableLost, NeededMissing, SnapshotLost]),
        NoWitness => (GoingBack, &[StaleRead]),
        DropCandidate | SealedHolderWaits | NeverCloses => (Chaos, &[Stuck]),
        RescueLacksWrites => (Shutdown, LOST_WRITE),
        LeaveEarly => (Shutdown, &[Stuck]),
        DeleteOnFlush => (Deposed, &[NeededMissing, Stuck]),
        SnapshotSkipsLog => (Chaos, &[SnapshotLost]),
        HomeWithoutFence | HomeFailureIgnored => (Chaos, &[NeededMissing, DurableLost]),
        PlainNameWrites | AnyHost | Bug::RevokedWrites | IncomingWrites | LateAttachRevives | ReopenKeepsTokens => {
            (Chaos, &[Verdict::RevokedWrites, WriteReturns])
        }
        IncomingAnswersAny | ResetKeepsAttachments | ResetTriedAgain => (Chaos, &[Verdict::RevokedWrites, StaleRead]),
        HandoverUnchecked | DeleteAttached => (Chaos, &[VmDetached]),
        NoReadBack => (GoingBack, &[DurableLost, NeededMissing]),
        DurableBeforeRecord => (Chaos, &[DurableLost]),
        NeverCut | NoUpkeep => (Chaos, &[Unbounded]),
        CopyCutsAnywhere => (Chaos, &[NeverHad]),
        SealBeforeLooking => (NoEtcd, &[Stuck]),
        SilentOwnerNotRescued => (NoEtcd, &[DurableLost]),
        ReaderTakesOver => (NoEtcd, &[Restless]),
        LateSwitchApplies | TakeoverDropsSwitches => (Chaos, &[Switched]),
        FlushIgnoresSwitch => (Chaos, &[DurableLost]),
        UnpublishedIsDone => (Chaos, &[FalseReport]),
    }
}
