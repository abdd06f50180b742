//! How long a read lease lasts (R9).

use std::time::Duration;

/// How long the giver of a read lease waits before it answers a seal (R9).
pub(crate) const LEASE_GIVEN: Duration = Duration::from_millis(1000);
/// How long the owner relies on it. The difference covers clocks whose rates differ by a tenth.
pub(crate) const LEASE_HELD: Duration = Duration::from_millis(900);
