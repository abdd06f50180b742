# slow-copy-outlasts-many-runs

**Found** by the model that fixed [slow-copy-outlasts-reset](slow-copy-outlasts-reset.md), of which it is the rest: more than 16 epochs write and end while one folder is being copied.

**Cause.** The only sign that an epoch has written is a file, and a copy that lacks it looks like a sound snapshot of an epoch that has not.

**Fix.** The sign is turned round. A taker makes `EPOCH.begun` before it renames the head to an open one, and the owner deletes that with the epoch's first record. A copy of an `h3-` head with neither is refused.

| Option | Against |
|---|---|
| Keep every `.epoch` file | Folders grow for ever |
| Make the file after the rename | A sound snapshot from between the two is refused. With 4,000 desktops that start, some disk often is in that state |
| Make the takeover depend on the file | A full array, or one whose files hang, would stop failovers |
| A head bit that says whether the file was made | Where it wasn't, the bug stays |
| Spend the array's reserve on it | Without inodes, 16 starts would use up what rescues and `recover` need |
| **Wait half a second for it, beside the copying of the log, and try again every 10 s** | A snapshot of an array that takes no new file needs `--allow-older` for disks that are open and have logged nothing |

**Cost.** Two ops for each open epoch. The 16 remembered `.epoch` files are one again.

**Test.** The script of this name, which fails at 413b4366.
