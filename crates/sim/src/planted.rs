//! What each planted bug must be seen to do.
//!
//! A bug counts as found only by the harm that its rule exists to prevent. A panic or any other side effect of the
//! planting would show nothing about the checks.

use crate::trial::{DELETING_SEEDS, FENCE_AGENT_SEEDS, Findings, IDENTITY_SEEDS, INDEX_SEEDS, Symptom, search_for};
use blockpool_block::planted::{BUGS, Bug, plant};
use std::ops::Range;

/// A write that is lost shows in a read or in a drain, whichever comes first.
const LOST_WRITE: &[Symptom] = &[Symptom::WrongRead, Symptom::NotDrained];

/// Searches for seeds in which the bug does its harm. `seeds` counts from the first seed that tests its rule.
pub fn hunt(bug: Bug, seeds: Range<u64>, threads: Option<usize>, enough: usize) -> Findings {
    let first = match BUGS.iter().find(|(_, planted)| *planted == bug) {
        Some((13, _)) => INDEX_SEEDS.start,
        Some((19, _)) => IDENTITY_SEEDS.start,
        Some((20, _)) => FENCE_AGENT_SEEDS,
        Some((22, _)) => DELETING_SEEDS,
        _ => 0,
    };
    let seeds = first + seeds.start..first + seeds.end;
    search_for(|violation| harm(bug).contains(&violation.symptom), seeds, threads, enough, || plant(bug))
}

fn harm(bug: Bug) -> &'static [Symptom] {
    use Bug::*;
    match bug {
        CommitWithoutPeers | CommitOnOnePeer | OldPeersCount => &[Symptom::EarlyAcknowledgement],
        UnreadableBaseFailsAll => &[Symptom::WrongReply],

        CommitOutOfOrder | MergeOntoCommitted => LOST_WRITE,
        PeerKeepsLastArrived | MarkBeforeDestage | MarkPastOverwritten => LOST_WRITE,
        DropWithoutCopy | DropSomeSegments | PeerLetsGo | PeerTrustsAnyRecord => LOST_WRITE,
        AppendAssumedDone | IgnoreMarks | SwapBeforeCopy | ServeBeforeSwap => LOST_WRITE,
        SealLastSegmentOnly | GiveUpSealing => LOST_WRITE,
        NoFlush | FailedWriteCounts | DrainWithoutRead => &[Symptom::NotDrained],

        // The only copy of a log is gone, and R8 then keeps the disk waiting for ever.
        SealDiesWithLog | WriterLetsGo | LeaveWhileNeeded | SwapAssumedFailed => &[Symptom::Stuck],

        // An old write lands on a newer one.
        RewriteWithoutFence | NoFence | FenceLastOwnerOnly | HandoverNeverFences => &[Symptom::WrongArray],
        OwnWritesOutstanding | NoConfirm | SessionNotRecorded | ForgetBeforeFence => &[Symptom::WrongArray],

        SilentHostIsCopy | OrderedHostIsCopy | OrderedHostTakesLog => &[Symptom::LostByPowerOff],
        OrderAssumedPlaced | FailedAgentEndsOrder => &[Symptom::LostByPowerOff],
        OrderForMember | OrderDespiteAnswer | StillWritingIsSilent => &[Symptom::WrongPowerOff],
        FencedBeforeOff | IgnoreUnfinishedWrites | IgnoreLingeringSession => &[Symptom::WrongArray],

        // A read gets another volume's blocks, and a clone whose bitmap is behind gets its image's.
        VolumeKnownByName | BareMountIsArray => &[Symptom::WrongRead],

        MissingPieceIsZeros | PieceNotVerified | HeaderNotVerified => &[Symptom::WrongRead],
        MismatchIsServed | ServeBeforePiece => &[Symptom::WrongRead],

        DeleteWithoutSeal => &[Symptom::ServedAfterDelete],
        DeleteWithoutFence | DeleteAtAnyEpoch | ServeAtQuiescedEpoch => &[Symptom::WrongArray],
        QuiesceDropsSegments => LOST_WRITE,
        // The holders never let go.
        TombstoneKeepsSegments => &[Symptom::Stuck],

        SealSkipsLease | NoLease | LeaseFromOnePeer | LeaseFromAnswer => &[Symptom::WrongRead],
        GhostsMayWrite | FirstWriteNotCounted | HungUpWritesStay => &[Symptom::WrongRead],
        StaleReadEntersMap | NoBitmap | BitmapNotFlushed | DamagedBitmapIsEmpty => &[Symptom::WrongRead],
        PoolTrustsFetchedBlocks | PoolMapsWrongAddress => &[Symptom::WrongRead],
        PoolServesZerosOnError | PoolSharesMapsOfImages => &[Symptom::WrongRead],
    }
}
