//! The names of disks and images: claiming them, and what etcd and the array keep under each.

pub(crate) mod claims;
pub(crate) mod disk_names;
pub(crate) mod generation;
pub(crate) mod image_names;
pub(crate) mod left_out;
pub(crate) mod limits;
pub(crate) mod manifests;
pub(crate) mod places;
pub(crate) mod pruning;
pub(crate) mod records;
