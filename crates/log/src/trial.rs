//! Chooses among rival policies while they are being compared. To be removed with the losers.

use std::sync::LazyLock;

static CHOSEN: LazyLock<String> = LazyLock::new(|| std::env::var("BLOCKPOOL_WRITE_TRIAL").unwrap_or_default());

pub(crate) fn is(policy: &str) -> bool {
    CHOSEN.split(',').any(|chosen| chosen == policy)
}
