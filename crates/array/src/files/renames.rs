//! On which mounts a rename is a compare-and-swap (D9, journal/folder-operations.md).

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Renames {
    /// The server decides each, and commits it before it answers.
    OnNfs,
    /// Durable once the folder has been synced.
    Atomic,
    /// With the reason, and what to do.
    Unsafe(&'static str),
}

impl Renames {
    /// The arguments are as in proc_pid_mountinfo(5).
    pub fn of(file_system: &str, options: &str) -> Renames {
        let has = |option: &str| options.split(',').any(|listed| listed == option);
        match file_system {
            "nfs" | "nfs4" if has("softreval") => Renames::Unsafe(
                "it is mounted `softreval`, so a disk could seem to have an owner that it has lost; mount it without",
            ),
            "nfs" | "nfs4" => Renames::OnNfs,
            "cifs" | "smb3" => Renames::Unsafe("on SMB two hosts can win the same rename; use NFS"),
            "fuse.glusterfs" => Renames::Unsafe("on GlusterFS two hosts can win the same rename; use NFS"),
            _ => Renames::Atomic,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn mounts_that_cannot_swap_a_name_are_refused() {
        assert_eq!(Renames::of("nfs4", "rw,vers=4.2,hard"), Renames::OnNfs);
        assert_eq!(Renames::of("ext4", "rw"), Renames::Atomic);
        for (file_system, options) in [("nfs", "rw,softreval,hard"), ("cifs", "rw,hard"), ("fuse.glusterfs", "rw")] {
            assert!(matches!(Renames::of(file_system, options), Renames::Unsafe(_)), "{file_system} {options}");
        }
    }
}
