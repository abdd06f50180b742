//! Earlier versions didn't note which file a release had left, and took whatever had its name for that one (R33).

use crate::notice;
use anyhow::Result;
use blockpool_array::{Array, former_names};
use std::fs;
use std::path::Path;

/// Notes the files that have those names now. It only warns if it fails, since nothing is lost then.
pub(super) async fn note_released_volumes(array: &Array, folder: &Path) {
    if let Err(why) = try_to_note(array, folder).await {
        notice(&format!("adopting a volume that was released before the upgrade may need --reuse-name: {why:#}"));
    }
}

async fn try_to_note(array: &Array, folder: &Path) -> Result<()> {
    let (former, mut outcome) = (former_names::All::read(array).await?, Ok(()));
    for entry in fs::read_dir(folder)? {
        if let Ok(name) = entry?.file_name().into_string()
            && former.was_any_released(&name)
        {
            outcome = outcome.and(former_names::presume_heir(array, &name).await);
        }
    }
    Ok(outcome?)
}
