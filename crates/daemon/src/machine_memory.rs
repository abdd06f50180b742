//! Refuses a `host.memory` that the machine can't give. The kernel would kill the daemon once its cache had filled.

use anyhow::ensure;
use bytesize::ByteSize;
use procfs::process::Process;
use procfs::{Current, Meminfo};
use std::path::Path;

/// What the daemon may take on top of `host.memory`, by docs/sizing.md.
const ALLOWANCE_BYTES: u64 = 48 << 20;

pub fn check(memory_bytes: u64) -> anyhow::Result<()> {
    let groups = Process::myself().and_then(|me| me.cgroups()).into_iter().flatten();
    let of_group = groups.filter_map(|group| limit_of_group(Path::new("/sys/fs/cgroup"), &group.pathname)).min();
    let of_machine = Meminfo::current().ok().map(|memory| memory.mem_total);
    for (limit_bytes, whose) in [(of_machine, "this machine has"), (of_group, "its control group allows")] {
        let Some(limit_bytes) = limit_bytes else { continue };
        ensure!(
            memory_bytes.saturating_add(ALLOWANCE_BYTES) <= limit_bytes,
            "host.memory is {} and the daemon needs {} more, but {whose} only {}; lower host.memory",
            ByteSize(memory_bytes),
            ByteSize(ALLOWANCE_BYTES),
            ByteSize(limit_bytes)
        );
    }
    Ok(())
}

/// The lowest on the way from a group of cgroup v2 to the root. A group without one says `max`.
fn limit_of_group(root: &Path, group: &str) -> Option<u64> {
    let limit = |group| std::fs::read_to_string(root.join(group).join("memory.max")).ok()?.trim().parse().ok();
    Path::new(group.trim_start_matches('/')).ancestors().filter_map(limit).min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_group_is_bound_by_the_lowest_limit_above_it() {
        let root = tempfile::tempdir().unwrap();
        std::fs::create_dir_all(root.path().join("a/b/c")).unwrap();
        assert_eq!(limit_of_group(root.path(), "/a/b/c"), None);
        for (group, limit) in [("", "9\n"), ("a", "5\n"), ("a/b", "7\n"), ("a/b/c", "max\n")] {
            std::fs::write(root.path().join(group).join("memory.max"), limit).unwrap();
        }
        assert_eq!(["/a/b/c", "/"].map(|group| limit_of_group(root.path(), group)), [Some(5), Some(9)]);
    }
}
