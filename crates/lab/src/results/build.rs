//! A build that is measured, and which lab plays a scenario on it.

use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};

pub struct Build {
    /// What the page calls it, usually its commit.
    pub name: String,
    folder: PathBuf,
    /// What its own lab prints for `run --help`.
    help: String,
}

impl Build {
    /// `folder` holds `blockpool` and `blockpool-lab`. Without a `name`, the build is called as the folder is.
    pub fn open(folder: &Path, name: Option<String>) -> Result<Build> {
        let missing = || format!("{} must hold blockpool and blockpool-lab", folder.display());
        ensure!(folder.join("blockpool").is_file(), missing());
        let folder = folder.canonicalize()?;
        let help = Command::new(folder.join("blockpool-lab")).args(["run", "--help"]).output().with_context(missing)?;
        let name = name.unwrap_or_else(|| folder.file_name().unwrap_or_default().to_string_lossy().into_owned());
        Ok(Build { name, folder, help: String::from_utf8(help.stdout)? })
    }

    /// Only a build's own lab can index its images, so that lab plays if it makes indexes and knows the scenario.
    /// Otherwise this lab plays, which gives both builds the same load generator.
    pub fn has_lab_for(&self, scenario: &str) -> bool {
        self.help.contains("--index") && self.help.contains(&format!("- {scenario}:"))
    }

    /// `blockpool-lab run SCENARIO`, with this build's hosts.
    pub fn command(&self, scenario: &str) -> Result<Command> {
        let has_lab = self.has_lab_for(scenario);
        let lab = if has_lab { self.folder.join("blockpool-lab") } else { std::env::current_exe()? };
        let mut command = Command::new(lab);
        command.args(["run", scenario]);
        if !has_lab {
            command.arg("--programs").arg(&self.folder);
        }
        Ok(command)
    }
}
