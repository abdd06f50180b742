//! Running the operator's fence agent, by the convention of the fence-agents project.

use crate::FenceConfig;
use std::collections::BTreeMap;
use std::io::{self, Write};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

const TIME_LIMIT: Duration = Duration::from_secs(120);
const POLL_EVERY: Duration = Duration::from_millis(20);

/// Succeeds only if the agent says that the host is off. What it prints goes to this process's log.
pub(super) fn power_off(config: &FenceConfig, host: &str) -> io::Result<()> {
    let (program, arguments) = config.command.split_first().ok_or(io::Error::other("array.fence.command is empty"))?;
    let mut agent = Command::new(program).args(arguments).stdin(Stdio::piped()).spawn()?;
    // An agent that doesn't read its input still answers by its exit code.
    _ = agent.stdin.take().expect("it is piped").write_all(input(config, host).as_bytes());
    let started = Instant::now();
    while started.elapsed() < TIME_LIMIT {
        match agent.try_wait()? {
            Some(status) if status.success() => return Ok(()),
            Some(status) => return Err(io::Error::other(format!("{program} ended with {status}"))),
            None => std::thread::sleep(POLL_EVERY),
        }
    }
    agent.kill()?;
    agent.wait()?;
    Err(io::Error::other(format!("{program} didn't finish in {TIME_LIMIT:?}")))
}

fn input(config: &FenceConfig, host: &str) -> String {
    let mut lines = BTreeMap::from([("action", "off"), ("nodename", host), ("plug", host)]);
    let configured = config.options.iter().chain(config.hosts.get(host).into_iter().flatten());
    lines.extend(configured.map(|(name, value)| (name.as_str(), value.as_str())));
    lines.iter().map(|(name, value)| format!("{name}={value}\n")).collect()
}
