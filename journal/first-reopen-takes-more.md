# A disk's first reopen gave up damage that nobody had seen

**How it showed.** A drain said that a redo log had no readable note, which would cost nothing that was drained. Before the operator's `disk reopen`, an old copy of it was put back. The command applied
that, lost drained writes, and said so only afterwards.

**Found by** the author of [the fix for a repeated reopen](reopen-by-name-takes-more.md), who listed it as what that left.

**Cause.** Only a disk that had just been reopened, and had a logged mark, needed its damage reported first.

**Fix** (R28). Every disk needs that, with `--all` too. A drain or a reopen that meets damage prints a line for the disk and notes it in etcd. A reopen that finds another note or none changes nothing, and fails.
A redo log that is missing and one that can't be read count as the same, since its owner calls both unreadable.

| Option | Why not |
|---|---|
| An option that names the loss | Every procedure and every hint would need it, for about ten kinds of damage |
| `status` and `disk list` make the note too | Monitoring runs them all the time, and nobody reads that |

**Test.** The known issues' script `first-reopen-takes-more`. Five tests of `redo_logs::damage` and two cases of `interrupted_commands` had only waited for the state. They now expect one refusal first, and then
check what they did before. Another accepted a first run that succeeded, and no longer does. Where `interrupted_commands` loses etcd, and the note with it, it follows the command's advice to run it again.

**Cost.** One more run, if only `status` had shown the damage, or if etcd has been lost since. A drain that meets damage prints one more line.
