//! The operator's commands, run against a lab as a person would run them.

use super::{Backend, Lab, Node};
use anyhow::{Context, Result, ensure};
use blockpool_array::ArrayConfig;
use blockpool_block::{DiskId, OWN_VOLUME_PREFIX};
use blockpool_config::Config;
use serde::{Deserialize, Serialize};
use std::path::Path;
use std::process::{Command, Stdio};

/// A row of `blockpool disk list --json`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DiskStatus {
    pub name: String,
    pub state: String,
    pub owner: Option<String>,
    pub peers: Vec<String>,
    pub epoch: u64,
    pub dirty_bytes: u64,
    pub clients: usize,
    pub short_of_copies: bool,
    /// Relative to the array. The programs of 0.2.0 or earlier have none.
    #[serde(default)]
    pub folder: Option<String>,
    #[serde(default)]
    pub layout: String,
}

impl DiskStatus {
    pub fn id(&self) -> Option<DiskId> {
        let name = Path::new(self.folder.as_ref()?).file_name()?;
        u64::from_str_radix(name.to_str()?, 16).ok().map(DiskId)
    }
}

impl Lab {
    /// `blockpool` with these arguments, set up for this lab.
    pub fn command(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new(self.layout.programs.join("blockpool"));
        command.args(arguments).env("BLOCKPOOL_CONFIG", self.config_path()).stdin(Stdio::null());
        if let Some(network) = self.layout.network() {
            // If the lab is down, the command says that it can't reach etcd.
            let _ = network.place(&mut command, None);
        }
        command
    }

    /// Runs `blockpool`, and gives what it printed. A failure carries its error line.
    pub fn run(&self, arguments: &[&str]) -> Result<String> {
        let output = self.command(arguments).output().context("can't run blockpool")?;
        let error = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "`blockpool {}` failed: {}", arguments.join(" "), error.trim());
        Ok(String::from_utf8(output.stdout)?)
    }

    /// Whether the programs are from before the array had a marker, as 5d7203d's are. Their stand-in array can't
    /// generate new versions of images either.
    pub fn has_early_programs(&self) -> bool {
        self.spec().programs.is_some() && self.run(&["help", "array"]).is_err()
    }

    /// Lets a new lab be tried on other storage, by editing its hosts' `array.directory`. Once the lab has a volume,
    /// marking another folder is left to the operator.
    pub(super) fn follow_moved_array(&self, host: Node) -> Result<()> {
        if !matches!(host, Node::Host(_)) || self.spec().backend != Backend::Files {
            return Ok(());
        }
        let path = self.layout.host_config(host);
        let ArrayConfig::Files { directory, .. } = Config::load(&path)?.array else { return Ok(()) };
        let is_blockpools_own = |name: &str| name.starts_with('.') || name.starts_with(OWN_VOLUME_PREFIX);
        let has_no_volume = std::fs::read_dir(self.volumes_dir()).is_ok_and(|entries| {
            entries.flatten().all(|entry| is_blockpools_own(&entry.file_name().to_string_lossy()))
        });
        if directory != self.mount_point(Some(host)) && has_no_volume && self.disks()?.is_empty() {
            self.run(&["--config", &path.to_string_lossy(), "array", "init", "--take-over"])?;
        }
        Ok(())
    }

    pub fn disks(&self) -> Result<Vec<DiskStatus>> {
        serde_json::from_str(&self.run(&["disk", "list", "--json"])?).context("can't parse the list of disks")
    }
}
