//! Lets a test decide about each change that comes through one mount, before it is made.
//!
//! For each change the mount connects to the test's unix socket, and sends one line such as `unlink vm-7`. It makes the
//! change once the test has sent a byte, and fails it with `EREMOTEIO` if the test hangs up instead.

use super::inodes::Inode;
use fuser::Errno;
use std::ffi::OsString;
use std::path::Path;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UnixStream;

/// What a request would change. A flush counts as a change.
pub(super) struct Change {
    pub verb: &'static str,
    /// In the folder that the request is addressed to. Without a name, the change is to that file or folder itself.
    pub name: Option<OsString>,
}

pub(super) async fn ask(socket: &Path, change: &Change, inode: &Inode, export: &Path) -> Result<(), Errno> {
    let mut path = std::fs::read_link(inode.path())?;
    path.extend(&change.name);
    let path = path.strip_prefix(export).ok().filter(|path| *path != Path::new("")).unwrap_or(Path::new("."));
    let exchange = async {
        let mut test = UnixStream::connect(socket).await?;
        test.write_all(format!("{} {}\n", change.verb, path.display()).as_bytes()).await?;
        test.read_u8().await
    };
    exchange.await.map(drop).map_err(|_| Errno::from_i32(libc::EREMOTEIO))
}
