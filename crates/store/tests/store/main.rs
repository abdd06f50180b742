//! The store, as its callers see it.

mod allocator;
mod bounds;
mod disk;
mod faulty;
mod going_back;
mod golden;
mod model;
mod mutations;
#[cfg(debug_assertions)]
mod planted;
mod rules;
mod staging;
mod sweep;
