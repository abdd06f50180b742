# One bad bit cost a disk all its saved writes

**How it showed.** In a review of [saved logs](etcd-lost-after-a-move.md). After `recover`, a disk's file was the only home of its last writes until the reopen, which may be days later. With one bit flipped the disk waited,
and could only give all of them up.

**Cause.** The file had one copy of each page, and a part of a log is no state that the disk had.

**Fix.** The second half of the file is a copy of the first. The takeover, `disk reopen` and `disk restore` take each page from either.

**Test.** `a_bad_bit_in_a_disks_saved_log_costs_nothing`.

**Cost.** A disk's file is twice as large.

**What is left.** In a file of a few blocks the two copies are neighbours. A daemon's own file has no second copy: it lasts for seconds, and damage to it counts as the loss of that host.
