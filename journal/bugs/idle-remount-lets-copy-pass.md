# idle-remount-lets-copy-pass

**Found** by a model, as a tester. While a host is away, the array is mounted anew on the others, which are idle. Later their paths come to lead to a copy, while that mount still works.
They answer durable flushes from the copy, and after a power cut the array lacks those writes. Without the earlier remount they wait.

That breaks P27 and R19. It is what [absent-host-lets-two-log-into-copy](absent-host-lets-two-log-into-copy.md) has left.

**Cause.** By reading: the first host to see the new mount gets `NobodyKnows`, and holds no other trial while it is idle. `Trials::compare` makes no comparison with a former directory that is neither confirmed nor agreed.
Whether the script shows it depends on which host sees the mount first.

**Fix.** A daemon compares a new directory with any former one that is not itself in doubt, proven or not.

**Test.** The script of this name.

**Cost.** Hosts that had taken a copy for a new mount, and are then led back to the array while a host is away, wait for that host or its fence.
