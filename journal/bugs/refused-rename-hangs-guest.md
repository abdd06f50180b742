# refused-rename-hangs-guest

Found by a model, as tester core.

**How it showed.** With the array read-only, stopping a peer made the guest hang.

**Cause.** The owner sealed itself to replace the peer, and its rename was refused.

**Fix.** The probe of [full-etcd-hangs-plain-disk](full-etcd-hangs-plain-disk.md). A full array passes it, since a rename needs no room.

**Test.** The script of this name in crates/lab/tests/known_issues, and `a_guest_goes_on_when_its_peer_is_stopped_while_the_array_is_read_only` in crates/disk/tests/hosts.

**Cost.** That of the probe. This is not measured.
