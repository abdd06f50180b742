//! `disk attach`, `detach`, `handover`, `run` and `uri`.

use super::arguments::{AttachArguments, AttachTarget, AttachmentCommand};
use super::print;
use anyhow::{Context, Result, bail, ensure};
use blockpool_admin::{AttachMode, AttachOptions, Handover, Operator};
use blockpool_config::Config;
use futures::stream::{self, Stream, StreamExt};
use rustix::process::{Pid, Signal, kill_process};
use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::pin::pin;
use std::process::ExitCode;
use std::time::Duration;
use tokio::process::Command;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::timeout;

/// Those that are sent to a program on purpose, and would end this one before it has detached.
const PASSED_ON: [Signal; 6] = [Signal::HUP, Signal::INT, Signal::QUIT, Signal::TERM, Signal::USR1, Signal::USR2];
/// After a signal, an attach that is under way gets this long to finish, so that its token can be detached.
const LAST_CHANCE: Duration = Duration::from_secs(2);
/// Shells add this to the number of the signal that has ended a command.
const SIGNALLED: i32 = 128;

pub async fn run(
    operator: &Operator,
    config: &Config,
    config_path: &Path,
    command: AttachmentCommand,
) -> Result<ExitCode> {
    match command {
        AttachmentCommand::Attach(arguments) => attach(operator, config, config_path, arguments).await?,
        AttachmentCommand::Detach { disk, token: Some(token), .. } => operator.detach(&disk, token).await?,
        AttachmentCommand::Detach { disk, token: None, .. } => operator.forget_readers(&disk).await?,
        AttachmentCommand::Uri { disk, host, vhost_user } => {
            let host = host_or_own(host.as_ref(), config)?;
            let uri = match vhost_user {
                true => operator.vhost_socket(&operator.pinned_export(&disk).await?, host).await?,
                false => operator.pinned_uri(&disk, host).await?,
            };
            ensure!(print::text(&uri), "the URI can't be printed");
        }
        AttachmentCommand::Handover { disk, token: Some(source), .. } => {
            ensure!(
                config
                    .host
                    .iter()
                    .all(|host| blockpool_daemon::open_logs_here(&host.nbd_socket, source).lost().is_empty()),
                "the daemon and the standby of disk {disk} were killed during a migration, so the destination's memory may be \
                 stale; end the destination, and detach its token"
            );
            operator.handover_from_source(&disk, source).await?
        }
        AttachmentCommand::Handover { disk, to, .. } => {
            let incoming = to.expect("the grammar requires one");
            operator.ensure_source_has_not_run(&disk, incoming).await?;
            operator.handover(&disk, Handover::To(incoming)).await?
        }
        AttachmentCommand::Run { target, command } => {
            let options = AttachOptions { multi_conn: !target.vhost_user, ..options_for(&target, config)? };
            return run_attached(operator, &target.disk, options, &command).await;
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn host_or_own<'a>(host: Option<&'a String>, config: &'a Config) -> Result<&'a String> {
    let host = host.or(config.host.as_ref().map(|host| &host.name));
    host.context("this machine's configuration has no [host] section; say where with --host")
}

fn options_for(target: &AttachTarget, config: &Config) -> Result<AttachOptions> {
    let host = host_or_own(target.host.as_ref(), config)?;
    Ok(AttachOptions {
        host: host.clone(),
        force: target.force,
        vhost_user: target.vhost_user,
        ..AttachOptions::default()
    })
}

async fn attach(operator: &Operator, config: &Config, config_path: &Path, arguments: AttachArguments) -> Result<()> {
    let AttachArguments { target, name, incoming, from, after, multi_conn, json } = arguments;
    let mode = match after {
        Some(after) => AttachMode::Resume { after },
        None if incoming => AttachMode::Incoming { from },
        None => AttachMode::Start,
    };
    let options = AttachOptions { name: name.clone(), mode, multi_conn, ..options_for(&target, config)? };
    let attached = operator.attach(&target.disk, options).await?;
    if let Some(name) = &name {
        blockpool_connectors::libvirt::expect_vm(config_path, &attached.host, &target.disk, name, attached.token)?;
    }
    if !if json { print::json(&attached) } else { print::text(attached.address()) } {
        bail!("disk {} is attached as {}, but its URI can't be printed", target.disk, attached.token);
    }
    Ok(())
}

async fn run_attached(
    operator: &Operator,
    disk: &str,
    options: AttachOptions,
    command: &[OsString],
) -> Result<ExitCode> {
    let mut signals = catch_signals()?;
    let mut attach = pin!(operator.attach(disk, options));
    let (attached, status) = tokio::select! {
        attached = &mut attach => {
            let attached = attached?;
            let status = supervise(command, attached.address(), signals).await;
            (Some(attached), status)
        }
        Some(signal) = signals.next() => {
            (timeout(LAST_CHANCE, attach).await.ok().and_then(Result::ok), Ok(SIGNALLED + signal.as_raw()))
        }
    };
    if let Some(token) = attached.map(|attached| attached.token) {
        let detached = operator.detach(disk, token).await;
        detached
            .with_context(|| format!("the command has ended; finish with `blockpool disk detach {disk} {token}`"))?;
    }
    Ok(ExitCode::from(status? as u8))
}

/// From now on, none of them ends this process.
fn catch_signals() -> Result<impl Stream<Item = Signal> + Unpin> {
    let catch = |kind: Signal| {
        let mut caught = signal(SignalKind::from_raw(kind.as_raw()))?;
        anyhow::Ok(stream::poll_fn(move |context| caught.poll_recv(context).map(|it| it.map(|()| kind))))
    };
    // To catch a signal that the caller has had ignored, as nohup does, would let it end the command.
    let ignored = procfs::process::Process::myself().and_then(|me| me.status()).map_or(0, |status| status.sigign);
    let wanted = PASSED_ON.into_iter().filter(|kind| ignored >> (kind.as_raw() - 1) & 1 == 0);
    Ok(stream::select_all(wanted.map(catch).collect::<Result<Vec<_>>>()?))
}

/// Gives the command's status, as a shell would.
async fn supervise(command: &[OsString], uri: &str, mut signals: impl Stream<Item = Signal> + Unpin) -> Result<i32> {
    let (program, arguments) = command.split_first().expect("the grammar requires one");
    let child = Command::new(program).args(arguments.iter().map(|argument| with_uri(argument, uri))).spawn();
    let mut child = child.with_context(|| format!("can't run {}", program.display()))?;
    let pid = child.id().and_then(|id| Pid::from_raw(id.cast_signed())).expect("it has not been waited for");
    loop {
        tokio::select! {
            status = child.wait() => {
                let status = status?;
                return Ok(status.code().unwrap_or(SIGNALLED + status.signal().unwrap_or(0)));
            }
            Some(signal) = signals.next() => kill_process(pid, signal).unwrap_or(()),
        }
    }
}

/// An argument need not be UTF-8.
fn with_uri(argument: &OsStr, uri: &str) -> OsString {
    let mut replaced = Vec::new();
    for chunk in argument.as_bytes().utf8_chunks() {
        replaced.extend(chunk.valid().replace("{}", uri).bytes());
        replaced.extend(chunk.invalid());
    }
    OsString::from_vec(replaced)
}
