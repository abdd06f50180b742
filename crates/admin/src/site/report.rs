//! `blockpool report`: how the site's boots went. It asks each host one question, and reads nothing of any disk from
//! etcd or the array.

use crate::Operator;
use crate::site::figures::{BootRow, Sources, Split, as_date};
use anyhow::Result;
use blockpool_cluster::etcd::HostEntry;
use blockpool_figures::{Digest, Reads, SLOWEST_BOOTS, Span, UnixMillis, Waits};
use futures::future::join_all;
use serde::Serialize;
use std::collections::BTreeMap;
use std::time::{Duration, UNIX_EPOCH};

/// A host reads up to 32 MiB from its own disk.
const ANSWER_WITHIN: Duration = Duration::from_secs(5);

#[derive(Debug, Serialize)]
pub struct Report {
    #[serde(serialize_with = "as_date")]
    pub since: UnixMillis,
    #[serde(serialize_with = "as_date")]
    pub until: UnixMillis,
    pub boots: usize,
    /// These count with what they have waited so far.
    pub boots_under_way: u64,
    /// And these with what they had waited when their daemons ended.
    pub boots_cut_short: u64,
    pub wait_s: Percentiles,
    /// Of all boots together.
    pub waited_for_s: Split,
    /// The slowest first.
    pub slowest: Vec<BootRow>,
    /// None if the hosts have sent it nothing.
    pub array_peak: Option<Peak>,
    /// None if no write was seen waiting.
    pub oldest_unlogged: Option<Unlogged>,
    pub saved: Saved,
    /// Those that have answered.
    pub hosts: usize,
    /// The hosts of which some or all figures are lacking, each with the reason.
    pub missing_hosts: BTreeMap<String, String>,
    #[serde(skip)]
    pub timeline: Timeline,
}

/// Each is None if there were no boots.
#[derive(Debug, Serialize)]
pub struct Percentiles {
    pub median: Option<f64>,
    pub p99: Option<f64>,
    pub longest: Option<f64>,
}

#[derive(Debug, Serialize)]
pub struct Peak {
    pub ops_per_second: f64,
    /// It is the mean of so long.
    pub over_s: u64,
    #[serde(serialize_with = "as_date")]
    pub at: UnixMillis,
}

#[derive(Debug, Serialize)]
pub struct Unlogged {
    pub seconds: f64,
    pub host: String,
    #[serde(serialize_with = "as_date")]
    pub at: UnixMillis,
}

#[derive(Debug, Serialize)]
pub struct Saved {
    /// What the guests' reads and writes would have cost the array with no cache.
    pub guest_ops: u64,
    pub guest_peak: Option<Peak>,
    /// What the hosts have sent to it, also for prewarming and upkeep.
    pub array_ops: u64,
    /// Negative if that was more. None if the guests have asked for nothing.
    pub ops_percent: Option<f64>,
    pub read_from: Sources,
}

/// For charts.
#[derive(Debug)]
pub struct Timeline {
    pub span: Span,
    /// For each step of the span.
    pub array_ops: Vec<u64>,
    pub guest_ops: Vec<u64>,
    /// When each began, and its wait in seconds.
    pub boots: Vec<(UnixMillis, f64)>,
}

impl Percentiles {
    pub fn of(mut waits: Vec<f64>) -> Percentiles {
        waits.sort_by(f64::total_cmp);
        let at = |percent: usize| waits.get((waits.len() * percent).div_ceil(100).checked_sub(1)?).copied();
        Percentiles { median: at(50), p99: at(99), longest: at(100) }
    }
}

impl Operator {
    pub async fn report(&self, last: Duration) -> Result<Report> {
        let span = Span::last(last, UNIX_EPOCH.elapsed()?.as_millis() as u64);
        let (members, mut hosts) =
            tokio::try_join!(self.contacts.members_now(), async { Ok(self.etcd.hosts().await?) })?;
        hosts.retain(|host| !host.retired);
        let lapsed = self.contacts.lapsed(&members).await?;
        let bar = self.bars.bar("asking", hosts.len() as u64, "{prefix} [{wide_bar}] {pos}/{len} hosts");
        let ask = async |host: HostEntry| {
            let member = members.values().find(|live| live.member.id.host == host.id.host).map(|live| live.address);
            let digest = match member.or(lapsed.iter().any(|(it, _)| it.id == host.id).then_some(host.address)) {
                Some(address) => self.contacts.ask(address, ANSWER_WITHIN, async |it| it.digest(span).await).await,
                None => Err("it is down".into()),
            };
            bar.inc(1);
            (host.name, digest)
        };
        let digests = join_all(hosts.into_iter().map(ask)).await;
        bar.finish_and_clear();
        Ok(Report::of(span, digests))
    }
}

