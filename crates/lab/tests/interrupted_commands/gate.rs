//! Counts the steps of one run of a command, and stops it at one of them.

use std::fmt;
use std::sync::{Arc, Mutex};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::{UnixListener, UnixStream};
use tokio::sync::watch;

#[derive(Clone, Debug)]
pub enum Step {
    /// A change or a flush, such as `unlink vm-7`.
    Array(String),
    /// A request that hasn't reached etcd yet.
    EtcdRequest(String),
    /// The answer to a request that etcd has applied.
    EtcdAnswer,
}

#[derive(Clone, Copy)]
pub enum Stop {
    /// The step and all later ones wait for [`Gate::release`].
    Hold,
    /// The step fails, and later ones work.
    FailOnce,
    /// The step fails, and so do all later ones that go to the same place: the array, or etcd.
    FailForGood,
}

pub struct Gate {
    stop_at: Option<(usize, Stop)>,
    steps: Mutex<Vec<Step>>,
    /// Whether the held steps go on or fail.
    verdict: watch::Sender<Option<bool>>,
}

impl Gate {
    /// Steps are numbered from 0.
    pub fn new(stop_at: Option<(usize, Stop)>) -> Arc<Gate> {
        Arc::new(Gate { stop_at, steps: Mutex::default(), verdict: watch::Sender::new(None) })
    }

    /// Whether the step may be taken.
    pub async fn lets_pass(&self, step: Step) -> bool {
        let (number, is_on_array) = {
            let mut steps = self.steps.lock().unwrap();
            let is_on_array = step.is_on_array();
            steps.push(step);
            (steps.len() - 1, is_on_array)
        };
        match self.stop_at.filter(|(stop_at, _)| number >= *stop_at) {
            None => true,
            Some((stop_at, Stop::FailOnce)) => number != stop_at,
            Some((stop_at, Stop::FailForGood)) => is_on_array != self.steps.lock().unwrap()[stop_at].is_on_array(),
            Some((_, Stop::Hold)) => self.verdict.subscribe().wait_for(Option::is_some).await.unwrap().unwrap(),
        }
    }

    pub fn release(&self, go_on: bool) {
        self.verdict.send_replace(Some(go_on));
    }

    /// The step at which the run was stopped, if it has got that far.
    pub fn stopped_at(&self) -> Option<Step> {
        self.steps.lock().unwrap().get(self.stop_at?.0).cloned()
    }

    /// Whether the run had changed anything before it was stopped.
    pub fn has_let_a_change_pass(&self) -> bool {
        let (steps, stop_at) = (self.steps.lock().unwrap(), self.stop_at.map_or(usize::MAX, |(at, _)| at));
        steps.iter().take(stop_at).any(|step| !matches!(step, Step::EtcdRequest(_)))
    }
}

impl Step {
    fn is_on_array(&self) -> bool {
        matches!(self, Step::Array(_))
    }
}

impl fmt::Display for Step {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Step::Array(change) => write!(formatter, "on the array, {change}"),
            Step::EtcdRequest(request) => write!(formatter, "to etcd, {request}"),
            Step::EtcdAnswer => write!(formatter, "etcd's answer to a write"),
        }
    }
}

/// Answers a supervised mount's questions, by whichever gate is the current one.
pub async fn supervise_mount(listener: UnixListener, current: watch::Receiver<Arc<Gate>>) {
    async fn answer(mut mount: BufReader<UnixStream>, gate: Arc<Gate>) -> std::io::Result<()> {
        let mut change = String::new();
        mount.read_line(&mut change).await?;
        if gate.lets_pass(Step::Array(change.trim_end().to_owned())).await { mount.write_u8(1).await } else { Ok(()) }
    }
    while let Ok((mount, _)) = listener.accept().await {
        tokio::spawn(answer(BufReader::new(mount), current.borrow().clone()));
    }
}
