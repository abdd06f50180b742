//! The parts that a read of an image builds on, passed as one argument.

use crate::directory::Directory;
use crate::io::Io;
use crate::members::Members;

pub struct Services {
    pub io: Io,
    pub members: Members,
    pub directory: Directory,
}
