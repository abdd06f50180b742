//! Serves the file back end's volumes over NBD, so that they can be read and recorded as the stand-in's are.

use crate::cluster::Lab;
use anyhow::{Context, Result};
use std::path::PathBuf;
use std::process::{Child, Command};

pub struct FileServer(Child);

impl FileServer {
    pub fn start(lab: &Lab) -> Result<FileServer> {
        let mut nbdkit = Command::new("nbdkit");
        nbdkit.args(["--exit-with-parent", "--unix"]).arg(socket(lab));
        nbdkit.arg("file").arg(format!("dir={}", lab.volumes_dir().display()));
        nbdkit.spawn().map(FileServer).context("can't run nbdkit; install it")
    }

    pub fn uri(lab: &Lab) -> String {
        format!("nbd+unix:///{{disk}}?socket={}", socket(lab).display())
    }
}

impl Drop for FileServer {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

fn socket(lab: &Lab) -> PathBuf {
    lab.host(0).socket.with_file_name("files.sock")
}
