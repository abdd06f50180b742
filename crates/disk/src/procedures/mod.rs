//! What takes several steps, as tasks. Each may be cancelled at any await, except the steward's takeovers.

pub(crate) mod array;
pub(crate) mod ask;
pub(crate) mod bookkeeping;
mod boots;
pub(crate) mod commands;
pub(crate) mod detour;
pub(crate) mod duty;
pub(crate) mod home;
pub(crate) mod inherit;
mod loading;
pub(crate) mod logging;
mod pass;
mod probe;
pub(crate) mod queries;
mod read_ahead;
pub(crate) mod reopen;
pub(crate) mod requests;
pub(crate) mod rescue;
mod room;
pub(crate) mod snapshots;
pub(crate) mod steward;
pub(crate) mod stored;
mod strays;
pub(crate) mod takeover;
mod tidy;
pub(crate) mod witness;
pub(crate) mod writes;
