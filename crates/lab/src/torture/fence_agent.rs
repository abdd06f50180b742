//! A fence agent that really ends whichever host it is asked to, as a BMC would.
//!
//! The hosts run `blockpool-lab fence-agent`, which passes the request on to the torture process. That cuts the power,
//! and holds it against the cluster if the host was in a state to answer (`power`). The record's checker is told
//! nothing, so no power-off excuses a lost write.

use super::Draw;
use super::check::Promise;
use super::power::Silence;
use super::rig::Rig;
use crate::array::{MountFault, Scope};
use crate::cluster::{Backend, Lab, LabSpec, Node};
use anyhow::{Context, Result, bail};
use blockpool_block::Random;
use std::io::{self, Read, Write};
use std::net::Shutdown;
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

const COMMAND_KEY: &str = "array.fence.command";
/// Longer than a lease and the grace together.
pub const PAST_THE_GRACE: Duration = Duration::from_secs(9);
/// The exit codes of the fence-agents project.
const SUCCESS: u8 = 0;
const STATUS_OFF: u8 = 2;

#[derive(clap::Args)]
pub struct FenceAgent {
    /// The lab's folder
    dir: PathBuf,
}

impl FenceAgent {
    pub fn run(self) -> Result<()> {
        let mut torture = UnixStream::connect(socket(&Lab::open(&self.dir)?))?;
        io::copy(&mut io::stdin(), &mut torture)?;
        torture.shutdown(Shutdown::Write)?;
        let mut code = [0];
        torture.read_exact(&mut code)?;
        std::process::exit(code[0].into())
    }
}

pub fn settings(dir: &Path, supports_status: bool) -> Result<Vec<String>> {
    let (program, dir) = (std::env::current_exe()?, std::path::absolute(dir)?);
    let mut settings = vec![format!("{COMMAND_KEY} = [{program:?}, 'fence-agent', {dir:?}]")];
    settings.push("array.fence.grace_seconds = 3".to_owned());
    settings.extend(supports_status.then(|| "array.fence.supports_status = true".to_owned()));
    Ok(settings)
}

pub fn is_configured(spec: &LabSpec) -> bool {
    spec.settings.iter().any(|setting| setting.starts_with(COMMAND_KEY))
}

fn socket(lab: &Lab) -> PathBuf {
    lab.host(0).socket.with_file_name("power.sock")
}

/// Answers agents for as long as `work` runs. Also gives how many running hosts they ended.
pub fn serve_during<T>(rig: &Rig, work: impl FnOnce() -> T) -> Result<(T, u64)> {
    let (listener, is_over) = (UnixListener::bind(socket(rig.lab))?, AtomicBool::new(false));
    listener.set_nonblocking(true)?;
    let serve = || {
        let mut ended = 0;
        while !is_over.load(Ordering::Relaxed) {
            match listener.accept() {
                Ok((agent, _)) => match answer(rig, agent) {
                    Ok(has_ended_one) => ended += u64::from(has_ended_one),
                    Err(error) => rig.recorder.note(format!("an agent got no answer: {error:#}")),
                },
                Err(_) => std::thread::sleep(Duration::from_millis(10)),
            }
        }
        ended
    };
    std::thread::scope(|scope| {
        let server = scope.spawn(serve);
        let outcome = work();
        is_over.store(true, Ordering::Relaxed);
        Ok((outcome, server.join().expect("answering agents doesn't panic")))
    })
}

/// Says whether it ended a running host.
fn answer(rig: &Rig, mut agent: UnixStream) -> Result<bool> {
    // An agent may be paused with its host.
    agent.set_read_timeout(Some(Duration::from_secs(1)))?;
    let input = io::read_to_string(&mut agent)?;
    let option = |name| input.lines().find_map(|line| line.strip_prefix(name)).context("an option is missing");
    let host = rig.lab.node(option("nodename=")?)?;
    let (code, has_ended_one) = match option("action=")? {
        "status" if rig.lab.is_running(host) || !rig.lab.writer_pids(host).is_empty() => (SUCCESS, false),
        "status" => (STATUS_OFF, false),
        "off" => (SUCCESS, power_off(rig, host)?),
        action => bail!("unknown action {action}"),
    };
    // The agent may have died with its own host, and then somebody else must run it again.
    _ = agent.write_all(&[code]);
    Ok(has_ended_one)
}

fn power_off(rig: &Rig, host: Node) -> Result<bool> {
    let hit = rig.power.cut(rig.lab, host, || drop_queued_writes(rig.lab, host))?;
    rig.recorder.note(format!("the agent powers off {host}{}", if hit.was_running { "" } else { ", which had ended" }));
    rig.expect(Promise::AgentSparesHealthyHosts, hit.was_silent, || {
        format!("{host} was powered off at {:.3}, though it could answer", super::history::seconds(rig.recorder.now()))
    });
    Ok(hit.was_running)
}

/// What a machine's kernel had yet to send is lost with its power. So it is if the array is down, and this fails.
fn drop_queued_writes(lab: &Lab, host: Node) {
    if lab.spec().backend == Backend::Mount {
        _ = lab.break_mount(MountFault::Vanish, Scope::mount(host));
        _ = lab.heal_mounts(Some(&host.to_string()));
    }
}

/// With every fault undone: starts the hosts that the agent has ended, until it has no more to do.
pub fn settle(rig: &Rig) -> Result<()> {
    rig.power.end_silence(&[]);
    loop {
        let hosts = rig.power.powered_off();
        if hosts.is_empty() {
            rig.power.forget();
            return Ok(());
        }
        rig.start_hosts(&hosts)?;
        rig.await_copies(&[])?;
    }
}

/// A host hangs under load, and nobody tells the cluster anything. It is the owner of `disk`, if that has one.
pub fn hang(rig: &Rig, disk: usize, random: &mut Random) -> Result<()> {
    let owner = rig.eventually(|| rig.status(disk))?.owner;
    let host = owner.map_or(Ok(Node::Host(random.index(rig.lab.spec().hosts))), |name| rig.lab.node(&name))?;
    rig.inspect(host)?;
    rig.recorder.note(format!("HangUntilFenced {host}"));
    rig.power.silence(&[host], Silence::Both);
    rig.lab.pause(host);
    rig.await_copies(&[host])?;
    if rig.lab.is_running(host) {
        rig.recorder.note("it held nothing to fence");
    }
    rig.lab.kill(host)?;
    rig.start_hosts(&[host])?;
    settle(rig)?;
    rig.await_copies(&[])
}