impl Report {
    /// From each host's name, and its digest or the reason why it has given none.
    pub fn of(span: Span, answers: Vec<(String, Result<Digest, String>)>) -> Report {
        let reason =
            |answer: &Result<Digest, String>| answer.as_ref().map_or_else(|it| Some(it.clone()), |it| it.gap.clone());
        let missing_hosts = answers.iter().filter_map(|(host, it)| Some((host.clone(), reason(it)?))).collect();
        let digests = Vec::from_iter(answers.iter().filter_map(|(host, it)| Some((host, it.as_ref().ok()?))));
        let all = || digests.iter().map(|(_, digest)| *digest);
        let timeline = Timeline::of(span, &Vec::from_iter(all()));
        let rows = digests.iter().flat_map(|(host, it)| it.slowest.iter().map(|boot| BootRow::of(boot, host)));
        let mut slowest = Vec::from_iter(rows);
        slowest.sort_by(|a, b| b.wait_s.total_cmp(&a.wait_s));
        slowest.truncate(SLOWEST_BOOTS);
        let oldest =
            digests.iter().map(|(host, it)| (it.oldest_unlogged, *host)).filter(|((age, _), _)| *age > 0).max();
        let [guest_ops, array_ops] = [&timeline.guest_ops, &timeline.array_ops].map(|ops| sum(ops.iter().copied()));
        Report {
            since: span.since,
            until: span.until,
            boots: timeline.boots.len(),
            boots_under_way: sum(all().map(|it| it.boots_under_way)),
            boots_cut_short: sum(all().map(|it| it.boots_cut_short)),
            wait_s: Percentiles::of(timeline.boots.iter().map(|(_, wait)| *wait).collect()),
            waited_for_s: Split::of(&all().fold(Waits::default(), |sum, it| sum.plus(&it.waits))),
            slowest,
            array_peak: timeline.peak_of(&timeline.array_ops),
            oldest_unlogged: oldest.map(|((millis, at), host)| Unlogged {
                seconds: millis as f64 / 1e3,
                host: host.clone(),
                at,
            }),
            saved: Saved {
                guest_ops,
                guest_peak: timeline.peak_of(&timeline.guest_ops),
                array_ops,
                ops_percent: (guest_ops > 0).then(|| 100.0 * (1.0 - array_ops as f64 / guest_ops as f64)),
                read_from: Sources::of(all().map(|it| it.sources).fold(Reads::default(), Reads::plus)),
            },
            hosts: digests.len(),
            missing_hosts,
            timeline,
        }
    }
}

impl Timeline {
    fn of(span: Span, digests: &[&Digest]) -> Timeline {
        let by_step = |ops: fn(&Digest) -> &Vec<u64>| {
            (0..span.steps()).map(|step| sum(digests.iter().filter_map(|it| ops(it).get(step).copied()))).collect()
        };
        let dated = |(seconds, micros): &(u32, u64)| (span.since + u64::from(*seconds) * 1000, *micros as f64 / 1e6);
        let boots = digests.iter().flat_map(|digest| &digest.boots).map(dated).collect();
        Timeline { span, array_ops: by_step(|it| &it.array_ops), guest_ops: by_step(|it| &it.guest_ops), boots }
    }

    pub fn per_second(&self, ops_of_step: u64) -> f64 {
        ops_of_step as f64 * 1e3 / self.span.step_millis as f64
    }

    fn peak_of(&self, ops: &[u64]) -> Option<Peak> {
        let (step, most) = ops.iter().enumerate().filter(|(_, ops)| **ops > 0).max_by_key(|(_, ops)| **ops)?;
        let (over_s, at) = (self.span.step_millis / 1000, self.span.start_of(step));
        Some(Peak { ops_per_second: self.per_second(*most), over_s, at })
    }
}

fn sum(counts: impl Iterator<Item = u64>) -> u64 {
    counts.fold(0, u64::saturating_add)
}

#[cfg(test)]
mod tests {
    use super::*;
    use blockpool_block::DiskId;
    use blockpool_figures::{Boot, Cause, Period, Stage};

    #[test]
    fn hosts_figures_add_up_as_if_one_had_them_all() {
        let span = Span::last(Duration::from_secs(60), 1_000_000);
        let of_host = |host: u64| {
            let mut digest = Digest::new(&span);
            for number in (1..=200).filter(|number| number % 2 == host) {
                let (mut waits, sources) = (Waits::default(), Reads::default());
                waits.add(Cause::Array, Duration::from_secs(number));
                let (disk, name, began) = (DiskId(number), format!("vm{number}"), span.since + number);
                digest.add_boot(&span, Boot { disk, name, began, stage: Stage::Over, waits, requests: 1, sources });
            }
            // Each host's own peak is at another time than the array's.
            for (step, array_ops) in [(2 * host, 500), (1, 300)] {
                let (began, oldest_unlogged_millis) = (span.start_of(step as usize), 1000 * (host + 1));
                let period = Period { began, millis: 10_000, array_ops, guest_ops: 4000, ..Period::default() };
                digest.add_period(&span, &Period { oldest_unlogged_millis, ..period });
            }
            (format!("hv{host}"), Ok(digest))
        };
        let report = Report::of(span, vec![of_host(0), of_host(1), ("hv2".into(), Err("it is down".into()))]);
        let Percentiles { median, p99, longest } = report.wait_s;
        assert_eq!((report.boots, [median, p99, longest]), (200, [100.0, 198.0, 200.0].map(Some)));
        let slowest = Vec::from_iter(report.slowest.iter().map(|it| it.wait_s as u64));
        assert_eq!((slowest, &*report.slowest[1].host), (Vec::from_iter((191..=200).rev()), "hv1"));
        let (peak, oldest) = (report.array_peak.unwrap(), report.oldest_unlogged.unwrap());
        assert_eq!((peak.ops_per_second, peak.at), (60.0, span.start_of(1)));
        assert_eq!((oldest.seconds, &*oldest.host, report.saved.ops_percent), (2.0, "hv1", Some(90.0)));
        assert_eq!((report.hosts, Vec::from_iter(report.missing_hosts.into_keys())), (2, vec!["hv2".to_owned()]));
    }
}
