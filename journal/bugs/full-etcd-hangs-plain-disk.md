# full-etcd-hangs-plain-disk

Found by a model, as tester core.

**How it showed.** With etcd full, a plain disk's guest hung five seconds after its first write.

**Cause.** The owner sealed itself to name a session. The look before that only reads etcd.

**Fix.** A takeover under a working guest first shows that etcd takes a write, and the folder a new file (`probe.rs`). Failovers and starts don't.

**Test.** The script of this name in crates/lab/tests/known_issues, and `a_guest_goes_on_while_etcd_is_full` in crates/disk/tests/hosts.

**Cost.** One request to etcd, a create and a delete before such a takeover, while the guest still runs. A fault that begins between the probe and the rename still makes the guest wait. This is not measured.
