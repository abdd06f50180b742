//! What attaching costs: 4,000 new clones are attached to 16 hosts, by calls of the library and by processes.
//!
//! ```text
//! cargo build --release --workspace --bins --examples && target/release/examples/attach_latency
//! ```
//!
//! Each row has a new lab, with the usual array of 20,000 IOPS at 5 ms. No disk is opened.

use anyhow::Result;
use blockpool_lab::cluster::{Arrival, Lab, LabSpec, Manager};
use blockpool_lab::scenario::figures::nearest_rank;
use futures::{StreamExt, TryStreamExt};
use std::time::Instant;

const HOSTS: usize = 16;
/// Whether each attach is a process, how many there are, and how many at once.
const ROWS: [(bool, usize, usize); 5] =
    [(false, 200, 1), (false, 4000, 32), (false, 4000, 256), (true, 200, 1), (true, 4000, 32)];

async fn measure(by_commands: bool, count: usize, at_once: usize) -> Result<()> {
    let dir = tempfile::tempdir()?;
    let lab = Lab::up(&dir.path().join("lab"), &LabSpec { hosts: HOSTS, ..LabSpec::default() })?;
    let image = dir.path().join("image");
    std::fs::write(&image, vec![1; 1 << 20])?;
    lab.run(&["image", "import", "image", &image.to_string_lossy()])?;
    let names: Vec<String> = (0..count).map(|index| format!("vm-{index}")).collect();
    lab.run(&Vec::from_iter(["disk", "clone", "--from", "image"].into_iter().chain(names.iter().map(String::as_str))))?;

    let manager = if by_commands { Manager::by_commands(&lab)? } else { Manager::for_load(&lab).await? };
    let attach = async |index: usize| {
        let began = Instant::now();
        manager.attach(&names[index], index % HOSTS, Arrival::Start).await?;
        anyhow::Ok(began.elapsed().as_secs_f64() * 1e3)
    };
    let began = Instant::now();
    let times: Vec<f64> = futures::stream::iter(0..count).map(attach).buffer_unordered(at_once).try_collect().await?;
    let (total, way) = (began.elapsed(), if by_commands { "processes" } else { "library" });
    let [p50, p99] = [50, 99].map(|percent| nearest_rank(&times, percent).unwrap_or(f64::NAN));
    let load = std::fs::read_to_string("/proc/loadavg")?;
    let load = load.split(' ').next().unwrap_or_default();
    println!("{count:4} by {way:<9} {at_once:3} at once: {total:6.2?}, p50 {p50:.0} ms, p99 {p99:.0} ms, load {load}");
    Ok(())
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    for (by_commands, count, at_once) in ROWS {
        measure(by_commands, count, at_once).await?;
    }
    Ok(())
}
