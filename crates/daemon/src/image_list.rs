//! Tells the pool which images there are, so that it can prewarm them.
//!
//! A look reads every name in etcd. So only the first host of each pool does it, and its pool passes the list on.

use super::mailbox::{Event, Mailbox};
use blockpool_block::Incarnation;
use blockpool_cluster::etcd::{Etcd, LiveHost, Named, Roster};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

/// Hosts that start together have mostly joined by then, so few pages are loaded on a host that won't stay their home.
const AFTER_CHANGE: Duration = Duration::from_secs(3);
const LOOK_EVERY: Duration = Duration::from_secs(17);

pub async fn follow(me: Incarnation, etcd: Etcd, mut members: watch::Receiver<Arc<Roster>>, mailbox: Mailbox) {
    loop {
        sleep(AFTER_CHANGE).await;
        if is_first_of_its_pool(me, &members.borrow_and_update())
            && let Ok(names) = etcd.names().await
        {
            let images = names.into_iter().filter_map(|name| match name.named {
                Named::Image(image) => Some(image),
                _ => None,
            });
            mailbox.post(Event::Images(images.collect()));
        }
        if let Ok(Err(_)) = timeout(LOOK_EVERY, members.changed()).await {
            return;
        }
    }
}

/// A host that doesn't share is a pool by itself.
fn is_first_of_its_pool(me: Incarnation, roster: &Roster) -> bool {
    let staying = || roster.hosts.iter().map(LiveHost::as_member).filter(|member| !member.leaving);
    staying().any(|member| member.id == me && member.unshared)
        || staying().filter(|member| !member.unshared).map(|member| member.id).min() == Some(me)
}
