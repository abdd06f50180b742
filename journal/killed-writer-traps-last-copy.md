# A host whose writer process had died kept a disk's last copy from being logged

**How it showed.** A host's writer process died in a write to a disk. The disk moved away, that host became its peer, and the new owner crashed. A minute later the disk
still had one copy, nothing was logged, and `evacuate` hung.

**Cause.** A takeover waits until the host's own earlier writes can't land (R7), which here means for a reboot. The host began one all the same, and nobody else had a reason to.

**Fix.** For that disk, such a host acts like one that lacks the array: it begins no takeover, and asks another host to.

**Test.** `a_peer_whose_own_write_to_the_disk_may_still_land_has_another_host_take_its_orphan`, in `crates/log/tests/corners/lost_array.rs`.

**Cost.** None.

**What is left.** A VM that comes back to that very host still waits, until it is moved or the host is rebooted, as `status` says. `a_guest_is_served_on_a_host_whose_own_write_to_the_disk_may_still_land`
is expected to fail. The host would have to open another ring beside its own old session, as R23 does beside another host's. Former owners are listed by incarnation, so it can't be its own. That has not been tried.
