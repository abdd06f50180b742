//! Bugs planted on purpose, so that a test can show that the simulator finds them. Each leaves out a part of one rule.
//! This module exists only in builds with debug assertions.

blockpool_block::plantable_bugs! {
    &str;
    "S1": CommitWithoutPeers, CommitOnOnePeer, AppendWithGaps, MergeOntoCommitted;
    "S2": ReadWithoutLease, LeaseFromOnePeer, ClosedReadUnconfirmed;
    "S3": ForgetBeforeFlush, PeerForgetsAll;
    "S4": CountsOnFlush;
    "S5": SealSkipsLease, SealedPeerLeases;
    "S6": RenameBeforeCopy, ServeBeforeRename, CloseWithLog, AnswerUncarried, TakeOverAlone;
    "S7": NoWitness;
    "S8": DropCandidate;
    "S9": RescueLacksWrites, LeaveEarly;
    "S10": ReopenTakesBase;
    "S11": DeleteOnFlush;
    "S12": SnapshotSkipsLog;
    "S13": HomeWithoutFence;
    "S16": NoSpareCopy, SpareLacksOlderWrites;
    "S17": CommitKeepsHits, PublishedOverLog;
    "A1": PlainNameWrites;
    "A2": LateAttachRevives;
    "A3": OlderStaysOpen, AnyHost;
    "A4": RevokedWrites;
    "A5": IncomingWrites, IncomingAnswersAny;
    "A6": HandoverUnchecked;
    "D1": FailedBlockIsZeros;
    "D2": NoReadBack;
    "D3": DurableBeforeRecord;
    "D4": ReopenKeepsTokens;
    "D5": NeverCut, CopyCutsAnywhere;
    "D6": NoUpkeep;
    "D7": SealBeforeLooking, SealedHolderWaits;
    "D8": NeverCloses, ReaderTakesOver;
    "D10": UnpublishedIsDone;
    "D11": DeleteAttached;
    "D12": ResetKeepsAttachments, ResetForgetsEarly, ResetTriedAgain;
    "D13": HomeFailureIgnored;
    "switches": LateSwitchApplies, TakeoverDropsSwitches, FlushIgnoresSwitch;
}
