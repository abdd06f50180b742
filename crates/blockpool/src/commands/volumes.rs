//! Checking that a volume is where its identity says, and reading one that is given by its path.

use blockpool_array::Array;
use blockpool_block::Volume;
use std::fs::File;
use std::os::unix::fs::FileTypeExt;
use std::path::Path;
use std::time::Duration;
use tokio::time::timeout;

/// One LUN that hangs must not hold up a command's other disks.
const CHECK_WITHIN: Duration = Duration::from_secs(30);

/// Why this machine can't use the volume. A flush succeeds only if the volume's name and its identity lead to the same
/// file, and that is large enough (R19).
pub(super) async fn trouble_with(array: &Array, volume: &Volume) -> Option<String> {
    let flushed = timeout(CHECK_WITHIN, array.sync(volume)).await;
    _ = array.close(&[volume.to_string()]).await;
    flushed.map_or(Some("it doesn't answer".into()), |flushed| flushed.err().map(|error| error.to_string()))
}

/// While anything on this machine holds a device open, the kernel keeps the pages that were read of it, whatever another
/// machine or the array has done to it since.
pub(super) fn open_afresh(path: &Path) -> std::io::Result<File> {
    let file = File::open(path)?;
    if file.metadata()?.file_type().is_block_device() {
        rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?;
    }
    Ok(file)
}
