//! The array's volumes, reached past the cache and with no delay or fault.

use super::manifest::{self, DiskManifest};
use crate::array::Control;
use crate::cluster::{Backend, Lab};
use anyhow::{Context, Result, ensure};
use blockpool_nbd::Client;
use std::collections::BTreeMap;
use std::fs::File;
use std::net::SocketAddr;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

const LONGEST_READ_BYTES: usize = 1 << 20;

pub struct Storage {
    folder: PathBuf,
    /// The stand-in array, if it has the volumes' content. The folder then has only the manifests.
    server: Option<SocketAddr>,
}

pub(super) enum Volume {
    File { file: File, size_bytes: u64 },
    Export(Client),
}

impl Storage {
    pub fn of_lab(lab: &Lab) -> Storage {
        let stand_in = lab.array().filter(|_| lab.spec().backend == Backend::StandIn);
        Storage { folder: lab.volumes_dir(), server: stand_in.map(|array| array.address) }
    }

    /// The folder of a file back end, or a snapshot of one.
    pub fn of_folder(folder: &Path) -> Storage {
        Storage { folder: folder.to_owned(), server: None }
    }

    /// Manifests in `folder`, and content in the stand-in array's volumes, as in a scenario on either back end.
    pub fn of_thin_volumes(folder: &Path, server: SocketAddr) -> Storage {
        Storage { folder: folder.to_owned(), server: Some(server) }
    }

    /// By the disks' names.
    pub fn manifests(&self) -> Result<BTreeMap<String, DiskManifest>> {
        let mut by_name = BTreeMap::new();
        for manifest in manifest::newest_in(&self.folder)? {
            let name = manifest.volume.name.clone();
            if !self.has_lost_its_name(&manifest) {
                ensure!(by_name.insert(name.clone(), manifest).is_none(), "two manifests describe {name}");
            }
        }
        Ok(by_name)
    }

    /// An interrupted command may leave the manifest of a file whose name has since gone to another.
    fn has_lost_its_name(&self, manifest: &DiskManifest) -> bool {
        let inode = |name: &str| self.folder.join(name).metadata().map(|metadata| metadata.ino());
        let identity_link = format!(".blockpool/volumes/{:016x}", manifest.volume.id);
        matches!((inode(&identity_link), inode(&manifest.volume.name)), (Ok(own), Ok(named)) if own != named)
    }

    pub(super) async fn open(&self, name: &str) -> Result<Volume> {
        let open = async {
            let Some(server) = self.server else {
                let file = File::open(self.folder.join(name))?;
                let size_bytes = rustix::fs::seek(&file, rustix::fs::SeekFrom::End(0))?;
                return anyhow::Ok(Volume::File { file, size_bytes });
            };
            Ok(Volume::Export(Control::connect(server).await?.open(name).await?))
        };
        open.await.with_context(|| format!("can't open {name} on the array"))
    }
}

impl Volume {
    pub fn size_bytes(&self) -> u64 {
        match self {
            Volume::File { size_bytes, .. } => *size_bytes,
            Volume::Export(client) => client.info().size_bytes,
        }
    }

    pub async fn read(&self, offset: u64, length: usize) -> Result<Vec<u8>> {
        let mut bytes = vec![0; length];
        for (piece, offset) in bytes.chunks_mut(LONGEST_READ_BYTES).zip((offset..).step_by(LONGEST_READ_BYTES)) {
            match self {
                Volume::File { file, .. } => file.read_exact_at(piece, offset)?,
                Volume::Export(client) => piece.copy_from_slice(&client.read(offset, piece.len() as u32).await?),
            }
        }
        Ok(bytes)
    }

    /// Whether a file has anything but holes among these bytes.
    pub fn is_known_to_hold_data(&self, bytes: Range<u64>) -> bool {
        let Volume::File { file, .. } = self else { return false };
        rustix::fs::seek(file, rustix::fs::SeekFrom::Data(bytes.start)).is_ok_and(|data| data < bytes.end)
    }

    pub async fn read_all(&self) -> Result<Vec<u8>> {
        self.read(0, self.size_bytes() as usize).await
    }
}
