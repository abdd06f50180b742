# After a parting, one more change of hosts made a disk wait for the dead owner's fence

**How it showed.** etcd and a disk's owner died, and the other hosts were shut down, so the peer left a parting log. The site started again without that owner. The new owner's first batch was held up, and the VM
started on another host, which took the disk after about 8 s. The disk then waited, also once the array worked again, until `blockpool fence host-0 --powered-off`. A redo log that is full for 10 s does the same.
So does a kill of the new owner at any moment of that batch. Nothing is lost. Before [the fix for parted writes](second-cut-loses-parted-writes.md) the disk was served in all three cases.
Found by a tester of that fix.

**Promise.** P38: a dead owner's disks are served with no fence. P37, and P26: all goes on once there is room.

**Cause.** The owner set the flag *fence first* to log the parted writes before step 5. A takeover that found the flag fenced everyone (R23), also owners from before the flag.

**Fix.** The record names the epoch that set the flag without the fences (`Record::flagged_in`), and has 0 after a reopen, after the fences, and if an older version wrote it. A takeover waits only for the owners from that epoch on.
A later owner sets the flag anew before it writes under it. Otherwise it could fence the first owner without a swap and go on in that one's ring, which its own successor would take for contested and follow only to the mark.

**Cost.** A new field in the record, and so in the messages that carry one. One more swap for an owner that finds such a flag and has to log before step 5.

**Tests.** `regressions/without_etcd/kill-after-parting-waits-for-fence`, and `parted_writes_are_served_if_the_next_owner_is_killed_…` in `corners/shutdown.rs`.
