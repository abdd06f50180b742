//! Tells the pool which images there are, so that it can prewarm them.
//!
//! A look reads every name in etcd. So only the first host of each pool does it, and its pool passes the list on.

use super::mailbox::{Event, Mailbox};
use blockpool_block::Incarnation;
use blockpool_cluster::etcd::{Etcd, LiveHost, Named, Roster};
use blockpool_host::ImageList;
use std::collections::BTreeSet;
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
            mailbox.post(Event::Images(images_among(names.into_iter().map(|name| name.named))));
        }
        if let Ok(Err(_)) = timeout(LOOK_EVERY, members.changed()).await {
            return;
        }
    }
}

/// An image that a disk is about to be reset to counts as having a clone.
fn images_among(names: impl Iterator<Item = Named>) -> ImageList {
    let (mut images, mut cloned) = (Vec::new(), BTreeSet::new());
    for named in names {
        match named {
            Named::Image(image) => images.push(image),
            Named::Disk(disk) => cloned.extend(disk.origin.iter().chain(&disk.next_origin).map(|image| image.id)),
            Named::Claimed(_) => {}
        }
    }
    let (with_clones, without_clones) = images.into_iter().partition(|image| cloned.contains(&image.id));
    ImageList { with_clones, without_clones }
}

/// A host that doesn't share is a pool by itself.
fn is_first_of_its_pool(me: Incarnation, roster: &Roster) -> bool {
    let staying = || roster.hosts.iter().map(LiveHost::as_member).filter(|member| !member.leaving);
    staying().any(|member| member.id == me && member.unshared)
        || staying().filter(|member| !member.unshared).map(|member| member.id).min() == Some(me)
}
