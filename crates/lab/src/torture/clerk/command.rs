//! An operator's command that runs beside others, and may be killed or paused part of the way through.

use crate::torture::rig::{Rig, STUCK_AFTER};
use anyhow::{Result, ensure};
use rustix::process::{Pid, Signal};
use std::fs::File;
use std::process::{Child, Stdio};
use std::time::{Duration, Instant};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Verb {
    Create,
    Clone,
    Import,
    Adopt,
    Delete,
    Release,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    Running,
    Paused,
    Killed,
    Failed,
    Succeeded,
}

pub struct Command {
    pub verb: Verb,
    /// The export that it is to make.
    pub makes: Option<usize>,
    line: String,
    child: Child,
    began: Instant,
    state: State,
}

impl Command {
    pub fn start(rig: &Rig, verb: Verb, makes: Option<usize>, arguments: &[&str]) -> Result<Command> {
        let errors = File::options().create(true).append(true).open(rig.lab.dir().join("logs/clerks.log"))?;
        let child = rig.lab.command(arguments).stdout(Stdio::null()).stderr(errors).spawn()?;
        Ok(Command { verb, makes, line: arguments.join(" "), child, began: Instant::now(), state: State::Running })
    }

    pub fn age(&self) -> Duration {
        self.began.elapsed()
    }

    pub fn state(&mut self) -> State {
        if let (State::Running | State::Paused, Ok(Some(status))) = (self.state, self.child.try_wait()) {
            self.state = if status.success() { State::Succeeded } else { State::Failed };
        }
        self.state
    }

    /// `state` is `Killed` or `Paused`. Does nothing to a command that has ended, and says so.
    pub fn interrupt(&mut self, state: State) -> bool {
        let is_running = self.state() == State::Running;
        if is_running {
            self.signal(if state == State::Killed { Signal::KILL } else { Signal::STOP });
            self.state = state;
        }
        is_running
    }

    /// Resumes it if it is paused.
    pub fn finish(&mut self) -> Result<State> {
        if self.state() == State::Paused {
            self.signal(Signal::CONT);
            self.state = State::Running;
        }
        let deadline = Instant::now() + STUCK_AFTER;
        while self.child.try_wait()?.is_none() {
            ensure!(Instant::now() < deadline, "`blockpool {}` hangs", self.line);
            std::thread::sleep(Duration::from_millis(2));
        }
        Ok(self.state())
    }

    pub fn describe(&self) -> String {
        format!("`{}` {:?}", self.line, self.state)
    }

    fn signal(&self, signal: Signal) {
        _ = rustix::process::kill_process(Pid::from_child(&self.child), signal);
    }
}

impl Drop for Command {
    fn drop(&mut self) {
        _ = self.child.kill();
        _ = self.child.wait();
    }
}
