//! What acts in a trial. Each file adds its methods to `World`.

mod checks;
mod driver;
mod ending;
mod faults;
mod guests;
mod manager;
mod scenes;
mod services;
pub(crate) mod world;
