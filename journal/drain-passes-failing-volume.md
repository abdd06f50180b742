# A drain succeeded although the volume only gave errors, or was a LUN that had gone

Suspected by a reviewer of [the drain's last look](drain-passes-lost-volume.md), and then reproduced.

**How it showed.** All of a disk's writes were applied. Then the array failed each request to its volume, or its LUN went away. `drain` succeeded, against P27.

**Cause.** The look read nothing of the volume. And it took an error, or a link that leads nowhere, for a trouble of the command's machine alone.

**Fix** (`commands/drain.rs`). The look also reads the volume's first block, or else its last. If the command's machine can't, it asks the disk's owner to look, and then all running hosts.
If none can within 30 s, the drain fails. A linked clone's image is treated alike.

**Tests.** `regressions/operating/drain-passes-failing-volume` and `drain-passes-unseen-lun`.

**Cost.** One read for each disk and drain. Commands have a new question for hosts, in protocol 13. On a machine that can't see a LUN, `drain` now fails while no host runs.
