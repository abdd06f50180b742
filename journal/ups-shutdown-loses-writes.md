# A shutdown in which etcd stops first

**How it showed.** Five hosts, three of them etcd's members, were shut down as by a UPS: guests, then blockpool, then etcd, on each host by itself. Thousands of
acknowledged writes were lost, and the later daemons never ended.

**Cause.** A leaving owner asked a peer to take its disks at once. That ended its own right to log, and the peer could log only after step 5, for which etcd had gone.
And only a record could release a host, so without etcd none ended.

**Fix** (R29). An owner that can log does so before it gives way. While etcd is silent, owners tell the other hosts which segments they have finished with, in the
new message `Finished`. A leaving host with no clients, nothing unlogged and only finished logs ends after 5 s without etcd. An empty mirror doesn't suffice: with its host
gone, the writes in the disk's other segments would be out of a takeover's reach. An owner also passes each new record to the peers of segments that it has
abandoned, which could otherwise be left waiting for etcd.

**Tests.** `corners/shutdown.rs` stops etcd at each of 30 calls, for four spacings of the hosts. It also checks that nobody ends who holds an unlogged write, or whom a
guest still uses. `hosts_that_are_stopped_after_etcd_log_everything_and_end` does it with real daemons.

**What the fix broke.** If the swap that was to drop a segment failed, the owner used it again, but its peer still took it for finished. In a later outage that peer ended under a running guest.
It now forgets that on hearing of the segment again: `without_etcd_a_peer_stays_for_a_segment_that_was_finished_and_is_used_again`.

**Cost.** Protocol 13. A restart waits for one batch of each disk before it hands over.

This left a disk that was changing hosts unlogged, and others waiting for a reopen. [Parting logs](moving-disk-in-a-shutdown.md) mend both.
