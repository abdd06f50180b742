//! Processes that outlive the hook, and the log that they write to.

use super::site::Site;
use anyhow::{Context, Result};
use std::ffi::CString;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Command, Stdio};

/// Runs that subcommand of the site's manager. It gets none of the hook's pipes, since the manager waits until those are closed.
pub fn spawn(site: &Site, subcommand: &str, arguments: impl IntoIterator<Item = String>) -> Result<()> {
    let mut command = Command::new(installed_program(std::env::current_exe()?));
    command.arg("--config").arg(&site.config_path).args([site.manager.word(), subcommand]).args(arguments);
    command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::null()).process_group(0);
    command.spawn().map(drop).with_context(|| format!("can't start the hook's process `{subcommand}`"))
}

/// Once a package has replaced a running program, Linux adds a word to its path. The new program is at the plain one.
fn installed_program(running: PathBuf) -> PathBuf {
    running.to_str().and_then(|path| path.strip_suffix(" (deleted)")).map(PathBuf::from).unwrap_or(running)
}

/// To the system's log, since libvirt drops what a hook that succeeds has printed.
pub fn log(text: &str) {
    let text = CString::new(text.replace('\0', " ")).expect("it has no zero byte");
    // SAFETY: the format takes one string, and both outlive the call.
    unsafe { libc::syslog(libc::LOG_DAEMON | libc::LOG_WARNING, c"%s".as_ptr(), text.as_ptr()) };
}

/// Nobody reads such a process's standard error.
pub fn logged(outcome: Result<()>) -> Result<()> {
    outcome.inspect_err(|error| log(&format!("{error:#}")))
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::fs;
    use std::os::fd::AsRawFd;

    #[test]
    fn a_program_that_was_replaced_starts_its_successor() {
        let folder = tempfile::tempdir().unwrap();
        let (path, new) = (folder.path().join("blockpool"), folder.path().join("new"));
        let old = fs::File::create(&path).unwrap();
        fs::write(&new, "new").and_then(|()| fs::rename(new, path)).unwrap();
        let running = fs::read_link(format!("/proc/self/fd/{}", old.as_raw_fd())).unwrap();
        assert!(!running.exists());
        assert_eq!(fs::read(installed_program(running)).unwrap(), b"new");
    }
}
