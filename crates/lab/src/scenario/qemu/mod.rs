//! The path that a guest's requests really take, through QEMU's block layer, which other scenarios leave out.
//!
//! One desktop's reads are replayed from a warm cache, by a virtio driver in this process (`guest`), through
//! `qemu-storage-daemon` (`daemon`), once for each way of setting QEMU up.

mod cached_file;
mod daemon;
mod guest;
pub(super) mod many_boots;

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde_json::json;

use super::progress::spinner;
use super::rig::Rig;
use super::setup::Then;
use super::{Findings, Rival, figures};
use crate::cluster::{Arrival, Manager, export_name};
use crate::content::Image;
use crate::desktops::{Assignment, Group, Kind, Load, disk_name};
use crate::single_requests::cpu_time;
use cached_file::CachedFile;
use daemon::{Daemon, Storage, Thread};

pub(super) fn run(rig: &Rig) -> Result<Findings> {
    ensure!(rig.setup.against != Rival::Array, "this scenario's rival is the page cache; leave out --against");
    let (scale, image) = (rig.scale(), Image::new(rig.setup.seed, 0));
    let mut reads = scale.trace.sample(scale.sample);
    reads.retain(|request| request.kind == Kind::Read);

    // The second clone is never written, so it holds the image.
    let clone = |desktop, load: Load| Assignment {
        desktop,
        image: 0,
        host: 0,
        power_on: Duration::ZERO,
        load,
        group: Group::Ordinary,
    };
    rig.create_disks(&[clone(0, scale.boot()), clone(1, scale.boot())])?;
    rig.play("warming the cache", vec![clone(0, scale.boot())], Then::Drain)?;
    let folder = tempfile::tempdir()?;
    let (file, socket) = (folder.path().join("disk.raw"), rig.lab.host(0).socket);
    // Each QEMU has ended before the next connects, so one attachment serves them all.
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let token = runtime.block_on(Manager::by_commands(rig.lab)?.attach(&disk_name(1), 0, Arrival::Start))?;
    let disk = export_name(&disk_name(1), token);
    let _cached = CachedFile::create(&file, image, &reads)?;
    let boot_on = |daemon: &Daemon| {
        let (mut device, mut desktop) =
            (crate::desktops::Device::open(daemon.socket())?, guest::desktop(&clone(1, scale.boot()), image, &reads));
        let outcome = guest::boot(&mut device, &mut desktop, Instant::now())?;
        outcome.check().map(|()| outcome)
    };

    let nbd = Storage::Nbd { socket: &socket, disk: &disk };
    // A block that came from the other host may not be kept until it is read again, which the first way would pay for.
    boot_on(&Daemon::start(folder.path(), nbd, Thread::Main)?)?;
    let ways = [
        ("nbd", nbd, Thread::Main),
        ("nbd_iothread", nbd, Thread::Sleeping),
        ("nbd_polling", nbd, Thread::Polling),
        ("nbd_long_polling", nbd, Thread::LongPolling),
        ("file", Storage::File { path: &file, aio: "threads" }, Thread::Main),
        ("file_io_uring", Storage::File { path: &file, aio: "io_uring" }, Thread::Main),
    ];
    let mut findings = Findings::default();
    for (name, storage, thread) in ways {
        let _bar = spinner(name);
        let daemon = Daemon::start(folder.path(), storage, thread).context(name)?;
        let mut servers = vec![daemon.pid()];
        if matches!(storage, Storage::Nbd { .. }) {
            servers.extend(rig.lab.hosts().iter().map(|host| host.pid));
        }
        let cpu_before = cpu_time(&servers)?;
        let boot = boot_on(&daemon).context(name)?;
        let figures = json!({
            "wait_s": boot.desktops[0].wait.as_secs_f64(),
            "cpu_us_per_request": (cpu_time(&servers)? - cpu_before).as_secs_f64() * 1e6 / reads.len() as f64,
            "read_us": figures::latency_us(&boot.latencies(Group::Ordinary, Kind::Read)),
        });
        findings = findings.with(name, figures);
    }
    Ok(findings)
}
