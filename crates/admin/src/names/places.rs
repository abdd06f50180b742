//! The names of a set's desktops.

use anyhow::{Context, Result};
use blockpool_cluster::etcd::{DesktopSet, Etcd};

/// Where a new disk is to be in a set. Its name is claimed only while the set has that place, so no command that lowers the
/// count meanwhile leaves the disk in no set.
#[derive(Clone, Copy)]
pub(crate) struct Place<'a> {
    pub set: &'a str,
    pub disk: &'a str,
    pub is_persistent: bool,
}

impl Place<'_> {
    /// Fails if the set no longer has it.
    pub async fn in_present_set(&self, etcd: &Etcd) -> Result<DesktopSet> {
        let has_place = |set: &DesktopSet| {
            let both = set.desktops.zip(number_of(self.set, self.disk));
            both.is_some_and(|(desktops, number)| {
                number <= desktops.count && desktops.is_persistent == self.is_persistent
            })
        };
        etcd.desktop_set(self.set).await?.filter(has_place).with_context(|| overtaken(self.set))
    }
}

/// The number's width doesn't depend on the count, so no desktop's name changes when its set grows.
pub(crate) fn disk_name(set: &str, number: u32) -> String {
    format!("{set}-{number:04}")
}

pub(crate) fn number_of(set: &str, disk: &str) -> Option<u32> {
    let number = disk.rsplit_once('-')?.1.parse().ok()?;
    (number > 0 && disk_name(set, number) == disk).then_some(number)
}

pub(crate) fn overtaken(name: &str) -> String {
    format!(
        "another command has changed the set {name} meanwhile; see `blockpool desktops list`, and repeat the one you mean"
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_is_in_one_set_at_most_and_only_by_its_exact_name() {
        assert_eq!(number_of("sales", "sales-0007"), Some(7));
        assert_eq!(number_of("sales", "sales-12345"), Some(12345));
        assert_eq!(number_of("sales-0007", "sales-0007-0001"), Some(1));
        for other in ["sales", "sales-7", "sales-00007", "sales-+007", "sales-0000", "sales-0007-0001", "sales-0007.d"]
        {
            assert_eq!(number_of("sales", other), None, "{other}");
        }
    }
}
