//! Gives an image that is made from a disk that disk's last boot as its trace. Their blocks have the same addresses.

use crate::Operator;
use crate::images::borrow::BORROWED;
use crate::images::warm::ANSWER_WITHIN;
use anyhow::Result;
use blockpool_block::{DiskRecord, VolumeId};
use blockpool_pool::boot_trace::{Boot, DiskBoot, MAX_STEPS, is_boot};
use futures::future::join_all;
use std::time::Duration;
use tokio::time::timeout;

impl Operator {
    /// If no host remembers a boot of the disk, a clone's image lends its trace. Failing that too, nothing is written.
    pub(crate) async fn inherit_trace(&self, image: VolumeId, disk: &DiskRecord) -> Result<()> {
        let ask = async |address| {
            let ask = async { self.contacts.client(address).await.ok()?.boots(disk.id).await.ok() };
            timeout(ANSWER_WITHIN, ask).await.ok().flatten().unwrap_or_default()
        };
        let mut boots = join_all(self.contacts.members().await?.values().map(|host| ask(host.address))).await.concat();
        if let Some(origin) = &disk.origin {
            boots.push(DiskBoot { age: Duration::MAX, steps: self.trace_of(origin).await.unwrap_or_default() });
        }
        boots.retain(|boot| (1..=MAX_STEPS).contains(&boot.steps.len()) && is_boot(&boot.steps, 0));
        let longest = boots.iter().map(|boot| boot.steps.len()).max().unwrap_or(0);
        let last = boots.into_iter().filter(|boot| is_boot(&boot.steps, longest)).min_by_key(|boot| boot.age);
        let Some(DiskBoot { steps, .. }) = last else { return Ok(()) };
        self.create_trace_volume(image).await?;
        self.write_boot_trace(image, &[Boot { reader: BORROWED, steps, is_complete: true }]).await
    }
}
