# dead-tcp-reader-fails-next-backup

**Found** by a model, as tester newvms. A reader over TCP is cut off by a daemon's orderly restart, and ends. After the disk's next reset, however much later, a new reader from that machine is told the old size and gets I/O errors.

**Cause.** Nothing ends the note of a reader with no process, short of a reboot. `outdated_reading` (daemon/src/users/mod.rs) takes any caller from that address for it. Only a full connection that hangs up removes the note, and a question for the size doesn't. See also neighbour-lets-tcp-reader-mix.

**Half fixed.** The wrong size and the unexplained errors are gone: the handshake is refused, and names the command that ends the note. tcp-reader-is-awaited-until-detached shows that.

**Open.** The refusal itself, which now lasts until that command, and also follows a reader that had come back and finished. The script of this name shows it.
The host can't tell this scene from [that of a living reader](neighbour-lets-tcp-reader-mix.md), whose page has the options. [A new opening and a reconnection send the same bytes](returned-tcp-reader-is-awaited-for-ever.md).
