//! Sessions and fencing (R12) on a shared mount, which has neither.
//!
//! A session belongs to a writer process, and its state is kept on the mount as [`Marks`]. It is marked as fenced by
//! the first of:
//! - its writer, when asked ([`ask`]) or when its daemon has gone, once its writes have returned ([`Answering`]);
//! - a daemon of the same host, if the writer has died, once it can account for every write ([`StandIn`]);
//! - whoever has been told that the host is off, if the session was opened before the question ([`report_off`]).
//!
//! A host that ends its own session ([`Writes::give_up`]) changes nothing on the mount, so it can do so on a full array.
//!
//! This module does no I/O and reads no clock. Each `async fn` is a state machine that stops wherever it needs
//! something of [`Marks`], [`Machine`] or [`Clock`]. The file back end answers at once with a blocking call. The
//! simulator answers when it likes, and meanwhile runs, pauses and kills the other parties.

#![allow(async_fn_in_trait, reason = "each party runs on one thread")]

mod answering;
mod asking;
mod clock;
mod marks;
mod stand_in;
mod writes;

pub use answering::{Answering, LOOK_EVERY};
pub use asking::{ask, report_off};
pub use clock::Clock;
pub use marks::{ALL_SESSIONS, Counter, Marks, Unfinished, WriterId};
pub use stand_in::{Boot, Holder, Machine, StandIn};
pub use writes::{Permit, Target, Writes};
