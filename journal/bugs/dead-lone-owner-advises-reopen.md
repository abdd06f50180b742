# dead-lone-owner-advises-reopen

**Found** by a model, as tester record. A host died while its only peer was stopped. `status` said that it might hold the only copy of writes and advised a reopen, although the array had every write.

**Cause.** The list of disks knew only rescue files as stand-ins for the holders, and not a lone owner's base (S15).

**Fix.** `Glance::is_rescued` counts both, so `status`, `disk list`, `disk reopen` and `recover` agree with the hosts.

**Test.** The script of this name.

**Cost.** None.
