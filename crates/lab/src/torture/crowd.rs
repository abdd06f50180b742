//! Desktops that boot together from an image which no host has seen, so that faults strike while hosts fetch ahead,
//! learn boot orders from each other and ask through deputies. Each episode has a new image, under an old name.

use super::guest::{Guest, Habits};
use super::rig::Rig;
use super::workload::Mix;
use super::{Draw, chores};
use anyhow::Result;
use blockpool_block::Random;
use std::time::Duration;

/// Enough for each of two cells to spare three hosts.
pub const HOSTS: usize = 15;
const IMAGE_BYTES: u64 = 24 << 20;
const IMAGE: &str = "morning";

/// Replaces the image and the desktops among `guests`, which are those from `first` on.
pub fn boot(rig: &Rig, guests: &mut Vec<Guest>, first: usize, random: &mut Random) -> Result<()> {
    let desktops = guests.split_off(first);
    if !desktops.is_empty() {
        rig.stop_guests(&desktops)?;
        side_by_side(desktops.iter().map(|desktop| move || chores::delete(rig, desktop.export)))?;
        rig.eventually(|| rig.operate(&["image", "delete", IMAGE]))?;
    }
    let image = rig.import_image(IMAGE, IMAGE_BYTES, (1 + random.below(1 << 24) as u32) * 8)?;
    let clone = |index| move || rig.clone_disk(&format!("desktop-{index}"), image);
    let hosts = rig.lab.spec().hosts;
    let disks = side_by_side((0..=hosts).map(clone))?;

    let mix = if random.one_in(3) { Mix::Stampede } else { Mix::Boot(random.next_u64()) };
    rig.recorder.note(format!("desktops start: {mix:x?}"));
    for (index, disk) in disks.into_iter().enumerate() {
        let habits = Habits {
            mix,
            // Those that are ahead teach the order to the others.
            requests_per_second: if mix == Mix::Stampede { 400 } else { 60 + random.below(120) as u32 },
            stay: random.one_in(3).then(|| random.millis(2000, 8000)),
            restarts: true,
            patience: random.one_in(2).then(|| random.millis(500, 4000)),
            linger: Duration::from_secs(3),
        };
        guests.push(Guest::start(&rig.dialler, disk, index % hosts, habits, random.next_u64()));
    }
    std::thread::sleep(random.millis(100, 1500));
    Ok(())
}

fn side_by_side<T: Send>(jobs: impl Iterator<Item = impl FnOnce() -> Result<T> + Send>) -> Result<Vec<T>> {
    let runtime = tokio::runtime::Handle::current();
    std::thread::scope(|scope| {
        let runtime = &runtime;
        let start = |job| scope.spawn(move || run_within(runtime, job));
        let threads: Vec<_> = jobs.map(start).collect();
        threads.into_iter().map(|thread| thread.join().expect("a chore doesn't panic")).collect()
    })
}

fn run_within<T>(runtime: &tokio::runtime::Handle, job: impl FnOnce() -> T) -> T {
    let _context = runtime.enter();
    job()
}
