//! The recorded boots, and the fixed samples of them that scaled runs replay. See `traces/README.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Read;
use std::time::Duration;

use blockpool_block::Random;
use serde::{Deserialize, Serialize};

use super::Kind;
use crate::content::{BLOCK_BYTES, REGION_BYTES};

/// What the array charges one op for.
pub const OP_BYTES: u64 = 64 << 10;
/// How far a sample may be from its share of the trace, in each of the [`Totals`].
const TOLERANCE: f64 = 0.05;
const MAX_DRAWS: u32 = 1_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Trace {
    /// The first 30 s of a Windows 11 PC's boot and login.
    Windows,
    /// A Debian 12 desktop until its applications are open, sped up from emulation to the same 30 s.
    Debian,
}

/// A recorded request, or the part of it within one region.
#[derive(Clone, Copy, Debug)]
pub struct Request {
    pub start: Duration,
    pub end: Duration,
    pub kind: Kind,
    pub offset: u64,
    pub length: u32,
}

impl Trace {
    pub const LENGTH: Duration = Duration::from_secs(30);

    /// One in `sample` of the trace's regions, in as much less time. Offsets are logical: an image places them.
    pub fn sample(self, sample: u32) -> Vec<Request> {
        let recorded = self.recorded();
        let regions = by_region(&recorded);
        let chosen = choose(&regions, Totals::of(&recorded), sample);
        let transfers = chosen.into_iter().flat_map(|number| {
            let base = number as u64 * REGION_BYTES;
            regions[number]
                .iter()
                .map(move |request| Request { offset: base + request.offset % REGION_BYTES, ..*request })
        });
        let flushes = recorded.iter().filter(|request| request.kind == Kind::Flush).step_by(sample as usize).copied();
        let shorten =
            |request: Request| Request { start: request.start / sample, end: request.end / sample, ..request };
        let mut requests: Vec<Request> = transfers.chain(flushes).map(shorten).collect();
        requests.sort_by_key(|request| request.start);
        requests
    }

    /// With the offsets of the disk that it was recorded on.
    pub fn recorded(self) -> Vec<Request> {
        let (gzip, ready): (&[u8], _) = match self {
            Trace::Windows => (include_bytes!("../../traces/windows11-boot.csv.gz"), Trace::LENGTH),
            Trace::Debian => (include_bytes!("../../traces/desktop-boot-a.csv.gz"), Duration::from_secs(199)),
        };
        let mut text = String::new();
        flate2::read::GzDecoder::new(gzip).read_to_string(&mut text).expect("the embedded trace is gzip");
        let speed = ready.div_duration_f64(Trace::LENGTH);
        let rows = text.lines().skip(1).map(|row| parse(row).expect("the embedded trace is well formed"));
        rows.take_while(|request| request.start < ready)
            .map(|request| Request { start: request.start.div_f64(speed), end: request.end.div_f64(speed), ..request })
            .collect()
    }
}

fn parse(row: &str) -> Option<Request> {
    let [start_us, latency_us, op, offset, length] = row.split(',').collect::<Vec<_>>()[..] else { return None };
    let start = Duration::from_micros(start_us.parse().ok()?);
    let end = start + Duration::from_micros(latency_us.parse::<u64>().ok()?.max(1));
    let kind = match op {
        "R" => Kind::Read,
        "W" => Kind::Write,
        "F" => Kind::Flush,
        _ => return None,
    };
    Some(Request { start, end, kind, offset: offset.parse().ok()?, length: length.parse().ok()? })
}

/// The requests to each region that has any. The shuffle parts neighbouring regions, so a request is cut there.
fn by_region(requests: &[Request]) -> Vec<Vec<Request>> {
    let mut regions = BTreeMap::<u64, Vec<Request>>::new();
    for request in requests {
        let (mut offset, end) = (request.offset, request.offset + u64::from(request.length));
        while offset < end {
            let length = (end - offset).min(REGION_BYTES - offset % REGION_BYTES);
            regions.entry(offset / REGION_BYTES).or_default().push(Request {
                offset,
                length: length as u32,
                ..*request
            });
            offset += length;
        }
    }
    regions.into_values().collect()
}

