//! Splits desktops' waits into opening, hits, other hosts, the array and writes.
//!
//! A guest can't see where a read was answered from, and a host counts only bytes by their source. So the reads' parts
//! are an estimate: a host's slowest reads are put down to the array until they have as many bytes as it counted for the
//! array, and the next slowest to other hosts.

use std::time::Duration;

use serde_json::{Value, json};

use super::watch::{Measure, Readings};
use crate::desktops::{DesktopOutcome, Split};

/// The bounds of `reads_by_latency`, which is measured and not estimated. They are edges of classes.
const QUICK: Duration = Duration::from_micros(256);
const SLOW: Duration = Duration::from_micros(4096);

const NAMES: [&str; 5] = ["opening", "hits", "other_hosts", "array", "writes"];

/// For each class of one host's reads, the shares of hits, other hosts and the array.
type Shares = Vec<[f64; 3]>;

/// In seconds, for the desktop that has the p99 and for the mean of the `measured`.
pub fn figures(measured: &[&DesktopOutcome], all: &[DesktopOutcome], hosts: &[Readings]) -> Value {
    let shares_of_host = |(host, readings): (usize, &Readings)| {
        let splits = all.iter().filter(|desktop| desktop.host == host).map(|desktop| &desktop.split);
        shares(splits, readings.last(Measure::ReadRemote), readings.last(Measure::ReadArray))
    };
    let shares: Vec<Shares> = hosts.iter().enumerate().map(shares_of_host).collect();
    let mean_of = |desktops: &[&DesktopOutcome]| {
        let mean = |part: &dyn Fn(&DesktopOutcome) -> f64| {
            desktops.iter().map(|desktop| part(desktop)).sum::<f64>() / desktops.len() as f64
        };
        let part = |(i, name)| (name, mean(&|desktop| parts(&desktop.split, &shares[desktop.host])[i]));
        let mut figures: Value = NAMES.into_iter().enumerate().map(part).collect();
        let reads = |classes: std::ops::Range<usize>| {
            mean(&|it| {
                it.split.reads.iter().take(classes.end).skip(classes.start).map(|it| it.wait.as_secs_f64()).sum()
            })
        };
        let [quick, slow] = [QUICK, SLOW].map(Split::class_of);
        figures["reads_by_latency"] = json!({
            "under_256_us": reads(0..quick), "to_4_ms": reads(quick..slow), "slower": reads(slow..usize::MAX),
        });
        figures
    };
    let mut sorted = measured.to_vec();
    sorted.sort_by_key(|desktop| desktop.wait);
    let Some(p99) = (sorted.len() * 99).div_ceil(100).checked_sub(1) else { return Value::Null };
    json!({ "p99": mean_of(&sorted[p99..=p99]), "mean": mean_of(&sorted) })
}

fn shares<'a>(splits: impl Iterator<Item = &'a Split>, mut remote_bytes: f64, mut array_bytes: f64) -> Shares {
    let mut bytes: Vec<f64> = Vec::new();
    for split in splits {
        bytes.resize(bytes.len().max(split.reads.len()), 0.0);
        bytes.iter_mut().zip(&split.reads).for_each(|(sum, class)| *sum += class.bytes as f64);
    }
    let mut shares = vec![[0.0; 3]; bytes.len()];
    for (shares, bytes) in shares.iter_mut().zip(bytes).rev().filter(|(_, bytes)| *bytes > 0.0) {
        let array = array_bytes.min(bytes);
        let remote = remote_bytes.min(bytes - array);
        (array_bytes, remote_bytes) = (array_bytes - array, remote_bytes - remote);
        *shares = [bytes - array - remote, remote, array].map(|part| part / bytes);
    }
    shares
}

/// In the order of [`NAMES`].
fn parts(split: &Split, shares: &Shares) -> [f64; 5] {
    let reads = |source: usize| split.reads.iter().zip(shares).map(|(it, of)| it.wait.as_secs_f64() * of[source]).sum();
    [split.opening.as_secs_f64(), reads(0), reads(1), reads(2), split.writes.as_secs_f64()]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_slowest_bytes_are_the_arrays_and_the_next_are_other_hosts() {
        let (seconds, us) = (Duration::from_secs, Duration::from_micros);
        let mut split = Split { opening: seconds(1), writes: seconds(2), reads: Vec::new() };
        split.add_read(us(50), 800, seconds(3));
        split.add_read(us(900), 100, seconds(4));
        split.add_read(us(9_000), 100, seconds(10));
        let with = |remote, array| parts(&split, &shares([&split].into_iter(), remote, array));
        assert_eq!(with(0.0, 0.0), [1.0, 17.0, 0.0, 0.0, 2.0]);
        assert_eq!(with(100.0, 50.0), [1.0, 5.0, 7.0, 5.0, 2.0]);
    }
}
