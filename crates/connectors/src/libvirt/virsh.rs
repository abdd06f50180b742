//! Calls to this machine's libvirt. Only `gives_reasons` may be made from the hook itself.

use super::domain::Uuid;
use super::stamp::NAMESPACE;
use std::io::{self, Write};
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::sync::LazyLock;
use tokio::io::{AsyncBufReadExt, BufReader, Lines};
use tokio::process::{Child, ChildStdout};

/// The lines that virsh prints along with the event of a core dump and of a backup. libvirt can restore neither.
const HARMLESS_JOBS: [&[u8]; 2] = [b"\toperation: 8\n", b"\toperation: 9\n"];

#[derive(Debug, thiserror::Error)]
pub enum VirshError {
    #[error("can't run virsh, which is in the package libvirt-clients: {0}")]
    Missing(#[from] io::Error),
    #[error("virsh: {0}")]
    Failed(String),
}

fn version() -> Option<(u32, u32)> {
    let text = run(&["--version"], "").ok()?;
    let mut numbers = text.split('.').map(|number| number.parse().ok());
    numbers.next()?.zip(numbers.next()?)
}

pub fn uuid_of(vm: &str) -> anyhow::Result<Uuid> {
    vm.parse().or_else(|_| run(&["domuuid", "--domain", vm], "")?.parse())
}

/// Paused counts as running.
pub fn is_running(vm: &Uuid) -> Result<bool, VirshError> {
    Ok(!state(vm)?.starts_with("shut off"))
}

pub fn guest_runs(vm: &Uuid) -> Result<bool, VirshError> {
    Ok(state(vm)?.starts_with("running"))
}

/// For a migration's destination, whether that has yet to finish.
pub fn is_arriving(vm: &Uuid) -> Result<bool, VirshError> {
    Ok(matches!(&*state(vm)?, "paused (starting up)" | "paused (migrating)"))
}

/// The guest runs here, while some of its memory is still on the source.
pub fn is_in_postcopy(vm: &Uuid) -> Result<bool, VirshError> {
    Ok(state(vm)?.starts_with("running (post-copy"))
}

pub enum Pause {
    Over,
    /// The user's, or that of a core dump.
    Harmless,
    MayCopyMemory,
}

pub fn pause_of(vm: &Uuid) -> Result<Pause, VirshError> {
    Ok(match &*state(vm)? {
        "paused (user)" | "paused (dumping)" => Pause::Harmless,
        state if state.starts_with("running") => Pause::Over,
        _ => Pause::MayCopyMemory,
    })
}

/// Whether a job such as a snapshot is under way, or has ended since libvirt's start.
pub fn has_had_job(vm: &Uuid) -> Result<bool, VirshError> {
    let is_none = |text: String| text.lines().next().is_some_and(|kind| kind.trim_end().ends_with("None"));
    Ok(!is_none(run(&["domjobinfo", "--domain", vm], "")?)
        || !is_none(run(&["domjobinfo", "--completed", "--keep-completed", "--domain", vm], "")?))
}

pub fn is_migrating_away(vm: &Uuid) -> Result<bool, VirshError> {
    Ok(run(&["domjobinfo", "--domain", vm], "")?.contains("Outgoing migration"))
}

/// At the migration's present speed. It takes less if pages are empty. None if libvirt doesn't say.
pub fn seconds_left_to_migrate(vm: &Uuid) -> Result<Option<u64>, VirshError> {
    let stats = run(&["domjobinfo", "--rawstats", "--domain", vm], "")?;
    let stat = |name| stats.lines().find_map(|line| line.strip_prefix(name)?.trim().parse::<u64>().ok());
    // A speed of zero, as at the start, is left out.
    Ok(stat("memory_remaining:").map(|bytes| bytes / stat("memory_bps:").unwrap_or(0).max(1)))
}

pub fn abort_job(vm: &Uuid) -> Result<(), VirshError> {
    run(&["domjobabort", "--domain", vm], "").map(drop)
}

/// Unlike the UUID, it names only this run of the VM.
pub fn id_of_run(vm: &Uuid) -> Result<String, VirshError> {
    run(&["domid", "--domain", vm], "")
}

pub fn destroy(id_of_run: &str) -> Result<(), VirshError> {
    run(&["destroy", "--domain", id_of_run], "").map(drop)
}

fn state(vm: &Uuid) -> Result<String, VirshError> {
    run(&["domstate", "--reason", "--domain", &vm.to_string()], "")
}

pub fn set_stamp(vm: &Uuid, xml: &str) -> Result<(), VirshError> {
    let vm = vm.to_string();
    run(&["metadata", "--live", "--domain", &vm, "--uri", NAMESPACE, "--key", "blockpool", "--set", xml], "").map(drop)
}

pub fn remove_stamp_from_definition(vm: &Uuid) -> Result<(), VirshError> {
    run(&["metadata", "--config", "--domain", vm, "--uri", NAMESPACE, "--remove"], "").map(drop)
}

/// With the VM's passwords, which a redefinition would otherwise drop.
pub fn snapshot_xml(vm: &Uuid, name: &str) -> Result<String, VirshError> {
    run(&["snapshot-dumpxml", "--security-info", "--domain", vm, "--snapshotname", name], "")
}

pub fn redefine_snapshot(vm: &Uuid, xml: &str) -> Result<(), VirshError> {
    run(&["snapshot-create", "--redefine", "--domain", vm, "--xmlfile", "/dev/stdin"], xml).map(drop)
}

/// With the VM's passwords, which a redefinition would otherwise drop.
pub fn definition(vm: &Uuid) -> Result<String, VirshError> {
    run(&["dumpxml", "--inactive", "--security-info", "--domain", vm], "")
}

pub fn define(xml: &str) -> Result<(), VirshError> {
    run(&["define", "--file", "/dev/stdin"], xml).map(drop)
}

pub fn is_persistent(vm: &Uuid) -> Result<bool, VirshError> {
    Ok(run(&["list", "--all", "--persistent", "--uuid"], "")?.contains(&**vm))
}

/// With `is_persistent` the VM's definition gets the device too.
pub fn attach_device(vm: &Uuid, xml: &str, is_persistent: bool) -> Result<(), VirshError> {
    let scope = if is_persistent { "--persistent" } else { "--live" };
    run(&["attach-device", scope, "--domain", &vm.to_string(), "--file", "/dev/stdin"], xml).map(drop)
}

pub fn end_at_poweroff(vm: &Uuid) -> Result<(), VirshError> {
    run(&["set-lifecycle-action", "--live", "--domain", vm, "--type", "poweroff", "--action", "destroy"], "").map(drop)
}

pub fn live_xml(vm: &Uuid) -> Result<String, VirshError> {
    run(&["dumpxml", "--domain", &vm.to_string()], "")
}

/// QEMU flushes when it pauses a VM. One virsh does both steps, so the VM goes on even if this process is killed.
pub fn flush_disks(vm: &Uuid) -> Result<(), VirshError> {
    if !guest_runs(vm)? {
        return Ok(());
    }
    run(&[&format!("suspend --domain {vm}; resume --domain {vm}")], "").map(drop)
}

pub fn block_resize(vm: &Uuid, target: &str, size_bytes: u64) -> Result<(), VirshError> {
    run(&["blockresize", "--domain", &vm.to_string(), "--path", target, "--size", &format!("{size_bytes}B")], "")
        .map(drop)
}

/// Before 10.5 the hook is not told why a VM has ended.
pub fn gives_reasons() -> bool {
    static ANSWER: LazyLock<bool> = LazyLock::new(|| version().is_none_or(|version| version >= (10, 5)));
    *ANSWER
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Event {
    /// Each copy of the memory ends with the guest paused.
    Paused,
    Resumed,
    /// A job has ended. For each file that libvirt can restore, that comes before the guest is resumed.
    MemoryMayBeCopied,
    XmlMayHaveChanged,
}

pub struct Events {
    _virsh: Child,
    lines: Lines<BufReader<ChildStdout>>,
}

impl Events {
    pub fn of(vm: &Uuid) -> Result<Events, VirshError> {
        let mut command = tokio::process::Command::from(virsh(&["event", "--all", "--loop", "--domain", vm]));
        let mut virsh = command.stdin(Stdio::null()).stdout(Stdio::piped()).kill_on_drop(true).spawn()?;
        let lines = BufReader::new(virsh.stdout.take().expect("it is piped")).lines();
        Ok(Events { _virsh: virsh, lines })
    }

    pub async fn next(&mut self) -> Result<Event, VirshError> {
        // As in "event 'lifecycle' for domain 'vm': Suspended Paused".
        while let Ok(Some(line)) = self.lines.next_line().await {
            match line.split('\'').nth(1) {
                // Not "Suspended Migrated": a call would then hold one of the threads that libvirt needs to end the VM.
                Some("lifecycle") if line.ends_with("Suspended Paused") => return Ok(Event::Paused),
                Some("lifecycle") if line.rsplit(':').next().is_some_and(|it| it.starts_with(" Resumed")) => {
                    return Ok(Event::Resumed);
                }
                Some("lifecycle") if line.contains("': Defined ") => return Ok(Event::XmlMayHaveChanged),
                Some("job-completed")
                    if HARMLESS_JOBS.iter().any(|it| self.lines.get_ref().buffer().starts_with(it)) => {}
                Some("job-completed") => return Ok(Event::MemoryMayBeCopied),
                Some("metadata-change" | "device-added" | "device-removed" | "block-job-2") => {
                    return Ok(Event::XmlMayHaveChanged);
                }
                _ => {}
            }
        }
        Err(VirshError::Failed("it tells no more events".into()))
    }
}

fn virsh(words: &[&str]) -> Command {
    let mut command = Command::new("virsh");
    command.args(["--connect", "qemu:///system"]).args(words).env("LC_ALL", "C");
    command
}

fn run(words: &[&str], input: &str) -> Result<String, VirshError> {
    let mut command = virsh(words);
    // Ctrl-C must not end it between two steps.
    command.process_group(0);
    let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
    // If it has ended without reading, it says why.
    _ = child.stdin.take().map(|mut stdin| stdin.write_all(input.as_bytes()));
    let output = child.wait_with_output()?;
    let text = |bytes| String::from_utf8_lossy(bytes).trim().to_owned();
    if output.status.success() { Ok(text(&output.stdout)) } else { Err(VirshError::Failed(text(&output.stderr))) }
}
