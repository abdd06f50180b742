# power-cut-steps-wait-for-other-vms

**Found by** a model, as the tester `admin`. After a power cut of some hosts, the manual's loop before the reopen never ended while any other VM ran.

**Cause.** It waited for every disk to be waiting or clean, and one with a VM is neither.

**Fix.** It passes over disks that have a client.

**Test.** The script power-cut-steps-wait-for-other-vms.

**Cost.** None.
