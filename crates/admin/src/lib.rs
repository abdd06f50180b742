//! The operator's commands, as functions. They hold no state: everything is in etcd, on the array, or with the hosts.

mod attachments;
mod bars;
mod desktops;
mod disks;
mod folders;
mod hosts;
mod images;
mod names;
mod on_array;
mod operator;
mod site;
mod stored;
mod telling;
mod upgrade;

pub use attachments::attach::{AttachMode, AttachOptions, Attached, Handover, Planned};
pub use attachments::starts::Event;
pub use attachments::vms::Parting;
pub use bars::Bars;
pub use desktops::list::SetRow;
pub use desktops::set::Run;
pub use disks::adopt::Companions;
pub use disks::create::CloneSource;
pub use disks::discard::Force;
pub use disks::list::{AttachmentRow, AttachmentState, DiskRow, DiskState, ImageRow, Layout, throttle_words};
pub use disks::reopen::Acceptance;
pub use disks::reset::Selection;
pub use disks::snapshots::SnapshotRow;
pub use hosts::certificates::{CertificateRow, check_holder};
pub use hosts::leaving::Trust;
pub use images::formats::Content;
pub use images::import::Declared;
pub use images::index::Indexing;
pub use images::lost_index::mend_index;
pub use images::overlays::Overlays;
pub use images::rehearse::Rehearsal;
pub use images::rehearse::firmware::Firmware;
pub use images::rehearse::vm::{Bus, Hardware};
pub use images::unpack::{Packing, Sha256};
pub use images::warm::BootInPool;
pub use names::claims::is_lost_name;
pub use names::disk_names::Readers;
pub use names::image_names::NameReuse;
pub use names::limits::parse_size;
pub(crate) use on_array::{ARRAY_ANSWERS_WITHIN, on_array, unless_array_fails};
pub use operator::Operator;
pub(crate) use operator::no_such_disk;
pub use site::array::init_array;
pub use site::df::{Df, Space};
pub use site::recover::{Consent, delete_to_make_room, ensure_is_latest, recover};
pub use site::status::{HostRow, HostState, Problem, Severity, Status, Totals};
pub use site::top::{DiskLoad, HostLoad, Load, Rate, Sample, Top};
pub use stored::{
    Checked, FromDisk, FromFolder, Moment, Restore, Source, Tolerance, check_disks, export_disk, restore_disk,
};
pub(crate) use telling::{first_failure, notice, some_of};
pub use upgrade::{HostRelease, LostEtcd, UpgradeStatus, upgrade, upgrade_first_version, upgrade_status};
