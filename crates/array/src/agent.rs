//! Asks the operator's fence agent whether a host is off, by the convention of the fence-agents project.

use crate::FenceConfig;
use rustix::fs::{Access, MemfdFlags};
use rustix::process::{Pid, Signal};
use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Read, Seek};
use std::path::{Path, PathBuf};
use std::process::{ExitStatus, Stdio};
use std::time::Duration;
use tokio::io::AsyncWriteExt;
use tokio::process::Command;

const TIME_LIMIT: Duration = Duration::from_secs(30);
/// The exit codes of `action=status`.
const STATUS_ON: i32 = 0;
const STATUS_OFF: i32 = 2;
/// What those agents print along with [`STATUS_OFF`].
const SAYS_OFF: &str = "Status: OFF";
const MOST_OUTPUT_BYTES: u64 = 1 << 20;

/// What the agent prints goes to this process's log.
#[derive(Clone, Debug)]
pub struct Agent {
    program: PathBuf,
    config: FenceConfig,
}

#[derive(Debug, thiserror::Error)]
pub enum AgentConfigError {
    #[error("array.fence.command is empty; name a fence agent, or remove the fence settings")]
    NoCommand,
    #[error("the fence agent {0:?} doesn't exist or isn't executable; install it, or correct array.fence.command")]
    NotExecutable(String),
    #[error("the fence agent's options may not set `action`, which blockpool chooses; remove it")]
    SetsAction,
    #[error(
        "array.fence.command has the option {0:?}, and a fence agent that is given any ignores action=status and reboots \
         the host; put the agent's options in array.fence.options, or name a script"
    )]
    HasOption(String),
    #[error(
        "the fence agent is never run, because array.fence.supports_status is not set. blockpool no longer powers hosts \
         off, and only asks whether they are. Set it if the agent leaves the power alone when given action=status"
    )]
    MayCutPower,
}

impl Agent {
    /// Checks what can be checked without running it. Version 0.1.0 only ever gave `action=off`, so an agent that was
    /// written for it may cut the power whatever it is asked.
    pub fn new(config: &FenceConfig) -> Result<Agent, AgentConfigError> {
        if !config.supports_status {
            return Err(AgentConfigError::MayCutPower);
        }
        let name = config.command.first().ok_or(AgentConfigError::NoCommand)?;
        let program = find_program(name).ok_or_else(|| AgentConfigError::NotExecutable(name.clone()))?;
        if let Some(option) = config.command.iter().find(|word| word.starts_with('-')) {
            return Err(AgentConfigError::HasOption(option.clone()));
        }
        if config.hosts.values().chain([&config.options]).any(|options| options.contains_key("action")) {
            return Err(AgentConfigError::SetsAction);
        }
        Ok(Agent { program, config: config.clone() })
    }

    /// Shells and Python also exit with 2 when they can't run a script, and a wrapper may discard their complaint. An agent is
    /// therefore believed only if it says that the host is off (R31).
    pub async fn is_off(&self, host: &str) -> io::Result<bool> {
        let output = File::from(rustix::fs::memfd_create("fence-agent", MemfdFlags::CLOEXEC)?);
        let status = self.run(host, &output).await;
        let said = text_of(output)?;
        if !said.is_empty() {
            tracing::info!(host, said, "the fence agent printed this");
        }
        let status = status?;
        match status.code() {
            Some(STATUS_ON) => Ok(false),
            Some(STATUS_OFF) if said.lines().any(|line| line.trim() == SAYS_OFF) => Ok(true),
            Some(STATUS_OFF) => Err(io::Error::other(format!(
                "{} ended with {status}, but may not have run: for off it must print `{SAYS_OFF}`",
                self.program.display()
            ))),
            _ => Err(io::Error::other(format!("{} ended with {status}", self.program.display()))),
        }
    }

    async fn run(&self, host: &str, output: &File) -> io::Result<ExitStatus> {
        let mut command = Command::new(&self.program);
        command.stdout(output.try_clone()?).stderr(output.try_clone()?);
        let mut agent = command.args(&self.config.command[1..]).stdin(Stdio::piped()).process_group(0).spawn()?;
        let mut stdin = agent.stdin.take().expect("it is piped");
        let finished = async {
            // An agent that doesn't read its input still answers by its exit code.
            _ = stdin.write_all(self.input(host).as_bytes()).await;
            drop(stdin);
            agent.wait().await
        };
        if let Ok(status) = tokio::time::timeout(TIME_LIMIT, finished).await {
            return status;
        }
        // The whole group, since an agent is often a script around another tool.
        if let Some(group) = agent.id().and_then(|id| Pid::from_raw(id.cast_signed())) {
            rustix::process::kill_process_group(group, Signal::KILL)?;
        }
        Err(io::Error::other(format!("{} didn't finish in {TIME_LIMIT:?}", self.program.display())))
    }

    fn input(&self, host: &str) -> String {
        let mut lines = BTreeMap::from([("action", "status"), ("nodename", host), ("plug", host)]);
        let configured = self.config.options.iter().chain(self.config.hosts.get(host).into_iter().flatten());
        lines.extend(configured.map(|(name, value)| (name.as_str(), value.as_str())));
        lines.iter().map(|(name, value)| format!("{name}={value}\n")).collect()
    }
}

fn text_of(mut output: File) -> io::Result<String> {
    let mut bytes = Vec::new();
    output.rewind()?;
    output.take(MOST_OUTPUT_BYTES).read_to_end(&mut bytes)?;
    Ok(String::from_utf8_lossy(&bytes).trim().into())
}

/// As a shell would: a name without a slash is looked for along `PATH`.
fn find_program(name: &str) -> Option<PathBuf> {
    let is_executable = |path: &PathBuf| path.is_file() && rustix::fs::access(path, Access::EXEC_OK).is_ok();
    if name.contains('/') {
        return Some(Path::new(name).to_owned()).filter(is_executable);
    }
    std::env::split_paths(&std::env::var_os("PATH")?).map(|folder| folder.join(name)).find(is_executable)
}
