//! The back end of vhost-user-blk: a virtio disk whose rings and buffers are in the guest's memory.
//!
//! A [`Device`] never blocks. The *front end*, such as QEMU, sends it `messages` over a Unix socket.
//! The guest writes the `ring`s and the `request`s in them, and may change them at any time. So each value is read once
//! and then checked. A guest that breaks the rules stops only its own ring, and a front end loses its connection.
//!
//! journal/vhost-user.md has the design.

mod device;
mod disk;
mod mapping;
mod marks;
mod memory;
mod messages;
mod news;
mod open_logs;
mod request;
mod ring;
mod standby;
pub mod testing;
#[cfg(test)]
mod tests;

pub use device::Device;
pub use disk::{Disk, SERIAL_BYTES};
pub use mapping::has_mapped_memory;
pub use memory::{FindPrivateMappings, PrivateMapping};
pub use news::Messenger;
pub use open_logs::OpenLogs;
pub use request::{Kind, Request, Tag};
pub use standby::{StartStandby, stand_by};

fn invalid(why: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> std::io::Error {
    std::io::Error::new(std::io::ErrorKind::InvalidData, why)
}
