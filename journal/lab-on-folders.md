# The lab on disks' folders

The stand-in array knew only volumes. With [the new store](replacing-the-causes.md), a crash of it would have lost no unflushed batch, no fault could have named a disk,
and `stream` alone would have put 16 GiB of segments on the machine's disk.

## Decisions

| Question | Options | Chosen, and why |
|---|---|---|
| How do segments take no space? | Patterns in memory; a thin volume for each file; holes, and a list of patterns beside each file | The list. Memory doesn't outlast the array's restarts. A thin volume has a fixed size and stays open, and a storm makes tens of thousands of files |
| What names a list? | The file's path; its inode and birth | The second. A draft is renamed, and a reopen links files, and the mount sees only inodes |
| What does a crash of the stand-in lose? | Undo unflushed writes at the next start; keep them in memory | Memory, with one block in four written early, as for volumes. A reader of the dead array's folder then sees what was lost too |
| How does a fault name a disk? | A new field for each kind of target; a path | A path: a file, a folder, or `FOLDER/*` for content alone. The last keeps the old trigger "logging hangs, but the disk can still move" |
| Who reads a folder after a scenario? | `disk export`; a third reader of the format; the crate `store`, over the array's unmetered connection | `store`. An export would write 40 GiB for each desktop, and a fleet's machines don't have the array's folder. Each block is compared with the desktop's ledger, which owes nothing to the product. A mistake that the writer and the reader share would pass here, and is left to the format's sample folders |
| How is 0.2.0 played on the slow mount? | Keep the reader of redo logs and the thin copies of them; pass the run to that build's lab | The second. Only its own lab can index its images anyway. On the stand-in its clones are whole volumes, so the old reader's 489 lines are gone |
| What becomes of `move` and `backlog-crash`? | Keep `torture`'s guests and checker for them; judge them by ledgers | Ledgers. They measure a migration's hold and a failover with full buffers. [Their loads changed a little](switch-tests-lab.md), so compare builds with `--programs` |

