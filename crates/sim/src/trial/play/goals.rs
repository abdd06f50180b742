//! The rare endings that a trial can be steered towards.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    /// After the array has gone back, a reopen keeps a living holder's log.
    KeptLog,
    /// A dead host's rename lands after the faults, and names only dead holders.
    LateRename,
    /// The last upkeep meets a session that was fenced before.
    FencedUpkeep,
}

impl Ending {
    /// What a trial that has reached it counts.
    pub fn name(self) -> &'static str {
        match self {
            Ending::KeptLog => "reopen that keeps a holder's log",
            Ending::LateRename => "reopen after a late rename",
            Ending::FencedUpkeep => "last upkeep under a fenced session",
        }
    }
}