/// Draws regions, always the same ones, until they stand for the whole trace. A few regions hold a fifth of the
/// writes, so most draws don't. For a sample too small to match, the closest draw is taken.
fn choose(regions: &[Vec<Request>], whole: Totals, sample: u32) -> Vec<usize> {
    let mut order: Vec<usize> = (0..regions.len()).collect();
    if sample == 1 {
        return order;
    }
    let totals: Vec<Totals> = regions.iter().map(|requests| Totals::of(requests)).collect();
    let count = (regions.len() / sample as usize).max(1);
    let mut random = Random::new(0);
    let mut best = (f64::INFINITY, Vec::new());
    for _ in 0..MAX_DRAWS {
        for i in 0..count {
            order.swap(i, i + random.below((regions.len() - i) as u64) as usize);
        }
        let drawn = order[..count].iter().fold(Totals::default(), |sum, number| sum.plus(&totals[*number]));
        let error = drawn.error(&whole, sample);
        if error < best.0 {
            best = (error, order[..count].to_vec());
        }
        if error <= TOLERANCE {
            break;
        }
    }
    best.1
}

/// What a sample has to get right. For reads and then writes: requests, bytes, array ops as issued, and the array
/// ops that a perfect cache would leave (distinct 64 KiB windows read; runs of adjacent written blocks).
#[derive(Clone, Copy, Debug, Default)]
struct Totals([[u64; 4]; 2]);

impl Totals {
    fn of(requests: &[Request]) -> Totals {
        let windows = touched(requests, Kind::Read, OP_BYTES).len() as u64;
        let merged = merged_ops(&touched(requests, Kind::Write, BLOCK_BYTES as u64));
        Totals([(Kind::Read, windows), (Kind::Write, merged)].map(|(kind, least_ops)| {
            let lengths = || requests.iter().filter(|request| request.kind == kind).map(|r| u64::from(r.length));
            [lengths().count() as u64, lengths().sum(), lengths().map(|l| l.div_ceil(OP_BYTES)).sum(), least_ops]
        }))
    }

    fn plus(mut self, other: &Totals) -> Totals {
        self.0.as_flattened_mut().iter_mut().zip(other.0.as_flattened()).for_each(|(sum, more)| *sum += more);
        self
    }

    fn error(&self, whole: &Totals, sample: u32) -> f64 {
        let pairs = self.0.as_flattened().iter().zip(whole.0.as_flattened());
        pairs.map(|(part, all)| (*part as f64 * f64::from(sample) / *all as f64 - 1.0).abs()).fold(0.0, f64::max)
    }
}

/// The numbers of the units of `unit_bytes` that requests of this kind touch.
pub fn touched(requests: &[Request], kind: Kind, unit_bytes: u64) -> BTreeSet<u64> {
    let of_kind = requests.iter().filter(|request| request.kind == kind);
    of_kind.flat_map(|r| r.offset / unit_bytes..(r.offset + u64::from(r.length)).div_ceil(unit_bytes)).collect()
}

fn merged_ops(blocks: &BTreeSet<u64>) -> u64 {
    let blocks: Vec<u64> = blocks.iter().copied().collect();
    blocks.chunk_by(|a, b| a + 1 == *b).map(|run| ((run.len() * BLOCK_BYTES) as u64).div_ceil(OP_BYTES)).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_windows_trace_has_its_published_totals() {
        let Totals([reads, writes]) = Totals::of(&Trace::Windows.recorded());
        assert_eq!((reads[0], reads[2], reads[3]), (78_408, 94_861, 48_010));
        assert_eq!((writes[0], writes[2], writes[3]), (5_026, 5_579, 3_376));
    }

    #[test]
    fn the_samples_of_the_scenarios_are_within_five_percent() {
        for (trace, sample) in [(Trace::Windows, 16), (Trace::Windows, 64), (Trace::Debian, 4)] {
            let error = Totals::of(&trace.sample(sample)).error(&Totals::of(&trace.recorded()), sample);
            assert!(error <= 0.05, "{trace:?} 1/{sample}: {error}");
        }
    }
}
