//! Reads the array's counters, and serves them to Prometheus.

use super::counters::{Count, Counters};
use super::state::Array;
use std::fmt::Write;
use std::sync::Arc;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;

const MAX_HTTP_REQUEST_BYTES: u64 = 16 << 10;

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
