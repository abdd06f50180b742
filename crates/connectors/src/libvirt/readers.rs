//! A guest has cached what it has read by a plain name, but the QEMU that resumes its memory is a new reader (D16).

use super::domain::Domain;
use crate::manager::background::log;
use crate::manager::site::Site;
use anyhow::{Result, bail};
use std::time::Duration;
use tokio::time::timeout;

/// Outlasts the wait for a silent host.
const FIND_OUT_WITHIN: Duration = Duration::from_secs(15);

/// Only a proven change is refused, since VMs must be able to leave a host whose daemon is down.
pub async fn ensure_can_migrate(site: &Site, domain: &Domain) -> Result<()> {
    let (vm, exports) = (&domain.uuid, site.shared_by(domain));
    if exports.is_empty() {
        return Ok(());
    }
    let search = async { site.operator().await?.outdated_reader(vm, &exports).await };
    match timeout(FIND_OUT_WITHIN, search).await.unwrap_or_else(|elapsed| Err(elapsed.into())) {
        Ok(None) => {}
        Ok(Some(source)) => bail!(
            "{} has other content than when the VM opened it, as {source}, and the guest would mix the two; unplug it \
             from the VM first, or stop the VM to move it",
            source.reader.export
        ),
        Err(error) => log(&format!("can't tell whether what VM {vm} only reads has been replaced: {error:#}")),
    }
    Ok(())
}
