//! Checking that a volume is where its identity says.

use blockpool_array::Array;
use blockpool_block::Volume;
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
