//! `blockpool upgrade` (D14), and all that is known of the formats of versions 0.1.0 and 0.2.0.

mod convert;
mod first_daemons;
mod first_version;
mod old_disk;
mod preview;
mod redo_log;
mod released;
mod survey;

pub use convert::upgrade;
pub(super) use first_daemons::ensure_old_daemons_have_ended;
pub use first_version::upgrade_first_version;
pub(super) use old_disk::{OldContent, OldDisk, OldPieces, ensure_no_saved_logs};
pub use survey::LostEtcd;
