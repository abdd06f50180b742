# second-recovery-forgets-stuck-daemons

**Found** by a model, as tester admin. A second recovery knows nothing of daemons that the first one left stuck with their logs. It says that none runs, and the reopen that it advises gives up their acknowledged writes.

**Cause,** at 3bd29fad. `recover` signed only the silent daemons in to the new cluster, and not those that were still leaving.

**Fix.** It signs all of them in as soon as it has taken the array, and signs out those that it then sees leave.

**Test.** The script `second-recovery-forgets-stuck-daemons`.

**Cost.** Two more small changes on the array for each daemon in a recovery.
