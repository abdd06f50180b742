//! The tables that say where the newest content of each of a disk's blocks is.

pub mod ages;
pub mod disk_contents;
pub mod entries;
pub mod maps;
pub mod runs;
#[cfg(test)]
mod tests;
