//! The store, as its callers see it.

mod disk;
mod faulty;
mod model;
