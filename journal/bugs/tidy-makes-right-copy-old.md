# tidy-makes-right-copy-old

**Found** by a model, in the tests that step round it. A closed disk's folder is copied, a host tidies the disk, and the copy is put back. The disk is not served, although the copy has every write. That breaks P13 and P30.

**Cause.** Each step of a tidy takes an epoch (S14), and etcd witnesses it. The copy's head is then older than the witness, and nothing says that the epochs between them had no writes.

**Open.** No fix was built. The witness would have to name the last epoch that changed the content, and a takeover would have to accept any head since. A plain disk's volume may meanwhile have had its write-back. That changes S7, which was model-checked as it is.

**Test.** `a_copy_from_before_the_upkeep_can_be_put_back` in crates/disk/tests/hosts/upkeep.rs is expected to fail.
