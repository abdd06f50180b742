//! A disk's connections, and the reads and writes that they have sent, until these are answered.

pub mod connections;
pub mod incoming;
pub mod read;
pub mod writes;
