//! A process that sees to it that no lab outlives its owner.

use super::layout::Layout;
use anyhow::Result;
use std::io::Write;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};

/// Takes the lab down if the program that owns it is interrupted or killed, which closes the guardian's input.
pub(super) struct Guardian(Child);

impl Guardian {
    pub(super) fn start(layout: &Layout) -> Result<Guardian> {
        let mut command = Command::new("sh");
        command.args(["-c", r#"read -r dismissed || exec "$0" down "$1""#]);
        command.arg(layout.programs.join("blockpool-lab")).arg(&layout.dir).process_group(0);
        Ok(Guardian(command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null()).spawn()?))
    }

    pub(super) fn dismiss(mut self) {
        if let Some(mut input) = self.0.stdin.take() {
            let _ = input.write_all(b"\n");
        }
        let _ = self.0.wait();
    }
}
