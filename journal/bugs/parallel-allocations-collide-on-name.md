# parallel-allocations-collide-on-name

Found by a model, as tester reports.

**How it showed.** Two Proxmox tasks that allocate a disk for one VM at once, such as two `qm disk import`, choose the same name. One of them fails.

**Cause.** A task chose a name once, and the plug-in takes no lock.

**Fix.** A task that loses a name goes on to the next, and takes no more claims over.

**Test.** [The script](../../crates/lab/tests/regressions/proxmox/parallel-allocations-collide-on-name).

**Cost.** Numbers may have gaps.
