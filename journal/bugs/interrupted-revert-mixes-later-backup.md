# interrupted-revert-mixes-later-backup

**Found** by a model, as tester newcore. A revert is interrupted while the array's writes stall. A backup that begins afterwards succeeds, as part disk and part snapshot.

**Cause.** `content_since` changes at `Aim::Clear`, so a reader that connects in that epoch is held back only by `awaits_replacement` (crates/disk/src/state/disk.rs).
That goes by `replacers`, which falls as soon as the command is cancelled. But `Logger::alter` (procedures/logging.rs) is still inside `writer.change`, and raises the mark when that returns.

**Fix.** The owner's `is_replacing` is set before each try is written, and not only after it. So reads wait for the try, also if its command has gone.

**Test.** The script of this name.

**Cost.** Reads of that disk wait for as long as the write hangs.
