# new-address-frees-running-disks

**Found by** a model, as the tester `admin`. While a host got a new address by the manual's steps, `disk delete --force` deleted the disk of a VM that ran there.

**Cause.** Those steps forget the host, and a forgotten host's silence was taken for the end of its VMs.

**Fix.** Only a report that the host is off ends them.

**Test.** The script new-address-frees-running-disks.

**Cost.** The attached disks of a host that is gone need `fence --powered-off`, or a detach, before a forced delete, reset or revert. Starts are as before.
