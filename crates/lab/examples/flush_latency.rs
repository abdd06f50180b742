//! What a guest's flush costs: on the bare array, and through blockpool with durable flush off and on.
//!
//! ```text
//! cargo build --release --workspace --bins --examples && target/release/examples/flush_latency
//! ```
//!
//! Each guest writes 4 KiB and flushes, again and again. The array is the lab's usual one, of 20,000 IOPS at 5 ms.

use anyhow::{Context, Result};
use blockpool_lab::cluster::{Lab, LabSpec};
use blockpool_nbd::Client;
use futures::future::try_join_all;
use std::time::{Duration, Instant};

const DISK_BLOCKS: u64 = 1 << 18;
const DURATION: Duration = Duration::from_secs(8);

/// The time of each flush, and of it together with its write.
async fn guest(uri: String) -> Result<Vec<[Duration; 2]>> {
    let (client, mut times) = (Client::connect(&uri.parse()?).await?, Vec::new());
    client.write(0, &[1; 4096]).await?;
    let start = Instant::now();
    while start.elapsed() < DURATION {
        let (block, began) = (rand::random::<[u8; 4096]>(), Instant::now());
        client.write(rand::random_range(0..DISK_BLOCKS) * 4096, &block).await?;
        let written = Instant::now();
        client.flush().await?;
        times.push([written.elapsed(), began.elapsed()]);
    }
    Ok(times)
}

async fn measure(what: &str, uris: Vec<String>) -> Result<()> {
    let times = try_join_all(uris.iter().cloned().map(guest)).await?.concat();
    let [flush, both] = [0, 1].map(|index| {
        let mut times: Vec<f64> = times.iter().map(|pair| pair[index].as_secs_f64() * 1e3).collect();
        times.sort_by(f64::total_cmp);
        format!("p50 {:6.2} p99 {:6.2}", times[times.len() / 2], times[times.len() * 99 / 100])
    });
    println!("{:2} guests  {what:<18} flush_ms {flush}   write_and_flush_ms {both}", uris.len());
    Ok(())
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let lab = Lab::up(&dir.path().join("lab"), &LabSpec::default())?;
    let array = lab.array().context("the lab has no array")?;
    for guests in [1, 32] {
        let names: Vec<String> = (0..guests).map(|index| format!("vm-{guests}-{index}")).collect();
        let on_each = |verb: &str, arguments: &[&str]| {
            names.iter().try_for_each(|name| lab.run(&[&["disk", verb, name], arguments].concat()).map(drop))
        };
        on_each("create", &["--size", &(DISK_BLOCKS * 4096).to_string()])?;
        for switch in ["on", "off"] {
            on_each("durable-flush", &[switch])?;
            let attach = |(index, name): (usize, &String)| lab.attach(name, index % lab.spec().hosts, &[]);
            let attached = names.iter().enumerate().map(attach).collect::<Result<Vec<_>>>()?;
            measure(&format!("durable flush {switch}"), attached.iter().map(|it| it.uri.clone()).collect()).await?;
            names.iter().zip(attached).try_for_each(|(name, attached)| lab.detach(name, attached.token))?;
        }
        on_each("release", &[])?;
        measure("bare array", names.iter().map(|name| array.nbd.replace("{disk}", name)).collect()).await?;
    }
    Ok(())
}
