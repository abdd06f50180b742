//! When, where and how fast. A mistake here costs only time.

pub(crate) mod admission;
pub(crate) mod errand_room;
pub(crate) mod floor;
pub(crate) mod forecast;
pub(crate) mod forwarding;
pub(crate) mod membership;
pub(crate) mod memory;
pub(crate) mod pacer;
pub(crate) mod paths;
pub(crate) mod peers;
pub(crate) mod starters;
pub(crate) mod turns;
