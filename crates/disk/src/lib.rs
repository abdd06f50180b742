//! Writable disks: heads, takeover, commit, leases and attachments.
//!
//! A disk is a folder on the array, and its owner is whoever the name of its [`Head`] says. The owner numbers writes,
//! mirrors them to N peers, and logs them to the folder through `blockpool_store`. Every change of owner, peer or
//! attachment is one procedure: seal a holder, copy its log, and rename the head. journal/models/RULES.md has the rules
//! that are cited as S1 and A1, and journal/replacing-the-causes.md those cited as D1.
//! journal/ownership-on-the-array.md says what a driver must do.
//!
//! The crate has no I/O, clock or threads: events go into [`Disks`], and [`Output`]s come out. A write and a cached read
//! are plain calls. Whatever takes several steps is a task, which [`Disks::advance`] polls.
//!
//! | folder | what is in it | a mistake there |
//! |---|---|---|
//! | `interface` | the types that go in and come out | |
//! | `runtime` | tasks, timers and calls | |
//! | `policy` | when, where and how fast | costs time |
//! | `state` | what a host holds, and the rules that take one step | can lose a write or serve a stale read |
//! | `procedures` | the rules that take several | the same |
//! | `dispatch` | hands each event to its part | can do either |
//!
//! Each folder imports only from those above it.

/// Whether the simulator has planted this bug. A release build lacks the means to plant one.
macro_rules! planted {
    ($bug:ident) => {{
        #[cfg(debug_assertions)]
        let is_planted = $crate::planted::is_planted($crate::planted::Bug::$bug);
        #[cfg(not(debug_assertions))]
        let is_planted = false;
        is_planted
    }};
}

mod dispatch;
mod interface;
#[cfg(debug_assertions)]
pub mod planted;
mod policy;
mod procedures;
mod runtime;
mod state;

pub use dispatch::Disks;
pub use interface::cause::Cause;
pub use interface::client::{Aspect, ConnectionId, Export, HangUp, Reply, Request, RequestId, blocks_of};
pub use interface::command::{Command, CommandError, Outcome, Prospect, Trouble};
pub use interface::config::{Config, USUAL_LOG_INTERVAL};
pub use interface::etcd::{Ender, EtcdOp, EtcdReply, Reader, ReaderChange, Readers, Witness};
pub use interface::head::{BadHead, Head, HeadFormat, MAX_REPLICAS, MarkChange, Switches, Tenure, VmMarks};
pub use interface::message::{self, Message};
pub use interface::output::{Output, Work};
pub use interface::status::{DiskStatus, LogStatus, Role, Stats, Throttled};
pub use interface::succession::Succession;
pub use procedures::reservation::folder_may_have_write;
pub use state::watch::NOTICE;
