//! The parts of the made-up world, and the record of what guests were told. None of them acts by itself.

pub(crate) mod array;
pub(crate) mod content;
pub(crate) mod dice;
pub(crate) mod history;
pub(crate) mod image;
pub(crate) mod node;
pub(crate) mod plan;
pub(crate) mod subject;
pub(crate) mod switch;
pub(crate) mod tamper;
pub(crate) mod verdict;
