//! Which desktop does what, where and when.

use std::time::Duration;

use blockpool_block::{Random, mix};
use serde::{Deserialize, Serialize};

use crate::Activity;
use crate::content::IMAGES;
use crate::load::{Load, SKEWED_READ_BYTES};
use crate::persistent::Day;
use crate::servers::Server;
use crate::trace::{OP_BYTES, Trace};

/// For how long the hosts have been up before a storm that starts *overnight*.
pub const NIGHT: Duration = Duration::from_secs(15 * 60);

/// One stretch of load. Times count from a start that all generators share.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Plan {
    pub seed: u64,
    pub desktops: Vec<Assignment>,
    pub outages: Vec<Outage>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Assignment {
    /// Names the desktop's disk, and is the same in all plans of a run.
    pub desktop: u32,
    pub image: u32,
    pub host: usize,
    pub power_on: Duration,
    pub load: Load,
    pub group: Group,
}

/// Desktops are reported in two groups, where some are there to disturb the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Group {
    Ordinary,
    Heavy,
}

/// A host fails with its VMs: they restart on other hosts, and none is started there until it is back.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Outage {
    pub host: usize,
    pub from: Duration,
    pub until: Duration,
}

impl Outage {
    pub fn covers(&self, host: usize, now: Duration) -> bool {
        host == self.host && (self.from..self.until).contains(&now)
    }
}

/// The desktops of a storm: dealt evenly to the hosts, and powering on at random times within the spread.
pub fn fleet(hosts: usize, desktops: u32, spread: Duration, load: Load, seed: u64) -> Vec<Assignment> {
    let mut random = Random::new(mix(seed));
    let assign = |desktop: u32| {
        let (host, seat) = (desktop as usize % hosts, desktop / hosts as u32);
        // Every host runs every image; beyond that, popularity decides.
        let image = if seat < IMAGES { (seat + host as u32) % IMAGES } else { popular_image(&mut random) };
        let power_on = spread.mul_f64(random.fraction());
        Assignment { desktop, image, host, power_on, load, group: Group::Ordinary }
    };
    (0..desktops).map(assign).collect()
}

/// Two stretches of load, with a restart of all hosts between them. In the first, every desktop saves documents. In the
/// second, three desktops in four read theirs while the others download.
pub fn own_files(hosts: usize, desktops: u32, spread: Duration, seed: u64) -> [Vec<Assignment>; 2] {
    let work = |activity| Load::Work { activity, round: 0 };
    let all = |activity| fleet(hosts, desktops, spread, work(activity), seed);
    let mut later = all(Activity::OpenDocuments);
    for desktop in &mut later[..desktops as usize / 4] {
        (desktop.load, desktop.group) = (work(Activity::Download), Group::Heavy);
    }
    [all(Activity::SaveDocuments), later]
}

/// Desktops boot, write `bytes` of their own in all, and then read them for `length`, some parts far more than others.
/// The n-th desktop has 1/n as much as the first, and reads that much less. So some hosts are much busier than others.
pub fn warm_files(
    hosts: usize,
    desktops: u32,
    length: Duration,
    sample: u32,
    bytes: u64,
    seed: u64,
) -> [Vec<Assignment>; 3] {
    /// The reads add up to so many times the data.
    const PASSES: u64 = 6;
    let boots = fleet(hosts, desktops, length / 10, Load::VariedBoot { trace: Trace::Windows, sample }, seed);
    let weights: f64 = (1..=desktops).map(|nth| 1.0 / f64::from(nth)).sum();
    let all = |load: &dyn Fn(u64) -> Load| {
        let bytes_of = |desktop| (bytes as f64 / weights / f64::from(desktop + 1)) as u64 / OP_BYTES * OP_BYTES;
        boots.iter().map(|it| Assignment { load: load(bytes_of(it.desktop)), ..*it }).collect()
    };
    let rate = |requests: u64| requests as f64 / length.as_secs_f64();
    let writes = all(&|bytes| Load::Steady { writes_per_second: rate(bytes / OP_BYTES), length });
    let reads =
        all(&|bytes| Load::Skewed { bytes, reads_per_second: rate(PASSES * bytes / SKEWED_READ_BYTES), length });
    [boots, writes, reads]
}

/// Servers fill their disks, and work on them after a restart of all hosts. One in fifteen is busy.
pub fn servers(hosts: usize, servers: u32, length: Duration, seed: u64) -> [Vec<Assignment>; 2] {
    let loads: [fn(Server) -> Load; 2] = [|server| Load::Fill { bytes: server.data_bytes() }, Load::Serve];
    loads.map(|load| {
        let mut all = fleet(hosts, servers, length / 10, load(Server { is_busy: false, length }), seed);
        all.iter_mut().step_by(15).for_each(|busy| busy.load = load(Server { is_busy: true, length }));
        all
    })
}

/// Two days of persistent desktops, and after a restart of all hosts a new clone of each image, and then their morning.
/// The new clones bring the images into the pool, which a large fleet pays for only once.
pub fn persistent(
    hosts: usize,
    desktops: u32,
    spread: Duration,
    sample: u32,
    is_updated: bool,
    seed: u64,
) -> [Vec<Assignment>; 4] {
    let all = |day| fleet(hosts, desktops, spread, Load::Persistent { day, sample }, seed);
    let new_clone = |image: u32| Assignment {
        desktop: desktops + image,
        image,
        host: image as usize % hosts,
        power_on: Duration::ZERO,
        load: Load::Boot { trace: Trace::WindowsLogin, sample },
        group: Group::Ordinary,
    };
    let (second, morning) =
        if is_updated { (Day::SecondLoginAndUpdate, Day::BootAfterUpdate) } else { (Day::SecondLogin, Day::Boot) };
    [all(Day::FirstLogin), all(second), (0..IMAGES).map(new_clone).collect(), all(morning)]
}

/// The n-th image is drawn 1/n as often as the first.
fn popular_image(random: &mut Random) -> u32 {
    let weight = |image: u32| 1.0 / f64::from(image + 1);
    let mut left = random.fraction() * (0..IMAGES).map(weight).sum::<f64>();
    let drawn = (0..IMAGES).find(|image| {
        left -= weight(*image);
        left < 0.0
    });
    drawn.unwrap_or(0)
}

pub fn disk_name(desktop: u32) -> String {
    format!("desktop-{desktop}")
}

pub fn image_name(image: u32) -> String {
    format!("image-{image}")
}
