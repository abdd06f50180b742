# short-pause-spends-whole-reserve

Found by a model that tested writes.

**How it showed.** On a full array, a daemon's pause of a second used up the reserve for good. No trim freed room after that.

**Cause.** The peer's spare copy spent every file, failed, kept its part and took any room that appeared.

**Fix.** A spare copy is begun only if it seems to fit, and leaves the reserve's last 2 MiB. One that is refused deletes its files. The next has a new serial number, comes 10 s later at the earliest, and only if the owner is still silent.

**Test.** `crates/lab/tests/regressions/late_writes/short-pause-spends-whole-reserve`, and `reserve::spare_copies_leave_trims_the_reserve_that_they_need` in `crates/disk/tests/hosts`.

**Cost.** The fit is judged before compression, so a copy that would only just fit is not made. A rescue still spends all and keeps its part, since it may be the last copy.
