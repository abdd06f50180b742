//! The commands on the whole site.

pub(crate) mod array;
pub(crate) mod df;
pub(crate) mod figures;
pub(crate) mod memory;
pub(crate) mod recover;
pub(crate) mod report;
pub(crate) mod status;
pub(crate) mod top;
