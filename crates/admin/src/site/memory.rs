//! For `blockpool df`: whether the hosts' memory holds the images' boots.

use crate::Operator;
use crate::disks::list::BOOT_WITHIN;
use anyhow::Result;
use blockpool_block::Image;
use blockpool_cluster::links::HostStatus;
use futures::future::join_all;
use serde::Serialize;
use tokio::time::timeout;

#[derive(Debug, Serialize)]
pub struct Memory {
    /// False if a host has no room for them all. None if they may fit, but some host that answers lacks a part.
    pub holds_all_boots: Option<bool>,
    /// Those that answer.
    pub hosts: Vec<HostMemory>,
    /// Those that every host is to keep.
    pub boots: Vec<BootMemory>,
    /// The distinct content in the hosts' caches, summed over the hosts.
    pub cached_bytes: u64,
    /// At least so much more would be needed if each disk had a cache of its own.
    pub saved_by_deduplication_bytes: u64,
}

#[derive(Debug, Serialize)]
pub struct HostMemory {
    pub name: String,
    /// What it keeps for boots. A block that several images have counts once.
    pub boot_bytes: u64,
    /// The most that it may keep for them. None if it is too old to say.
    pub room_bytes: Option<u64>,
    /// None also while it is loading them.
    pub holds_all_boots: Option<bool>,
}

#[derive(Debug, Serialize)]
pub struct BootMemory {
    pub image: String,
    pub bytes: u64,
    /// As in `image list`.
    pub in_pool_percent: u32,
    pub on_hosts_percent: u32,
}

impl Operator {
    pub(crate) async fn memory(&self, images: &[Image]) -> Result<Memory> {
        let survey = self.contacts.survey().await?;
        let answering = survey.answering();
        let boot_of = async |image: &Image| {
            let boot =
                timeout(BOOT_WITHIN, self.boot_in_pool(image, &answering)).await.ok()?.ok()?.filter(|it| it.is_kept)?;
            let (in_pool_percent, on_hosts_percent) = (boot.percent, boot.percent_on_hosts);
            Some(BootMemory { image: image.volume.to_string(), bytes: boot.bytes, in_pool_percent, on_hosts_percent })
        };
        let mut hosts = Vec::from_iter(survey.answers().map(HostMemory::of));
        hosts.sort_by(|a, b| a.name.cmp(&b.name));
        let boots = Vec::from_iter(join_all(images.iter().map(boot_of)).await.into_iter().flatten());
        let are_loaded = boots.iter().all(|boot| boot.on_hosts_percent == 100);
        let says = |verdict| hosts.iter().any(|host| host.holds_all_boots == verdict);
        let pools = || survey.answers().map(|status| &status.host.pool);
        let cached = |pool: &blockpool_pool::Stats| pool.kept_bytes.saturating_add(pool.local_copy_bytes);
        Ok(Memory {
            holds_all_boots: match says(Some(false)) {
                true => Some(false),
                false => (says(Some(true)) && !says(None) && are_loaded).then_some(true),
            },
            boots,
            cached_bytes: pools().map(cached).fold(0, u64::saturating_add),
            saved_by_deduplication_bytes: pools()
                .map(|pool| cached(pool) as f64 * (pool.dedup_ratio - 1.0).max(0.0))
                .sum::<f64>() as u64,
            hosts,
        })
    }
}

impl HostMemory {
    fn of(HostStatus { name, host, .. }: &HostStatus) -> HostMemory {
        let (pool, room_bytes) = (&host.pool, Some(host.pool.resident_limit_bytes).filter(|bytes| *bytes > 0));
        let can_tell = pool.lacks_room_for_boots || room_bytes.is_some() && !pool.is_pulling_boots;
        let holds_all_boots = can_tell.then_some(!pool.lacks_room_for_boots);
        HostMemory { name: name.clone(), boot_bytes: pool.resident_bytes, room_bytes, holds_all_boots }
    }
}
