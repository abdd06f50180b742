# A backup reconnected to a later snapshot

**Found by** a model, as the tester `caveats`.

**How it showed.** A name was given again during a slow backup, the daemon restarted, and the copy was a mix of two snapshots.

**Cause.** QEMU reconnects by name, and nothing kept a snapshot's name from other content.

**Fix.** Before a host serves a snapshot by its plain name, it notes that name on the array. `disk snapshot` gives such a name again only with `--reuse-name`. Asking the hosts for readers was rejected, since a reader may be without a connection for hours. Refusing every used name would break jobs that never read by it. Proxmox's snapshots are not refused, since it has no such option, and a note that a full array can't take is left out.

**Test.** The script [backup-reconnects-to-later-snapshot](../../crates/lab/tests/regressions/proofs/backup-reconnects-to-later-snapshot).

**Cost.** An empty file on the array for each name by which a snapshot was read, and a flush at each such handshake. Pinned names cost nothing.
