//! A host's port: links to other hosts over mutual TLS, and the operator's questions.
//!
//! Connections are dialled and answered by async code. Once greeted, a link moves to a `Links`, which the thread that
//! owns the host serves, or one of its workers.

mod frame;
mod health;
mod hello;
mod operator;
mod readers;
mod table;

pub use blockpool_figures::{ExportTraffic, Reads, Tally, Traffic};
pub use frame::Splitter;
pub use health::{ArrayHealth, Trouble};
pub use hello::{Caller, Greeted, Lane, answer, dial, is_other_version};
pub use operator::{Answer, DiskFigures, HostClient, HostStatus, Question, TokenUser, serve_operator};
pub use readers::{Content, Reader, Reading};
pub use table::{Dial, LinkStats, Links};
