//! Names for new volumes. Proxmox gives a destroyed VM's number to the next, and no lock keeps its tasks apart here.

use super::volume::{Kind, StorageId, VmId, Volume, VolumeName};
use anyhow::{Result, bail};
use blockpool_admin::{Operator, Readers, is_lost_name};

/// Makes a volume under the VM's lowest name that will do.
///
/// Nothing tells an interrupted task's claim from a living one's. So each task clears the claims that it meets until it
/// has itself lost one, and from then on passes over them.
pub async fn make_numbered(
    operator: &Operator,
    storage: &StorageId,
    owner: VmId,
    make: impl AsyncFn(&Volume) -> Result<()>,
) -> Result<VolumeName> {
    let mut has_rival = false;
    for number in 0.. {
        let volume = storage.volume(VolumeName::numbered(owner, number));
        let attempt = async {
            if !has_rival {
                operator.settle_half_made(&volume.stored()).await?;
            }
            if is_free(operator, &volume).await? { make(&volume).await.map(|()| true) } else { Ok(false) }
        };
        match attempt.await {
            Ok(true) => return Ok(volume.name),
            Ok(false) => {}
            Err(error) if is_lost_name(&error) => has_rival = true,
            Err(error) => return Err(error),
        }
    }
    unreachable!("there are more numbers than names")
}

/// For a name that Proxmox dictates. A host that is down must not keep it from making VMs.
pub async fn ensure_has_no_reader(operator: &Operator, volume: &Volume) -> Result<()> {
    if let Readers::On(place) = operator.readers_of_former(&volume.stored()).await? {
        bail!("a reader of an earlier volume {volume} would reconnect to the new one; end {place} first");
    }
    Ok(())
}

/// A VM's volume gets its twin's name when the VM becomes a template.
async fn is_free(operator: &Operator, volume: &Volume) -> Result<bool> {
    let twin = volume.storage.volume(volume.name.as_kind(Kind::Template));
    Ok(operator.find_name(&volume.stored()).await?.is_none()
        && operator.find_name(&twin.stored()).await?.is_none()
        && operator.readers_of_former(&volume.stored()).await? == Readers::None)
}
