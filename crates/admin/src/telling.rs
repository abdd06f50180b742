//! The words that commands share.

use anyhow::{Result, bail};
use std::io::Write;

/// Tells the operator of something that a command has done besides what it was asked, or has left undone.
pub(crate) fn notice(text: &str) {
    _ = writeln!(std::io::stdout(), "{text}");
}

/// A command on many disks does all that it can, and fails with one line.
pub(crate) fn first_failure(results: Vec<Result<()>>) -> Result<()> {
    let mut failures = results.into_iter().filter_map(Result::err);
    let Some(first) = failures.next() else { return Ok(()) };
    match failures.count() {
        0 => Err(first),
        others => bail!("{first:#} (and {others} more failed)"),
    }
}

/// "a, b, c and 7 more".
pub(crate) fn some_of<T: AsRef<str>>(names: &[T]) -> String {
    const SHOWN: usize = 5;
    let shown = names.iter().take(SHOWN).map(T::as_ref).collect::<Vec<_>>().join(", ");
    if names.len() > SHOWN { format!("{shown} and {} more", names.len() - SHOWN) } else { shown }
}
