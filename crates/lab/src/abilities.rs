//! What some tests need of the machine, and what happens when it is missing.
//!
//! On a developer's machine the test is skipped, with a line that says so. In CI (`CI=true`) it fails, because a test
//! that passes without having run hides every bug that it was written to find.

use crate::cluster::check_namespaces;
use anyhow::{Context, Result, ensure};
use std::fs::File;
use std::io::Write;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ability {
    Root,
    /// Network namespaces with nftables, in which hosts can be cut off.
    Namespaces,
    Fuse,
    LoopDevices,
    /// The emulated machines, which are built for amd64 only. A missing QEMU is always a failure.
    Qemu,
}

impl Ability {
    /// Whether the calling test can go on: `if !Ability::Fuse.is_here_or_skip() { return; }`. Panics instead in CI.
    #[track_caller]
    #[must_use = "the test must return if this is false"]
    pub fn is_here_or_skip(self) -> bool {
        let test = std::thread::current().name().unwrap_or("a test").to_owned();
        match self.is_here_or_leave_out(&test) {
            Ok(is_here) => is_here,
            Err(error) => panic!("{error:#}"),
        }
    }

    /// Whether `part` of a run can be done. If not, says that it is left out or, in CI, gives an error.
    pub fn is_here_or_leave_out(self, part: &str) -> Result<bool> {
        let is_ci = std::env::var("CI").is_ok_and(|value| value == "true");
        // Test runners hide what a passing test prints: cargo that of `eprintln!`, and nextest all of it.
        match std::env::var_os("BLOCKPOOL_SKIPPED") {
            Some(list) => judge(self.check(), part, is_ci, &mut File::options().create(true).append(true).open(list)?),
            None => judge(self.check(), part, is_ci, &mut std::io::stderr()),
        }
    }

    fn check(self) -> Result<()> {
        let open_as_root = |device: &str| {
            Ability::Root.check()?;
            File::options().read(true).write(true).open(device).with_context(|| format!("can't open {device}"))?;
            Ok(())
        };
        match self {
            Ability::Root => ensure!(rustix::process::geteuid().is_root(), "it needs root"),
            Ability::Namespaces => check_namespaces()?,
            Ability::Fuse => return open_as_root("/dev/fuse"),
            Ability::LoopDevices => return open_as_root("/dev/loop-control"),
            Ability::Qemu => ensure!(cfg!(target_arch = "x86_64"), "the emulated machines need an amd64 host"),
        }
        Ok(())
    }
}

fn judge(check: Result<()>, part: &str, is_ci: bool, notices: &mut impl Write) -> Result<bool> {
    match check {
        Ok(()) => Ok(true),
        Err(why) if is_ci => Err(why.context(format!("{part} can't run, and with CI=true nothing is skipped"))),
        Err(why) => {
            writeln!(notices, "SKIPPED {part}: {why:#}")?;
            Ok(false)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use anyhow::anyhow;

    #[test]
    fn a_missing_ability_fails_in_ci_and_is_announced_elsewhere() {
        let mut notices = Vec::new();
        assert!(judge(Ok(()), "cuts", true, &mut notices).unwrap());
        assert!(judge(Err(anyhow!("it needs root")), "cuts", true, &mut notices).is_err());
        assert!(!judge(Err(anyhow!("it needs root")), "cuts", false, &mut notices).unwrap());
        assert_eq!(notices, b"SKIPPED cuts: it needs root\n");
    }
}
