//! Runs the operator's fence agent, by the convention of the fence-agents project. Whether it may run is for the
//! caller to decide (R20).

use crate::FenceConfig;
use rustix::fs::Access;
use rustix::process::{Pid, Signal};
use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::process::{ExitStatus, Stdio};
use std::time::Duration;
use tokio::io::AsyncWriteExt;
use tokio::process::Command;

const TIME_LIMIT: Duration = Duration::from_secs(120);
/// The exit codes of `action=status`.
const STATUS_ON: i32 = 0;
const STATUS_OFF: i32 = 2;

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
}

impl Agent {
    /// Checks what can be checked without running it.
    pub fn new(config: &FenceConfig) -> Result<Agent, AgentConfigError> {
        let name = config.command.first().ok_or(AgentConfigError::NoCommand)?;
        let program = find_program(name).ok_or_else(|| AgentConfigError::NotExecutable(name.clone()))?;
        if config.hosts.values().chain([&config.options]).any(|options| options.contains_key("action")) {
            return Err(AgentConfigError::SetsAction);
        }
        Ok(Agent { program, config: config.clone() })
    }

    pub fn supports_status(&self) -> bool {
        self.config.supports_status
    }

    /// Succeeds only if the agent says that the host is off.
    pub async fn power_off(&self, host: &str) -> io::Result<()> {
        let status = self.run("off", host).await?;
        if status.success() { Ok(()) } else { Err(self.failure(status)) }
    }

    /// Fails without running an agent that isn't known to support this, since it might cut the power instead.
    pub async fn is_off(&self, host: &str) -> io::Result<bool> {
        if !self.supports_status() {
            return Err(io::Error::other("array.fence.supports_status is not set"));
        }
        let status = self.run("status", host).await?;
        match status.code() {
            Some(STATUS_ON) => Ok(false),
            Some(STATUS_OFF) => Ok(true),
            _ => Err(self.failure(status)),
        }
    }

    async fn run(&self, action: &str, host: &str) -> io::Result<ExitStatus> {
        let mut command = Command::new(&self.program);
        let mut agent = command.args(&self.config.command[1..]).stdin(Stdio::piped()).process_group(0).spawn()?;
        let mut stdin = agent.stdin.take().expect("it is piped");
        let finished = async {
            // An agent that doesn't read its input still answers by its exit code.
            _ = stdin.write_all(self.input(action, host).as_bytes()).await;
            drop(stdin);
            agent.wait().await
        };
        if let Ok(status) = tokio::time::timeout(TIME_LIMIT, finished).await {
            return status;
        }
        // The whole group, since an agent is often a script around the tool that cuts the power.
        if let Some(group) = agent.id().and_then(|id| Pid::from_raw(id.cast_signed())) {
            rustix::process::kill_process_group(group, Signal::KILL)?;
        }
        Err(io::Error::other(format!("{} didn't finish in {TIME_LIMIT:?}", self.program.display())))
    }

    fn input(&self, action: &str, host: &str) -> String {
        let mut lines = BTreeMap::from([("action", action), ("nodename", host), ("plug", host)]);
        let configured = self.config.options.iter().chain(self.config.hosts.get(host).into_iter().flatten());
        lines.extend(configured.map(|(name, value)| (name.as_str(), value.as_str())));
        lines.iter().map(|(name, value)| format!("{name}={value}\n")).collect()
    }

    fn failure(&self, status: ExitStatus) -> io::Error {
        io::Error::other(format!("{} ended with {status}", self.program.display()))
    }
}

/// As a shell would: a name without a slash is looked for along `PATH`.
fn find_program(name: &str) -> Option<PathBuf> {
    let is_executable = |path: &PathBuf| path.is_file() && rustix::fs::access(path, Access::EXEC_OK).is_ok();
    if name.contains('/') {
        return Some(Path::new(name).to_owned()).filter(is_executable);
    }
    std::env::split_paths(&std::env::var_os("PATH")?).map(|folder| folder.join(name)).find(is_executable)
}
