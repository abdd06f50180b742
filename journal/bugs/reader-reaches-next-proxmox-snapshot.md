# reader-reaches-next-proxmox-snapshot

**Found** by a model, as tester guests. Proxmox replaces a snapshot under its reader. After a daemon's restart the reader goes on in the later one.

**Cause.** That of reader-reconnects-across-revert.

**Fix.** The same: the reader's note names its snapshot, and it gets only errors from another.

**Test.** The script of this name.

**Cost.** None is known.
