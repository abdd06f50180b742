//! Bugs that a test can plant, to show that the tests would find them. Each leaves out one part of one rule.

blockpool_block::plantable_bugs! { &str;
    "S3": OtherBytesInPlace, WriteNotDurable;
    "S9": OldRescueStandsIn;
    "S10": TornTakenForWhole;
    "S11": DeletesWorkInProgress, DeletesStaged, DeletesLaterEpochs, CleansOpenSegment;
    "S12": SnapshotNotNeeded;
    "S13": WritesBackUncounted, HomeNotFlushed;
    "D1": BlockUnchecked, PageUnchecked, OlderLayerExposed, DamagedSegmentDropped;
    "D2": NoReadBack, WritesNotSampled, StagedNotSampled, NewFilesUnconfirmed, OrphanTakenForEnd, DeletesAfterRollback;
    "D3": RecordIgnored, OneHeader, CheckpointInOneFile, OneMap;
    "D4": NothingGivenUp;
    "D5": TailUnbounded, CacheUnbounded;
    "D6": NeverCleans;
    "D12": JobOutlivesReset;
    "D13": HomeNotSampled;
}
