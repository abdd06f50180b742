//! Tells the pool which images there are, so that it can prewarm them.
//!
//! Only the first host of each pool follows the names in etcd, and its pool passes the list on. It reads them all once, and
//! from then on only their changes.

use super::mailbox::{Event, Mailbox};
use blockpool_block::{Image, ImageId, Incarnation};
use blockpool_cluster::etcd::{Etcd, LiveHost, Named, Roster};
use blockpool_host::ImageList;
use std::collections::{BTreeMap, HashSet};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

/// Hosts that start together have mostly joined by then, so few pages are loaded on a host that won't stay their home.
const AFTER_CHANGE: Duration = Duration::from_secs(3);
const TELL_EVERY: Duration = Duration::from_secs(17);

pub async fn follow(me: Incarnation, etcd: Etcd, mut members: watch::Receiver<Arc<Roster>>, mailbox: Mailbox) {
    loop {
        sleep(AFTER_CHANGE).await;
        if is_first_of_its_pool(me, &members.borrow_and_update()) {
            tell_while_first(me, &etcd, &mut members, &mailbox).await;
        } else if members.changed().await.is_err() {
            return;
        }
    }
}

async fn tell_while_first(me: Incarnation, etcd: &Etcd, members: &mut watch::Receiver<Arc<Roster>>, mailbox: &Mailbox) {
    let Ok((names, revision)) = etcd.read_names(|names: &mut Names, name, named| names.note(name, Some(named))).await
    else {
        _ = timeout(TELL_EVERY, members.changed()).await;
        return;
    };
    let names = Mutex::new(names);
    let names = || names.lock().expect("nothing panics under this lock");
    let tell = async {
        while is_first_of_its_pool(me, &members.borrow_and_update()) {
            mailbox.post(Event::Images(names().images()));
            if let Ok(Err(_)) = timeout(TELL_EVERY, members.changed()).await {
                return;
            }
            sleep(AFTER_CHANGE).await;
        }
    };
    tokio::select! {
        () = tell => {}
        () = etcd.follow_names(revision, |name, named| names().note(name, named)) => {}
    }
}

#[derive(Default)]
struct Names {
    images: BTreeMap<String, Image>,
    /// An image that a disk is about to be reset to counts as having a clone.
    origins: BTreeMap<String, [Option<ImageId>; 2]>,
}

impl Names {
    fn note(&mut self, name: String, named: Option<Named>) {
        self.images.remove(&name);
        self.origins.remove(&name);
        match named {
            Some(Named::Image(image)) => _ = self.images.insert(name, image),
            Some(Named::Disk(disk)) => {
                _ = self.origins.insert(name, [disk.origin, disk.next_origin].map(|it| Some(it?.id)))
            }
            Some(Named::Claimed(_)) | None => {}
        }
    }

    fn images(&self) -> ImageList {
        let cloned = HashSet::<&ImageId>::from_iter(self.origins.values().flatten().flatten());
        let (with_clones, without_clones) = self.images.values().cloned().partition(|image| cloned.contains(&image.id));
        ImageList { with_clones, without_clones }
    }
}

/// A host that doesn't share is a pool by itself.
fn is_first_of_its_pool(me: Incarnation, roster: &Roster) -> bool {
    let staying = || roster.hosts.iter().map(LiveHost::as_member).filter(|member| !member.leaving);
    staying().any(|member| member.id == me && member.unshared)
        || staying().filter(|member| !member.unshared).map(|member| member.id).min() == Some(me)
}
