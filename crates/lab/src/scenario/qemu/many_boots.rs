//! `warm-boots` as users run it: each desktop has a thread, and a QEMU of its own unless it uses vhost-user.

use std::path::PathBuf;
use std::sync::mpsc;
use std::time::Instant;

use anyhow::{Context, Result};
use procfs::{CurrentSI, KernelStats};
use serde_json::json;

use super::cached_file::CachedFile;
use super::daemon::{Daemon, Storage, Thread};
use super::guest;
use crate::cluster::{Arrival, Manager, export_name};
use crate::content::Image;
use crate::desktops::{Assignment, Desktop, Device, Kind, Ledger, Outcome, disk_name};
use crate::scenario::conditions::Through;
use crate::scenario::report::Findings;
use crate::scenario::rig::Rig;
use crate::scenario::{causes, figures};
use crate::single_requests::cpu_time;

/// Their disks are attached and opened before the start, so the wait is only that of their requests.
pub fn run(rig: &Rig, desktops: &[Assignment], through: Through) -> Result<Findings> {
    let (scale, image, folder) = (rig.scale(), Image::new(rig.setup.seed, 0), tempfile::tempdir()?);
    let mut requests = scale.trace.sample(scale.sample);
    requests.retain(|request| request.kind == Kind::Read || !rig.setup.conditions.reads_only);
    let (path, socket) = (folder.path().join("image.raw"), rig.lab.host(0).socket);
    let file = (through == Through::PageCache).then(|| CachedFile::create(&path, image, &requests)).transpose()?;

    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let (manager, mut tokens) = (Manager::by_commands(rig.lab)?, Vec::new());
    let (mut qemus, began) = (Vec::new(), Instant::now());
    let socket_for = |desktop: &Assignment| {
        let (disk, dir) = (disk_name(desktop.desktop), folder.path().join(desktop.desktop.to_string()));
        std::fs::create_dir(&dir)?;
        let qemu = match through {
            Through::PageCache => Daemon::start(&dir, Storage::File { path: &path, aio: "io_uring" }, Thread::Main)?,
            Through::Qemu => {
                let token = runtime.block_on(manager.attach(&disk, 0, Arrival::Start))?;
                tokens.extend(token.map(|token| (disk.clone(), token)));
                Daemon::start(&dir, Storage::Nbd { socket: &socket, disk: &export_name(&disk, token) }, Thread::Main)?
            }
            Through::VhostUser => {
                let (token, socket) = runtime.block_on(manager.attach_over_vhost_user(&disk, 0, Arrival::Start))?;
                tokens.push((disk, token));
                return Ok(socket);
            }
        };
        let socket = qemu.socket().to_owned();
        qemus.push(qemu);
        Ok(socket)
    };
    let sockets: Vec<PathBuf> = desktops.iter().map(socket_for).collect::<Result<_>>()?;

    let (pids, stolen_before) = (Vec::from_iter(qemus.iter().map(Daemon::pid)), stolen_s()?);
    let (mut qemu_cpu, (opened, opening)) = (cpu_time(&pids)?, mpsc::channel::<()>());
    let seen = std::thread::scope(|scope| {
        let spawn = |(desktop, socket): (&Assignment, PathBuf)| {
            let (desktop, opened, requests) = (desktop.clone(), opened.clone(), &requests);
            let (starter, start) = mpsc::channel();
            let boot = move || {
                let (device, desktop) = (Device::open(&socket), guest::desktop(&desktop, image, requests));
                drop(opened);
                boot(device?, desktop, start.recv()?)
            };
            (starter, scope.spawn(boot))
        };
        let (starters, threads): (Vec<_>, Vec<_>) = desktops.iter().zip(sockets).map(spawn).unzip();
        drop(opened);
        opening.iter().for_each(drop);
        let play = |start| {
            starters.into_iter().for_each(|starter| _ = starter.send(start));
            let mut outcome = Outcome::default();
            for (desktop, thread) in desktops.iter().zip(threads) {
                let (part, ledger) =
                    thread.join().expect("a guest doesn't panic").with_context(|| disk_name(desktop.desktop))?;
                rig.keep_ledger(desktop.desktop, &ledger)?;
                outcome.merge(part);
            }
            qemu_cpu = cpu_time(&pids)? - qemu_cpu;
            qemus.into_iter().try_for_each(Daemon::stop)?;
            tokens.iter().try_for_each(|(disk, token)| runtime.block_on(manager.detach(disk, *token)))?;
            Ok(outcome)
        };
        rig.observe(play, rig.setup.after_load, |_| Ok(()))
    });
    let (seen, ()) = seen?;
    let figures = json!({
        "cpu_us_per_request": qemu_cpu.as_secs_f64() * 1e6 / (requests.len() * desktops.len()) as f64,
        "stolen_s": stolen_s()? - stolen_before,
        "file_is_locked": file.map(|file| file.is_locked),
    });
    Ok(causes::add(figures::common(&seen, scale).with("qemu", figures), rig.lab, &seen.outcome, began))
}

fn boot(mut device: Device, mut desktop: Desktop, start: Instant) -> Result<(Outcome, Ledger)> {
    guest::boot(&mut device, &mut desktop, start).map(|outcome| (outcome, desktop.ledger))
}

/// What the hypervisor has kept from all of this machine's cores.
fn stolen_s() -> Result<f64> {
    Ok(KernelStats::current()?.total.steal_duration().unwrap_or_default().as_secs_f64())
}
