# interrupted-revert-fails-running-vm

**Found** by a model, as tester record. A revert to a smaller snapshot was interrupted, and took effect. After any later crash of its daemon, each request of the running VM failed.

**Cause.** etcd's record kept the larger size for good, and a handshake that can't wait for the disk goes by that record.

**Fix.** A daemon compares the record with the disk at each attach and handshake, and mends it (`check_record` in catalog.rs).

**Test.** The script of this name.

**Cost.** One write to etcd for a record that is wrong.
