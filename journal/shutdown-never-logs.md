# Stopping or restarting beside a dead host

This covers `shutdown-never-logs` and `restart-hangs-beside-dead-host`.

**How it showed.** One of three hosts was dead and unfenced. SIGTERM to the other two left 16 MiB unlogged for good. A restart of just one never ended, and its other guests hung.

**Cause.** The owner took the disk over from itself, or passed it to its only peer, with writes unlogged. A takeover without peers may write only after every fence, so it
logged nothing. And no record becomes clean before the fence, so it named both hosts for ever.

**Fix** (R29). The owner logs first. A write that is merely on its way to a leaving peer no longer counts as stuck. With no peer to pass the disk to, the owner then records its mark, raises the
epoch and drops the segments, in one swap. A takeover that finds no peers and nothing unlogged drops them too. The disk then relies on no host's memory, and needs no reopen.
`disk list` shows it as `dirty` while it has no owner.

**Tests.** The three tests in `corners/shutdown.rs` that have a dead host, and `a_site_is_shut_down_beside_a_dead_host_and_needs_no_reopen`.

**Cost.** While the only peer is away, such a disk's reads wait too. Before, only its writes did, and the peer never ended.

A shutdown within seconds of the death has [its own page](shutdown-in-a-failover.md).
