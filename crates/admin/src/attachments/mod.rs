//! Who writes to a disk and who reads it, and what a VM's manager knows of that.

pub(crate) mod attach;
pub(crate) mod in_use;
pub(crate) mod readers;
pub(crate) mod saves;
pub(crate) mod starts;
pub(crate) mod token_as_text;
pub(crate) mod vms;
