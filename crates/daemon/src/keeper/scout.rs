//! Finds etcd by way of the array, for a host whose endpoints lead nowhere, or to an etcd that a recovery has replaced.
//!
//! Members run on hosts, and the array lists those. The marker says which cluster the right etcd holds.

use blockpool_array::notices::Notices;
use blockpool_array::{Array, ArrayConfig};
use blockpool_block::ClusterId;
use blockpool_cluster::etcd::{Census, Quorum};
use blockpool_cluster::tls::Credentials;
use blockpool_config::{Config, Managed};
use futures::future::join_all;
use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;
use tokio::sync::{mpsc, watch};
use tokio::time::sleep;

/// Each look costs the array a listing, and every host looks.
const LOOK_EVERY: Duration = Duration::from_secs(5);

/// What came of the keeper's last census.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Contact {
    Lost,
    /// An etcd that waits for `init` or `recover` holds no cluster yet.
    With(Option<ClusterId>),
}

/// It runs beside the keeper's rounds, which must go on while the array hangs.
pub async fn run(
    at_start: &ArrayConfig,
    config_file: &Path,
    credentials: &Credentials,
    contact: watch::Receiver<Contact>,
    finds: mpsc::Sender<Census>,
) {
    loop {
        sleep(LOOK_EVERY).await;
        // The array may have been given another mount point.
        let array = Array::new(Config::load(config_file).as_ref().map_or(at_start, |now| &now.array), None);
        let last = *contact.borrow();
        let is_astray = match last {
            Contact::Lost => true,
            Contact::With(Some(cluster)) => Notices::new(array.clone(), cluster).has_ended().await == Ok(true),
            Contact::With(None) => false,
        };
        if is_astray && let Some(census) = find_etcd(&array, credentials).await {
            _ = finds.try_send(census);
        }
    }
}

/// Gives the census of the etcd that holds the marker's cluster.
pub async fn find_etcd(array: &Array, credentials: &Credentials) -> Option<Census> {
    let cluster = array.read_marker().await.ok()??;
    let daemons = Notices::new(array.clone(), cluster).signed_in().await.ok()?;
    let urls = BTreeSet::from_iter(daemons.iter().map(|daemon| Managed::client_url_at(daemon.address.ip())));
    let ask = async |url| Quorum::new(vec![url], credentials).census(None, None).await.ok();
    let answers = join_all(urls.into_iter().map(ask)).await.into_iter().flatten();
    answers.filter(|census| census.cluster == Some(cluster)).max_by_key(|it| (it.voters().count(), it.revision))
}
