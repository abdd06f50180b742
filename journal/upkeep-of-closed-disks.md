# Upkeep of closed disks

D6 says that closed disks get cleaned too, and D13 that an adopted volume is fingerprinted in idle time. The first core did that by opening the disk.
But an open disk needs a reopen after a power cut, and P36 promises that a drained disk with no VM never does. Fingerprinting a large volume would have left it exposed for hours.

| Option | Against |
|---|---|
| Open the disk | Breaks P36 |
| A drain finishes all upkeep before it closes the disk | It would wait for optional work, for ever on a full array. A disk that was closed at a shutdown would still need opening |
| A third kind of head, with an owner that takes no writes | Takers and readers would need a new case |
| **Rename from closed to closed** | One rename for each job, and a job that loses the race is wasted |

This is rule S14. Each step has an epoch of its own and writes one checkpoint, which counts by becoming the next head's base. A taker never needs to know: the base is all of the disk, as for any closed head.

The code was written before the model was changed, and not after. The model then agreed: 1,131,206 states with three takeovers, and 7,327,415 with a home volume.
Its planted bug `tidy_counts_on_flush` deletes what the base needs within 11 steps. The model's other cases were not run again, since they don't reach the new steps.

`crates/disk/tests/hosts/upkeep.rs` cuts the power every 5 ms of a tidy, and starts a VM at each moment of one. A VM on the same host shares the tidier's session, so no fence stops the tidier's writes.
Any other takeover on that host therefore ends the tidier's turn before it asks whether the session is quiet.

The head has a flag, `needs_upkeep`, so that a sweep finds such disks in etcd without reading any folder.

A tidy first checks that the base's files have their lengths. Without that it took new epochs on a folder that old files had been laid over, and the right copy of that folder then counted as old.
The check is left out just after a reopen, which has given that copy up. A disk that keeps such damage later gets its upkeep only while it is open.
