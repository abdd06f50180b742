# returned-etcd-is-still-blamed

Found by a model, as tester core.

**How it showed.** A peer paused while etcd was down. After both were back, `status` still blamed etcd.

**Cause.** A look had failed, the lease then answered the read, and nothing looked again.

**Fix.** The steward repeats a failed look, or a failed opening of a closed disk, every 5 s. A failed takeover that nobody repeats shows for 10 s.

**Test.** The script of this name in crates/lab/tests/known_issues, and `a_returned_etcd_is_no_longer_blamed` in crates/disk/tests/hosts.

**Cost.** One look every 5 s for a disk whose last one has failed. This is not measured.
