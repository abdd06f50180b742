//! A VM that leaves nothing behind, however this process ends.
//!
//! It reads the image's own export, and writes to an overlay in a file that has no name. The kernel kills QEMU when this
//! process ends, and then frees that file.

use crate::images::rehearse::firmware::Firmware;
use crate::images::unpack::temporary_file;
use anyhow::{Context, Result, ensure};
use blockpool_block::{BLOCK_BYTES, Image};
use rustix::io::{FdFlags, fcntl_setfd};
use rustix::process::{Signal, getpid, getppid, set_parent_process_death_signal};
use serde_json::{Value, json};
use std::ffi::OsString;
use std::fs::File;
use std::io::{self, Read, Seek};
use std::os::fd::AsRawFd;
use std::process::Stdio;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::process::{Child, ChildStdin, ChildStdout, Command};

const QEMU: &str = "qemu-system-x86_64";
const DISK: &str = "rehearsed";

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Bus {
    Virtio,
    Scsi,
    Sata,
}

pub struct Hardware {
    pub memory_bytes: u64,
    pub cpus: u32,
    pub bus: Bus,
    /// They come last, so they can change the machine.
    pub qemu_arguments: Vec<OsString>,
}

pub(super) struct Vm {
    qemu: Child,
    questions: ChildStdin,
    answers: Lines<BufReader<ChildStdout>>,
    complaints: File,
}

impl Vm {
    pub async fn start(image: &Image, socket: &str, firmware: Firmware, hardware: &Hardware) -> Result<Vm> {
        let (overlay, complaints) = (temporary_file()?, temporary_file()?);
        let overlay_path = make_overlay(&overlay, image.volume.size_bytes).await?;
        let server = json!({"type": "unix", "path": socket});
        let base = json!({"driver": "nbd", "server": server, "export": image.pinned_name(), "read-only": true, "reconnect-delay": 60});
        let file = json!({"driver": "file", "filename": overlay_path, "cache": {"no-flush": true}});
        let disk = json!({"driver": "qcow2", "node-name": "overlay", "file": file, "backing": base});
        let (controller, device): (&[&str], _) = match hardware.bus {
            Bus::Virtio => (&[], "virtio-blk-pci"),
            Bus::Scsi => (&["-device", "virtio-scsi-pci"], "scsi-hd"),
            Bus::Sata => (&[], "ide-hd"),
        };

        let mut command = Command::new(QEMU);
        command.args(
            "-machine q35,accel=kvm:tcg -cpu max -nodefaults -nic none -vga std -display none -qmp stdio".split(' '),
        );
        command.args(["-m", &format!("{}B", hardware.memory_bytes), "-smp", &hardware.cpus.to_string()]);
        command.args(["-device", "virtio-rng-pci", "-blockdev", &disk.to_string()]).args(controller);
        command.args(["-device", &format!("{device},id={DISK},drive=overlay,bootindex=1")]);
        command.args(firmware.arguments()?).args(&hardware.qemu_arguments);
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(complaints.try_clone()?);
        end_with_this_process(&mut command);
        let mut qemu =
            command.spawn().with_context(|| format!("can't run {QEMU}; install the package qemu-system-x86"))?;
        let (questions, answers) = qemu.stdin.take().zip(qemu.stdout.take()).expect("both are piped");
        let mut vm = Vm { qemu, questions, answers: BufReader::new(answers).lines(), complaints };
        vm.ask("qmp_capabilities").await.map(|_| vm)
    }

    /// How much the guest has read so far. None once it has powered off.
    pub async fn bytes_read(&mut self) -> Result<Option<u64>> {
        let Some(devices) = self.ask("query-blockstats").await? else { return Ok(None) };
        let disk = devices.as_array().into_iter().flatten().find(|device| device["node-name"] == "overlay");
        disk.and_then(|disk| disk["stats"]["rd_bytes"].as_u64())
            .context("QEMU doesn't count the disk's reads")
            .map(Some)
    }

    pub async fn stop(mut self) -> Result<()> {
        Ok(self.qemu.kill().await?)
    }

    /// None if QEMU has ended well.
    async fn ask(&mut self, question: &str) -> Result<Option<Value>> {
        // If it has ended, its output ends too.
        _ = self.questions.write_all(format!("{}\n", json!({"execute": question})).as_bytes()).await;
        while let Some(line) = self.answers.next_line().await? {
            let mut answer: Value = serde_json::from_str(&line).unwrap_or_default();
            ensure!(answer["error"].is_null(), "QEMU has refused {question}: {}", answer["error"]["desc"]);
            if let Some(value) = answer.get_mut("return") {
                return Ok(Some(value.take()));
            }
        }
        let (status, mut said) = (self.qemu.wait().await?, Vec::new());
        self.complaints.rewind().and_then(|()| self.complaints.read_to_end(&mut said))?;
        let said = String::from_utf8_lossy(&said);
        let why = Vec::from_iter(said.lines().filter(|line| !line.contains(": warning: ")));
        ensure!(status.success(), "QEMU has failed ({status}): {}", why.join("; "));
        Ok(None)
    }
}

/// Gives the path by which a child of this process opens it.
///
/// With larger clusters a small write would read its neighbours from the image, and the trace would have those too.
async fn make_overlay(file: &File, size_bytes: u64) -> Result<String> {
    fcntl_setfd(file, FdFlags::empty())?;
    let path = format!("/proc/self/fd/{}", file.as_raw_fd());
    let mut create = Command::new("qemu-img");
    create.args([
        "create",
        "-f",
        "qcow2",
        "-o",
        &format!("cluster_size={BLOCK_BYTES}"),
        &path,
        &size_bytes.to_string(),
    ]);
    let output = create.output().await.context("can't run qemu-img; install the package qemu-utils")?;
    ensure!(output.status.success(), "can't make the overlay: {}", String::from_utf8_lossy(&output.stderr));
    Ok(path)
}

fn end_with_this_process(command: &mut Command) {
    let parent = getpid();
    let arrange = move || {
        set_parent_process_death_signal(Some(Signal::KILL))?;
        if getppid() == Some(parent) { Ok(()) } else { Err(io::ErrorKind::Interrupted.into()) }
    };
    // SAFETY: it makes two system calls, and neither allocates nor takes a lock.
    unsafe { command.pre_exec(arrange) }.kill_on_drop(true);
}
