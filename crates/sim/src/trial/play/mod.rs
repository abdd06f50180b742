//! What acts in a trial. Each file adds its methods to `World`.

mod checks;
mod driver;
mod ending;
mod faults;
pub(crate) mod goals;
mod guests;
mod images;
mod manager;
mod mount;
mod scenes;
mod services;
mod steering;
mod volumes;
pub(crate) mod world;
