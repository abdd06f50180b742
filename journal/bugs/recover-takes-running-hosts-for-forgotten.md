# recover-takes-running-hosts-for-forgotten

**Found by** a model, as the tester `admin`. Between a recovery and the return of a host's daemon, `disk reset --force` discarded the disk of a VM that still ran there.

**Cause.** `recover` entered each daemon that had left in order as forgotten. Every guard takes a forgotten host's silence for the end of its VMs.

**Fix.** Such a host is entered like any host whose daemon is stopped. So `status` misses it too.

**Test.** The script recover-takes-running-hosts-for-forgotten.

**Cost.** A host that never comes back after a recovery now needs `forget`, and so does one that comes back at another address.
