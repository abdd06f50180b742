//! Writable disks: heads, takeover, commit, leases and attachments.
