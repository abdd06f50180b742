//! `blockpool upgrade status`. It asks no host, so it also works where this program can't talk to the hosts.

use super::floor::unlisted_hosts;
use crate::some_of;
use anyhow::Result;
use blockpool_array::Array;
use blockpool_array::notices::Notices;
use blockpool_cluster::etcd::{Etcd, EtcdError};
use blockpool_config::Config;
use blockpool_host::Release;
use serde::Serialize;
use std::time::Duration;
use tokio::time::timeout;

/// This works without the array. The command that raises the floor does not.
const ARRAY_ANSWERS_WITHIN: Duration = Duration::from_secs(3);

#[derive(Serialize)]
pub struct UpgradeStatus {
    /// The lowest level that the site admits. It is 0 for a site of 0.3.0.
    pub floor: u32,
    /// That of this command.
    pub level: u32,
    pub hosts: Vec<HostRelease>,
    /// None if there is nothing left to do.
    pub next_step: Option<String>,
}

/// What a host's latest daemon runs, or ran.
#[derive(Serialize)]
pub struct HostRelease {
    pub name: String,
    pub is_up: bool,
    /// None if that was 0.3.0 or earlier, or the host has not started since a recovery. Its level is then 0.
    pub version: Option<String>,
    #[serde(flatten)]
    pub release: Release,
}

pub async fn upgrade_status(config: &Config) -> Result<UpgradeStatus> {
    let etcd = Etcd::connect_patiently(&config.etcd.urls()?, &config.credentials()?).await?;
    let (_, floor) = etcd.floor().await?.ok_or(EtcdError::Empty)?;
    let (entries, members) = (etcd.hosts().await?, etcd.members().await?);
    let mut unlisted = Vec::new();
    if (Release::FIRST_LEVEL..Release::OWN.level).contains(&floor) {
        let notices = Notices::of_no_cluster(Array::new(&config.array, None));
        let found = timeout(ARRAY_ANSWERS_WITHIN, unlisted_hosts(&notices, &entries)).await;
        unlisted = found.ok().and_then(Result::ok).unwrap_or_default();
    }
    let mut hosts = Vec::from_iter(entries.into_iter().filter(|it| !it.retired).map(|entry| HostRelease {
        is_up: members.iter().any(|live| live.member.id == entry.id),
        name: entry.name,
        version: entry.version,
        release: entry.release,
    }));
    hosts.extend(unlisted.into_iter().map(|name| HostRelease {
        name,
        is_up: false,
        version: None,
        release: Release::default(),
    }));
    hosts.sort_by(|a, b| (a.name.len(), &a.name).cmp(&(b.name.len(), &b.name)));
    Ok(UpgradeStatus { floor, level: Release::OWN.level, next_step: next_step(Release::OWN, floor, &hosts), hosts })
}

fn next_step(own: Release, floor: u32, hosts: &[HostRelease]) -> Option<String> {
    let names = |is_meant: &dyn Fn(&HostRelease) -> bool| {
        let names = Vec::from_iter(hosts.iter().filter(|host| is_meant(host)).map(|host| &host.name));
        (!names.is_empty()).then(|| some_of(&names))
    };
    if floor == 0 {
        return Some(match names(&|host| host.is_up) {
            Some(up) => format!(
                "0.3.0 can't serve beside this version, so restart no host yet; install this version on every host, stop \
                 blockpool on all that run ({up}), and then run `blockpool upgrade`"
            ),
            None => "run `blockpool upgrade`, and then start blockpool on every host".into(),
        });
    }
    let age = |release: Release| (release.level, release.pool);
    if floor > own.level || hosts.iter().any(|host| age(host.release) > age(own)) {
        return Some(
            "this command is older than some of the site; install the newer package here, and run this again".into(),
        );
    }
    if !own.works_on(floor) {
        return Some(EtcdError::ProgramTooNew { level: own.level, floor }.to_string());
    }
    if let Some(down) = names(&|host| !host.is_up && host.release != own) {
        return Some(format!(
            "start {down} with this version, or run `blockpool forget HOST` for one that is gone for good"
        ));
    }
    if let Some(behind) = names(&|host| host.release != own) {
        return Some(format!(
            "install this version on {behind}, and run `systemctl restart blockpool` on one host at a time"
        ));
    }
    (floor < own.level).then(|| "run `blockpool upgrade` to raise the floor; after that no host can go back".into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_next_step_follows_from_the_floor_and_the_hosts() {
        let step = |floor, hosts: &[(u32, bool)]| {
            let host = |(number, &(level, is_up)): (usize, &(u32, bool))| HostRelease {
                name: format!("hv{number}"),
                is_up,
                version: None,
                release: Release { level, pool: 1 },
            };
            next_step(Release { level: 3, pool: 1 }, floor, &Vec::from_iter(hosts.iter().enumerate().map(host)))
        };
        for (floor, hosts, words) in [
            (0, [(0, false), (0, true)], "all that run (hv1)"),
            (0, [(0, false), (0, false)], "run `blockpool upgrade`, and then start"),
            (1, [(1, true), (2, true)], "the release with level 2 first"),
            (2, [(3, true), (2, true)], "install this version on hv1,"),
            (2, [(2, false), (2, true)], "start hv0 with"),
            (2, [(3, false), (3, true)], "raise the floor"),
            (3, [(3, true), (4, true)], "this command is older"),
        ] {
            assert!(step(floor, &hosts).unwrap().contains(words), "{words}");
        }
        assert_eq!(step(3, &[(3, true), (3, false)]), None);
    }
}
