//! Measures the file back end by itself: `file_io DIRECTORY DEPTH KIB`, on an array that has a marker.
//!
//! It keeps DEPTH requests in flight on one volume: reads, writes from this process, and writes through a writer
//! process. The difference between the last two is what that process costs.

use anyhow::{Context, Result, bail};
use blockpool_array::{Array, ArrayConfig, Host, MOST_FILE_THREADS};
use blockpool_block::{SessionId, Volume, VolumeId};
use bytes::Bytes;
use std::time::{Duration, Instant};

const EACH: Duration = Duration::from_secs(3);

#[derive(Clone, Copy)]
enum Kind {
    Read,
    OwnWrite,
    WriteThrough(SessionId),
}

fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    runtime.worker_threads(1).max_blocking_threads(MOST_FILE_THREADS).enable_all();
    match &arguments[..] {
        [role] if role == "writer" => Ok(blockpool_array::serve_writes()?),
        [directory, depth, kib] => {
            runtime.build()?.block_on(run(directory, depth.parse()?, kib.parse::<usize>()? << 10))
        }
        _ => bail!("give the array's folder, the requests in flight, and their size in KiB"),
    }
}

async fn run(directory: &str, depth: usize, length: usize) -> Result<()> {
    let config = ArrayConfig::Files { directory: directory.into(), fence: None };
    let cluster = Array::new(&config, None).read_marker().await?.context("the folder has no marker")?;
    let (name, address, run_directory) = ("file-io".into(), String::new(), "/dev/shm".into());
    let array = Array::for_host(
        &config,
        cluster,
        Host { name, address, memory_bytes: 8 << 30, run_directory, writer_arguments: vec!["writer".into()] },
    );
    let volume = Volume::new("file-io", VolumeId(rand::random()), ((depth + 1) * length) as u64);
    array.create(&volume).await?;
    let session = array.open_session().await?;
    for (name, kind) in [("own write", Kind::OwnWrite), ("writer", Kind::WriteThrough(session)), ("read", Kind::Read)] {
        let slots = (0..depth).map(|slot| tokio::spawn(repeat(array.clone(), volume.clone(), kind, slot, length)));
        let mut latencies = Vec::new();
        for slot in slots.collect::<Vec<_>>() {
            latencies.extend(slot.await??);
        }
        latencies.sort();
        let percentile = |share: usize| latencies[latencies.len() * share / 100];
        let rate = latencies.len() as f64 / EACH.as_secs_f64();
        println!("{name:>9}: {rate:.0} ops/s, p50 {:.2?}, p99 {:.2?}", percentile(50), percentile(99));
    }
    Ok(array.delete(&volume.name, volume.id).await?)
}

async fn repeat(array: Array, volume: Volume, kind: Kind, slot: usize, length: usize) -> Result<Vec<Duration>> {
    let (offset, bytes) = ((slot * length) as u64, Bytes::from(vec![7; length]));
    let (end, mut latencies) = (Instant::now() + EACH, Vec::new());
    while Instant::now() < end {
        let began = Instant::now();
        match kind {
            Kind::Read => drop(array.read(&volume, offset, length).await?),
            Kind::OwnWrite => array.store(&volume, offset, bytes.clone()).await?,
            Kind::WriteThrough(session) => array.write(session, &volume, offset, bytes.clone()).await?,
        }
        latencies.push(began.elapsed());
    }
    Ok(latencies)
}
