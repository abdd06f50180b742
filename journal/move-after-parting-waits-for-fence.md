# After a parting, one more change of hosts makes a disk wait for the dead owner's fence (open)

**How it showed.** etcd and a disk's owner died, and the other hosts were shut down, so the peer left a parting log. The site started again without that owner. The new owner's first batch was held up, and the VM
started on another host, which took the disk after about 8 s. The disk then waited, also once the array worked again, until `blockpool fence host-0 --powered-off`. A redo log that is full for 10 s does the same.
So does a kill of the new owner at any moment of that batch. Nothing is lost. Before [the fix for parted writes](second-cut-loses-parted-writes.md) the disk was served in all three cases.
Found by a tester of that fix.

**Promise.** P38: a dead owner's disks are served with no fence. P37, and P26: all goes on once there is room.

**Cause.** The owner sets the flag *fence first* to log the parted writes before step 5. A takeover that finds the flag fences everyone (R23), also owners from before the flag.

**A fix to try.** Record the epoch that set the flag, with 0 for a reopen and for an older record. A takeover then waits only for the owners from that epoch on, since only they can have written under the flag,
and treats the earlier ones as R23 does otherwise. That has not been built, and needs the simulator.

The fix for parted writes stays, since its bug lost data.

**Test.** `known_issues/kill-after-parting-waits-for-fence` is expected to fail.
