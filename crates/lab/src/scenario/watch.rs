//! Reads the metrics of the hosts and the array once a second.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::cluster::{Lab, scrape};

/// Declares what is watched: a name, how it behaves, the metric, and the label that picks its series.
macro_rules! measures {
    ($($name:ident: $behaviour:ident $metric:literal $label:literal,)*) => {
        #[derive(Clone, Copy, Debug)]
        pub enum Measure { $($name,)* }
        const MEASURES: &[(Behaviour, &str, &str)] = &[$((Behaviour::$behaviour, $metric, $label),)*];
    };
}

measures! {
    ReadLocal: Counter "blockpool_read_bytes_total" "\"local\"",
    ReadRemote: Counter "blockpool_read_bytes_total" "\"remote\"",
    ReadArray: Counter "blockpool_read_bytes_total" "\"array\"",
    ReadLog: Counter "blockpool_read_bytes_total" "\"log\"",
    Requests: Counter "blockpool_requests_total" "",
    PoolRequests: Counter "blockpool_pool_requests_served_total" "",
    LogLinkBytes: Counter "blockpool_link_sent_bytes_total" "\"log\"",
    PoolLinkBytes: Counter "blockpool_link_sent_bytes_total" "\"pool\"",
    EtcdOps: Counter "blockpool_etcd_ops_total" "",
    CpuSeconds: Counter "process_cpu_seconds_total" "",
    PeakRss: Gauge "process_resident_memory_max_bytes" "",
    DirtyBytes: Gauge "blockpool_dirty_bytes" "",
    PinnedBytes: Gauge "blockpool_pinned_bytes" "",
    KeptBytes: Gauge "blockpool_kept_bytes" "",
    DedupRatio: Gauge "blockpool_dedup_ratio" "",
    ArrayOps: Counter "array_ops_total" "",
    ArrayReadOps: Counter "array_ops_total" "\"read\"",
    ArrayWriteOps: Counter "array_ops_total" "\"write\"",
    ArrayReadBytes: Counter "array_bytes_total" "\"read\"",
    ArrayWriteBytes: Counter "array_bytes_total" "\"write\"",
    ImageBlocksRead: Counter "array_image_blocks_read_total" "",
    DistinctImageBlocksRead: Counter "array_distinct_image_blocks_read_total" "",
    ArrayBusySeconds: Counter "array_busy_seconds_total" "",
    UnloggedBytes: Gauge "blockpool_unlogged_bytes" "",
    OldestUnlogged: Gauge "blockpool_oldest_unlogged_seconds" "",
    AheadFromArray: Counter "blockpool_prefetched_bytes_total" "\"array\"",
    AheadFromArrayUsed: Counter "blockpool_prefetched_used_bytes_total" "\"array\"",
    AheadFromHosts: Counter "blockpool_prefetched_bytes_total" "\"hosts\"",
    AheadFromHostsUsed: Counter "blockpool_prefetched_used_bytes_total" "\"hosts\"",
}

enum Behaviour {
    /// Counted from the start of the watch, and across restarts.
    Counter,
    Gauge,
}

/// One process's measures: at the start, after each whole second, and at the end.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Readings(Vec<Vec<f64>>);

impl Readings {
    /// Past the end, the last value.
    pub fn at(&self, second: usize, measure: Measure) -> f64 {
        self.0.get(second).or(self.0.last()).map_or(0.0, |values| values[measure as usize])
    }

    pub fn last(&self, measure: Measure) -> f64 {
        self.at(usize::MAX, measure)
    }

    pub fn series(&self, measure: Measure) -> Vec<f64> {
        self.0.iter().map(|values| values[measure as usize]).collect()
    }

    /// How much a counter grew in each second.
    pub fn rates(&self, measure: Measure) -> Vec<f64> {
        self.series(measure).windows(2).map(|pair| pair[1] - pair[0]).collect()
    }

    pub fn peak(&self, measure: Measure) -> f64 {
        self.series(measure).into_iter().fold(0.0, f64::max)
    }

    pub fn sum(all: &[Readings]) -> Readings {
        let seconds = all.iter().map(|readings| readings.0.len()).max().unwrap_or(0);
        let sum_at = |second: usize| {
            let rows = all.iter().filter_map(|readings| readings.0.get(second).or(readings.0.last()));
            rows.fold(vec![0.0; MEASURES.len()], |sum, row| sum.iter().zip(row).map(|(a, b)| a + b).collect())
        };
        Readings((0..seconds).map(sum_at).collect())
    }
}

/// Each process is read by a thread of its own, so that one that is paused holds up no other.
pub struct Watch(Vec<(mpsc::Sender<()>, JoinHandle<Readings>)>);

impl Watch {
    pub fn start(lab: &Lab, start: Instant) -> Result<Watch> {
        let array = lab.array().context("the lab has no array")?;
        let urls = lab.hosts().into_iter().map(|host| host.metrics).chain([array.metrics]);
        let spawn = |url: String| {
            let (stop, stopped) = mpsc::channel();
            (stop, std::thread::spawn(move || follow(&url, start, &stopped)))
        };
        Ok(Watch(urls.map(spawn).collect()))
    }

    /// The hosts' readings, and the array's.
    pub fn stop(self) -> (Vec<Readings>, Readings) {
        let threads: Vec<_> = self.0.into_iter().map(|(_, thread)| thread).collect();
        let join = |thread: JoinHandle<Readings>| thread.join().expect("a watcher doesn't panic");
        let mut hosts: Vec<Readings> = threads.into_iter().map(join).collect();
        let array = hosts.pop().expect("the array is watched last");
        (hosts, array)
    }
}

fn follow(url: &str, start: Instant, stopped: &mpsc::Receiver<()>) -> Readings {
    let read = || {
        let metrics = scrape(url).ok()?;
        Some(MEASURES.iter().map(|(_, name, label)| metrics.get(name, label)).collect::<Vec<f64>>())
    };
    let mut values = vec![0.0; MEASURES.len()];
    let mut previous = read().unwrap_or_else(|| values.clone());
    advance(&mut values, &previous, &previous);
    let mut rows = vec![values.clone()];
    loop {
        let next = start + Duration::from_secs(rows.len() as u64);
        let is_last =
            stopped.recv_timeout(next.saturating_duration_since(Instant::now())) != Err(RecvTimeoutError::Timeout);
        let now = read();
        // A process that was slow to answer leaves its old values in the seconds that it missed.
        rows.resize(rows.len().max(start.elapsed().as_secs() as usize), values.clone());
        if let Some(now) = now {
            advance(&mut values, &previous, &now);
            previous = now;
        }
        rows.push(values.clone());
        if is_last {
            return Readings(rows);
        }
    }
}

fn advance(values: &mut [f64], previous: &[f64], now: &[f64]) {
    for (i, (behaviour, ..)) in MEASURES.iter().enumerate() {
        values[i] = match behaviour {
            Behaviour::Counter if now[i] >= previous[i] => values[i] + now[i] - previous[i],
            Behaviour::Counter => values[i] + now[i],
            Behaviour::Gauge => now[i],
        };
    }
}
