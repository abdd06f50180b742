//! The reads and writes that clients have sent, until they are answered.

pub mod read;
pub mod writes;
