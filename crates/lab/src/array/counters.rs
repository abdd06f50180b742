//! What the array has done, for the lab and for Prometheus.

use super::Array;
use super::budget::Work;
use crate::content::Image;
use blockpool_nbd::Command;
use roaring::RoaringTreemap;
use serde::{Deserialize, Serialize};
use std::fmt::Write;
use std::sync::{Arc, Mutex};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;

const MAX_HTTP_REQUEST_BYTES: u64 = 16 << 10;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Count {
    pub requests: u64,
    /// Not multiplied by the cost of a write.
    pub ops: u64,
    pub bytes: u64,
}

/// Since the array started. A request counts when it ends.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Counters {
    pub read: Count,
    pub write: Count,
    pub discard: Count,
    pub flush: Count,
    /// Opening and fencing sessions; on a mount, names, attributes and locks.
    pub other: Count,
    /// Blocks of generated images that were read, directly or through a clone.
    pub image_blocks_read: u64,
    pub distinct_image_blocks_read: u64,
    /// How much of the budget has been used, in time.
    pub busy_seconds: f64,
    /// How long a request that came now would wait for its turn.
    pub queue_seconds: f64,
}

#[derive(Default)]
pub(super) struct Meter(Mutex<(Counters, RoaringTreemap)>);

impl Meter {
    pub fn count(&self, work: Work) {
        let (counters, _) = &mut *self.0.lock().expect("not poisoned");
        let count = match work.command {
            Command::Read => &mut counters.read,
            Command::Write => &mut counters.write,
            Command::Trim | Command::WriteZeroes => &mut counters.discard,
            Command::Flush => &mut counters.flush,
            Command::Disconnect | Command::BlockStatus | Command::Unknown(_) => &mut counters.other,
        };
        count.requests += 1;
        count.ops += u64::from(work.ops());
        count.bytes += u64::from(work.bytes());
    }

    pub fn count_image_blocks(&self, blocks: &[(Image, u64)]) {
        let (counters, seen) = &mut *self.0.lock().expect("not poisoned");
        for (image, block) in blocks {
            counters.image_blocks_read += 1;
            counters.distinct_image_blocks_read += u64::from(seen.insert(u64::from(image.index) << 32 | block));
        }
    }
}

impl Array {
    pub(super) fn counters(&self) -> Counters {
        let (busy, queue) = self.budget.busy_and_queue();
        let counters = self.meter.0.lock().expect("not poisoned").0;
        Counters { busy_seconds: busy.as_secs_f64(), queue_seconds: queue.as_secs_f64(), ..counters }
    }
}

impl Counters {
    fn by_op(&self) -> [(&'static str, Count); 5] {
        let Counters { read, write, discard, flush, other, .. } = *self;
        [("read", read), ("write", write), ("discard", discard), ("flush", flush), ("other", other)]
    }

    /// Of every kind.
    pub fn ops(&self) -> u64 {
        self.by_op().iter().map(|(_, count)| count.ops).sum()
    }

    fn to_prometheus(self) -> String {
        let by_op = |value: fn(Count) -> u64| -> Vec<(String, f64)> {
            self.by_op().map(|(op, count)| (format!("{{op=\"{op}\"}}"), value(count) as f64)).into()
        };
        let plain = |value: f64| vec![(String::new(), value)];
        let families = [
            ("requests_total", "Requests that have ended", by_op(|count| count.requests)),
            ("ops_total", "Ops: each started 64 KiB, or any other request", by_op(|count| count.ops)),
            ("bytes_total", "Bytes read and written", by_op(|count| count.bytes)),
            ("image_blocks_read_total", "Blocks read of generated images", plain(self.image_blocks_read as f64)),
            ("distinct_image_blocks_read_total", "The same, each once", plain(self.distinct_image_blocks_read as f64)),
            ("busy_seconds_total", "Time for which the budget was in use", plain(self.busy_seconds)),
            ("queue_seconds", "How long a new request would wait for its turn", plain(self.queue_seconds)),
        ];
        let mut text = String::new();
        for (name, help, samples) in families {
            let kind = if name.ends_with("_total") { "counter" } else { "gauge" };
            _ = writeln!(text, "# HELP array_{name} {help}.\n# TYPE array_{name} {kind}");
            samples.iter().for_each(|(labels, value)| _ = writeln!(text, "array_{name}{labels} {value}"));
        }
        text
    }
}

/// Answers any HTTP request with the metrics.
pub(super) async fn serve(mut stream: TcpStream, array: Arc<Array>) -> std::io::Result<()> {
    let mut lines = BufReader::new((&mut stream).take(MAX_HTTP_REQUEST_BYTES)).lines();
    while lines.next_line().await?.is_some_and(|line| !line.is_empty()) {}
    let body = array.counters().to_prometheus();
    let head = "HTTP/1.1 200 OK\r\nContent-Type: text/plain; version=0.0.4\r\nConnection: close";
    stream.write_all(format!("{head}\r\nContent-Length: {}\r\n\r\n{body}", body.len()).as_bytes()).await
}
