//! `blockpool disk show`: one disk's state, and what hosts have measured of it.

use crate::disks::list::DiskRow;
use crate::hosts::contacts::SURVEY_TIMEOUT;
use crate::site::figures::{BootRow, Sources, Split};
use crate::{Operator, no_such_disk};
use anyhow::Result;
use blockpool_figures::{Latencies, Tally, Usage};
use futures::future::join_all;
use serde::Serialize;
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

#[derive(Debug, Serialize)]
pub struct ShownDisk {
    #[serde(flatten)]
    pub row: DiskRow,
    /// The age of its oldest request that has no answer yet.
    pub waiting_seconds: f64,
    /// On the host to which it is attached, or else on the one where it has had most requests. None if it has had no
    /// client lately.
    pub recent: Option<Recent>,
    pub last_boot: Option<BootRow>,
    /// The members, and the hosts of its attachments, that have given no figures, each with the reason.
    pub missing_hosts: BTreeMap<String, String>,
}

#[derive(Debug, Serialize)]
pub struct Recent {
    pub host: String,
    /// The last five to ten minutes, or less if it has not been used there for so long.
    pub over_s: f64,
    pub reads: Requests,
    pub writes: Requests,
    pub flushes: u64,
    pub errors: u64,
    pub read_from: Sources,
    /// For how long it had any open request.
    pub wait_s: f64,
    pub waited_for_s: Split,
}

#[derive(Debug, Serialize)]
pub struct Requests {
    pub requests: u64,
    pub bytes: u64,
    /// Each is None if there were no requests.
    pub median_s: Option<f64>,
    pub p90_s: Option<f64>,
    pub p99_s: Option<f64>,
    pub p999_s: Option<f64>,
}

impl Operator {
    pub async fn show_disk(&self, name: &str) -> Result<ShownDisk> {
        let (record, members) = tokio::try_join!(self.disk(name), self.contacts.members_now())?;
        let disk = record.id;
        let ask = async |(host, address): (&String, SocketAddr)| {
            (host.clone(), self.contacts.ask(address, SURVEY_TIMEOUT, async |it| it.figures(disk).await).await)
        };
        let of_members = join_all(Vec::from_iter(members.values().map(|live| ask((&live.name, live.address)))));
        let (looked, mut answers) = tokio::join!(self.look_at(vec![record]), of_members);
        let (mut rows, survey) = looked?;
        let lapsed = survey.hosts.values().filter(|host| survey.is_running(host.id) && !members.contains_key(&host.id));
        answers.extend(join_all(Vec::from_iter(lapsed.map(|host| ask((&host.name, host.address))))).await);
        let row = rows.pop().filter(|row| !row.has_ended()).ok_or_else(|| no_such_disk(name))?;
        let figures = || answers.iter().filter_map(|(host, answer)| Some((host, answer.as_ref().ok()?)));
        let is_attached = |host: &String| row.attachments.first().is_some_and(|it| it.host == *host);
        let recent = figures().filter_map(|(host, it)| Some((host, it.recent.as_ref()?)));
        let recent = recent.max_by_key(|(host, (_, usage))| (is_attached(host), usage.traffic.requests()));
        let boots = figures().filter_map(|(host, it)| Some(BootRow::of(it.last_boot.as_ref()?, host)));
        let waiting = survey.answers().filter_map(|status| status.longest_waits.get(name)).max();
        let attached = row.attachments.iter().filter(|it| answers.iter().all(|(host, _)| *host != it.host));
        let down = attached.map(|it| (it.host.clone(), "it is down".to_owned()));
        let silent = answers.iter().filter_map(|(host, it)| Some((host.clone(), it.clone().err()?)));
        Ok(ShownDisk {
            waiting_seconds: waiting.map_or(0.0, Duration::as_secs_f64),
            recent: recent.map(|(host, (over, usage))| Recent::of(host, *over, usage)),
            last_boot: boots.max_by_key(|boot| boot.began),
            missing_hosts: silent.chain(down).collect(),
            row,
        })
    }
}

impl Recent {
    fn of(host: &str, over: Duration, usage: &Usage) -> Recent {
        Recent {
            host: host.into(),
            over_s: over.as_secs_f64(),
            reads: Requests::of(usage.traffic.read, &usage.read_latencies),
            writes: Requests::of(usage.traffic.write, &usage.write_latencies),
            flushes: usage.traffic.flush.requests,
            errors: usage.traffic.errors,
            read_from: Sources::of(usage.sources()),
            wait_s: usage.waits.total().as_secs_f64(),
            waited_for_s: Split::of(&usage.waits),
        }
    }
}

impl Requests {
    fn of(Tally { requests, bytes, .. }: Tally, latencies: &Latencies) -> Requests {
        let [median_s, p90_s, p99_s, p999_s] =
            [0.5, 0.9, 0.99, 0.999].map(|share| latencies.percentile(share).map(|it| it.as_secs_f64()));
        Requests { requests, bytes, median_s, p90_s, p99_s, p999_s }
    }
}
