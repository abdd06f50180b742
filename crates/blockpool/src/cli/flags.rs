//! From a flag on the command line to the choice that a command takes.

use blockpool_admin::{Content, Force};

pub(crate) fn forced(force: bool) -> Force {
    if force { Force::Yes } else { Force::No }
}

pub(crate) fn content(as_is: bool) -> Content {
    if as_is { Content::AsItIs } else { Content::RawOnly }
}
