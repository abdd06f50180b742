# mapped-writer-goes-unnoticed

**Found** by a model, as a tester. A program writes a file through a shared mapping, has closed its handle, and stalls. `image import` takes the file, and the image has zeros for the rest.

That breaks P50: operations.md says that a file is refused while a program on this machine has it open for writing.

**Cause.** `ensure_no_writer` looks only at `/proc/PID/fd`, and not at `/proc/PID/maps`.

**Open.** The script of this name shows it. Nothing was built. `/proc/PID/maps` has the fact, but reading it can wait for a process that is stuck on a hung mount, so that needs a time limit.
A read lease sees mappings too, but [can't leave out the daemons or the caller](slowly-arriving-file-is-adopted.md).
