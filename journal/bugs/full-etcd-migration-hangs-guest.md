# full-etcd-migration-hangs-guest

Found by a model, as tester core.

**How it showed.** With etcd full, a refused `attach --incoming` left the running guest hanging.

**Cause.** The owner was sealed, and its new head couldn't be witnessed.

**Fix.** The probe of [full-etcd-hangs-plain-disk](full-etcd-hangs-plain-disk.md). The destination's host probes too, before it seals an owner that is a member.

**Test.** The script of this name in crates/lab/tests/known_issues, and `a_guest_goes_on_while_etcd_is_full` in crates/disk/tests/hosts.

**Cost.** That of the probe. This is not measured.
