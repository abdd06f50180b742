//! A cluster inside the machine, in which every host has an NFS mount of its own.

use crate::harness::{Cluster, Run, assert_same, tool, wait_until};
use blockpool_lab::cluster::Backend;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

pub const HOSTS: usize = 3;

/// The exported folder, as the server itself sees it.
const EXPORT: &str = "/nfs/server";

/// Longer than hosts wait for each other before they take a disk over.
pub const PAST_A_TAKEOVER: Duration = Duration::from_secs(8);

/// What blockpool's own small files may add to the export while a scene runs.
const BOOKKEEPING_BYTES: u64 = 1 << 20;

/// Runs `scripts/nfs/nfsctl` with these words, and gives its output.
#[track_caller]
pub fn nfsctl(words: &str) -> String {
    tool("nfsctl").args(words.split(' ')).succeeds()
}

pub struct Site {
    cluster: Cluster,
    began: Instant,
}

impl Site {
    /// Three hosts with N=1 and no fence agent, on an empty export.
    pub fn start() -> Site {
        Site::after(|| {})
    }

    /// The same, with a chance to change the mounts before the hosts start.
    pub fn after(prepare: impl FnOnce()) -> Site {
        let began = Instant::now();
        nfsctl("reset");
        prepare();
        let cluster = Cluster::with(|spec| {
            (spec.hosts, spec.memory_bytes) = (HOSTS, 64 << 20);
            (spec.backend, spec.mounts) = (Backend::Files, Some("/nfs".into()));
            spec.programs = std::env::var_os("BLOCKPOOL_BIN").map(PathBuf::from).or(spec.programs.take());
        });
        Site { cluster, began }
    }

    /// From now on the operator's commands share this client's mount, and so its caches and open files.
    pub fn operate_on(&self, client: &str) {
        let mut config: toml::Table = fs::read_to_string(self.config_path()).unwrap().parse().unwrap();
        config["array"]["directory"] = format!("/nfs/{client}").into();
        fs::write(self.config_path(), config.to_string()).unwrap();
    }

    pub fn on_server(&self, volume: &str) -> PathBuf {
        Path::new(EXPORT).join(volume)
    }

    /// Checks the size and every byte of a disk or an image, over NBD.
    #[track_caller]
    pub fn assert_serves(&self, host: usize, export: &str, expected: &[u8]) {
        assert_same(&format!("{export} through host {host}"), &self.content(&self.uri(host, export)), expected);
    }

    /// Checks the size and every byte of a volume, on the server.
    #[track_caller]
    pub fn assert_exports(&self, volume: &str, expected: &[u8]) {
        assert_same(&format!("the exported file {volume}"), &fs::read(self.on_server(volume)).unwrap(), expected);
    }

    /// By the server's count, which includes files that have been removed but that a client still holds open.
    pub fn used_bytes(&self) -> u64 {
        rustix::fs::syncfs(fs::File::open(EXPORT).unwrap()).unwrap();
        let space = rustix::fs::statvfs(EXPORT).unwrap();
        (space.f_blocks - space.f_bfree) * space.f_frsize
    }

    /// Call it right after a delete. Only the server's own tidying is waited for.
    #[track_caller]
    pub fn assert_space_is_back(&self, used_before: u64) {
        self.assert_no_leftovers();
        wait_until("the space is given back", || self.used_bytes() <= used_before + BOOKKEEPING_BYTES);
    }

    /// A client renames a file to `.nfs…` instead of removing it if it still has that file open.
    #[track_caller]
    fn assert_no_leftovers(&self) {
        let search = [EXPORT, "-ignore_readdir_race", "-name", ".nfs*", "-o", "-name", ".new-*"];
        assert_eq!(tool("find").args(search).succeeds(), "", "files were left in the export");
    }

    /// What must be true at the end of every scene.
    #[track_caller]
    pub fn finish(self) {
        self.assert_no_leftovers();
        // Straight to the console, where it joins the line on which the test runner names the scene.
        fs::write("/dev/stdout", format!("({} s) ", self.began.elapsed().as_secs())).unwrap();
    }
}

impl std::ops::Deref for Site {
    type Target = Cluster;

    fn deref(&self) -> &Cluster {
        &self.cluster
    }
}
