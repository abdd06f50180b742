# One unreadable manifest kept every disk down

**How it showed.** The array failed each read of one manifest. `recover` failed each time, so no disk came back.

**Cause.** A read error ended the command, where damage to the same file would have cost one disk.

**Fix.** The file is tried for 5 s, and the marker is read after each failure. If the array works and the file still fails, it counts as damaged: its image or disk is left out with a warning, and its files and saved writes are kept.
If there are several manifests and none can be read, the command still fails.

**Test.** `a_manifest_that_cannot_be_read_costs_only_its_own_disk`, which also gets the disk back with a second recovery.

**Cost.** A file that fails for more than 5 s and then heals takes that second recovery, which closes every VM's disk.

Two more cases have their own pages: [a draft](draft-blocks-recover.md), and [a read that hangs](hung-manifest-blocks-recover.md).
