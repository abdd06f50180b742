# slowly-arriving-file-is-adopted

**Found** by a model, as a tester. `disk adopt` takes a file that is being downloaded at 1 MiB a second. The disk has only its beginning, and `status` and `disk check` find nothing wrong.

That breaks P15. The fix of [arriving-file-is-adopted-in-place](arriving-file-is-adopted-in-place.md) admits that a stalled writer goes unnoticed, but a quarter of a second is enough.

**Cause.** A plain adoption reads almost nothing, so it is over between two writes.

**Fix.** Every adoption and import looks through `/proc` for a program that has the file open for writing, and names it (`commands/writers.rs`).
The command's own callers don't count, so a script may import a temporary file that it still holds. Nor do blockpool's processes, which keep a released volume open for a while.

| Option | Why not |
|---|---|
| A read lease, which the kernel refuses while a file is open for writing | It can't leave out the callers or the daemons, names nobody, and NFS 4 refuses it whenever the client has no delegation |
| Wait until the file has been still for some seconds | A download can stall for longer, and every ordinary adoption would wait |

**Test.** The script of this name, and `stalled-download-is-taken-for-whole` for all four commands and for the ordinary work that must go on.

**Cost.** One pass over the machine's open files. A finished file is refused while another program still has it open for writing.

**What no command can know.** A writer on another machine, or one that closes the file between pieces, leaves nothing that tells its pause from its end. It is noticed only if it writes during the command.
