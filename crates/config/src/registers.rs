//! Where a machine looks up a certificate that is new to it.

use crate::Managed;
use blockpool_array::notices::Notices;
use blockpool_array::{Array, ArrayConfig};
use blockpool_cluster::etcd::Holding;
use blockpool_cluster::tls::{Records, Register};

/// Every certificate is recorded there before its key is first used.
pub fn on_array(config: ArrayConfig) -> Register {
    Register::new(move || {
        let array = Array::new(&config, None);
        async move { read_array(array).await.unwrap_or_default() }
    })
}

async fn read_array(array: Array) -> Option<Records> {
    let notices = Notices::new(array.clone(), array.read_marker().await.ok()??);
    let issued = notices.certificates().await.ok()?.iter().filter_map(|it| Some(Holding::parse(it)?.serial)).collect();
    Some(Records { issued, revoked: notices.revocations().await.ok()?.into_iter().collect() })
}

/// The service `blockpool-etcd` copies etcd's lists there.
pub fn on_own_disk(managed: Managed) -> Register {
    Register::new(move || {
        let managed = managed.clone();
        let read = move || Records { issued: managed.issued_serials(), revoked: managed.revoked().unwrap_or_default() };
        async { tokio::task::spawn_blocking(read).await.unwrap_or_default() }
    })
}
