//! `blockpool upgrade` (D14), and all that is known of the formats of versions 0.1.0 and 0.2.0.

mod convert;
mod first_daemons;
mod first_floor;
mod first_version;
mod floor;
mod old_disk;
mod progress;
mod redo_log;
mod released;
mod survey;

pub use convert::upgrade;
pub(crate) use first_daemons::ensure_old_daemons_have_ended;
pub use first_version::upgrade_first_version;
pub(crate) use floor::{floor_on_array, keep_own_floor};
pub(crate) use old_disk::{OldContent, OldDisk, OldPieces, ensure_no_saved_logs};
pub use progress::{HostRelease, UpgradeStatus, upgrade_status};
pub use survey::LostEtcd;
