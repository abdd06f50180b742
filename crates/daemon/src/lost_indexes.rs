//! Has an image's index written again when this host's reads keep waiting for it (R13).

use super::mailbox::{Event, Mailbox};
use blockpool_block::{ImageId, Incarnation};
use blockpool_config::Config;
use std::time::{Duration, Instant};
use tokio::time::sleep;

const LOOK_EVERY: Duration = Duration::from_secs(5);
/// A repair may read a whole image, only to find that it has changed. So a failed one rests this many times as long.
const REST_FACTOR: u32 = 20;

/// It blocks, on a thread of the daemon's runtime.
pub type MendIndex = fn(&Config, Incarnation, ImageId) -> anyhow::Result<()>;

pub async fn watch(config: Config, me: Incarnation, mailbox: Mailbox, mend: MendIndex) {
    let mut before = Vec::new();
    loop {
        sleep(LOOK_EVERY).await;
        let Some(snapshot) = mailbox.ask(Event::Snapshot).await else { return };
        let awaited = Vec::from_iter(snapshot.status.host.pool.images_awaiting_index);
        for &image in awaited.iter().filter(|image| before.contains(*image)) {
            let (config, began) = (config.clone(), Instant::now());
            if let Ok(Err(error)) = tokio::task::spawn_blocking(move || mend(&config, me, image)).await {
                tracing::warn!("can't write a lost index again: {error:#}");
                sleep(began.elapsed() * REST_FACTOR).await;
            }
        }
        before = awaited;
    }
}
