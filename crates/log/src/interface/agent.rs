//! What the log knows of the fence agent: the program that can cut a host's power (R20).

/// What this host's fence agent can do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FenceAgent {
    /// It may cut the power whatever it is asked, so it is run only under an order.
    OffOnly,
    OffAndStatus,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AgentAction {
    Off,
    /// Asks whether the host is off, and changes nothing.
    Status,
}
