//! What the array holds of a disk, found with no host.

use super::{Cluster, Run, assert_same};
use blockpool_lab::array::Scope;
use blockpool_lab::cluster::{Backend, folder_of};
use std::fs;
use std::path::PathBuf;

/// The options of `disk create` and `disk clone`, for a test that must hold for both.
pub const LAYOUTS: [&str; 2] = ["--plain", "--layered"];

impl Cluster {
    /// A disk's folder, behind any mounts.
    #[track_caller]
    pub fn folder(&self, disk: &str) -> PathBuf {
        self.disk_folder(disk).unwrap()
    }

    /// On files. A listing may miss a head that is being renamed.
    pub fn head(&self, disk: &str) -> Option<blockpool_disk::Head> {
        let mut names = fs::read_dir(self.folder(disk).join("head")).unwrap().map(|entry| entry.unwrap().file_name());
        names.find_map(|name| blockpool_block::HeadName::from(name.to_str()?).try_into().ok())
    }

    /// The files in a disk's folder whose names end like this, such as `.log`. The oldest is first.
    #[track_caller]
    pub fn files_of(&self, disk: &str, ending: &str) -> Vec<PathBuf> {
        let paths = fs::read_dir(self.folder(disk)).unwrap().map(|entry| entry.unwrap().path());
        let mut files: Vec<_> =
            paths.filter(|path| path.is_file() && path.to_str().unwrap().ends_with(ending)).collect();
        files.sort();
        files
    }

    /// For a fault of the reads, writes and flushes in a disk's folder. Its head and its home volume still work.
    #[track_caller]
    pub fn segments_of(&self, disk: &str) -> Scope {
        Scope::volume(&format!("{}/*", folder_of(&self.disk_record(disk).unwrap())))
    }

    /// What `disk export` reads of a disk. It has no `--from` on the stand-in array, whose volumes are not raw files.
    #[track_caller]
    pub fn exported(&self, disk: &str) -> Vec<u8> {
        let file = self.path(&format!("exported-{}.raw", rand::random::<u32>()));
        let mut export = self.command(&["disk", "export", disk, &file]);
        if self.spec().backend != Backend::StandIn {
            export.arg("--from").arg(self.volumes_dir());
        }
        export.succeeds();
        let content = fs::read(&file).unwrap();
        fs::remove_file(file).unwrap();
        content
    }

    /// What the array holds of a drained disk. A plain disk's home volume alone must be the same. An image or a released
    /// disk is just its volume.
    #[track_caller]
    pub fn stored(&self, name: &str) -> Vec<u8> {
        let Some(record) = self.disk_records().unwrap().remove(name) else { return self.volume(name) };
        let content = self.exported(name);
        if record.home.is_some() {
            assert_same(&format!("the home volume of {name}"), &self.volume(name), &content);
        }
        content
    }

    /// Checks the disk through a host, then drains it and checks what the array holds of it.
    #[track_caller]
    pub fn assert_holds(&self, host: usize, disk: &str, expected: &[u8]) {
        assert_same(&format!("{disk} through host {host}"), &self.content(&self.uri(host, disk)), expected);
        self.ok(&format!("drain {disk}"));
        assert_same(&format!("{disk} on the array"), &self.stored(disk), expected);
    }

    /// An image or a home volume, as it is now.
    #[track_caller]
    pub fn volume(&self, name: &str) -> Vec<u8> {
        self.read_volume(name).unwrap()
    }
}
