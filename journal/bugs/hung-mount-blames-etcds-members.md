# hung-mount-blames-etcds-members

**Found** by a model, as tester newsite. While the array hangs, `status` on an operator's machine says that none of etcd's members answers, and advises replacing them. All are sound.

**Cause,** in an earlier fix. An operator's machine waited 2 s for the array's revocations at every connection to etcd.

**Fix.** Where no record is demanded, a register that has been late once is not consulted again.

**Test.** The script `hung-mount-blames-etcds-members`.

**Cost.** None.
